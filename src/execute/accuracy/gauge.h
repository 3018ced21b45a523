// The random diagonal gauge that a perturbed run puts on the network's bonds.
//
// Moving each number by a last place or two leaves two equal columns nearly equal. All their sums
// then differ by whole last places, which can add up to exactly zero in their difference. The check
// would repeat what the answer has lost (Z34 in journal/bugs). So each end of a bond multiplies
// each of the bond's values by a factor of its own, and the factors of all ends multiply to 1. No
// term of the network changes, but the columns' last places are now of unrelated sizes.
//
// The gauge depends on indices and not on modes, so it survives a change of layout.
//
//   The result's open indices have none, and nor have those by which a row joins the next row.
//   An environment has the inverse of its leaf's factors, which undo_gauge() takes out again.
//   In a sweep, each reading cancels the factors that the trunk has left on its cut. A quadratic
//     reading has no leaves that could, and takes them out as it reads the cut: see CutFactors.
//   With the mirror, a bra has the factors of its ket, and so remains its conjugate.
#pragma once

#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "execute/accuracy/tunables.h"
#include "execute/sum_file.h"
#include "plan/plan.h"

namespace harrow {

// A plan that is never loud has none: either nothing in it can cancel, or it is of format 8 or
// before. Wide sums need none, since their noise is on no grid (tensor/wide/kernel.h).
bool has_gauge(const Plan& plan, std::uint32_t run);

// Makes a run's environments, as assemble_result() has written them, those of the plan's leaves.
void undo_gauge(const Plan& plan, std::uint32_t run, const Path& result_file,
                ResultSummary& result);

// Walks through the elements of one block of a leaf, row-major. By default it has no gauge.
//
// A factor is 2^(level / kGaugeLevels). Levels are whole numbers, so they cancel exactly.
class GaugeWalk {
 public:
  bool empty() const { return bonds_.empty(); }

  // The element's factor. Then it moves on to the next element.
  long double next() {
    const auto octave = static_cast<std::uint64_t>(1023 + std::int64_t{level_ >> kGaugeLevelsLog2});
    const long double factor =
        kPowers[level_ & (kGaugeLevels - 1)] * std::bit_cast<double>(octave << 52);
    for (Axis& axis : axes_) {
      const bool wraps = ++axis.digit == axis.size;
      if (wraps) axis.digit = 0;
      move(bonds_[axis.bond], wraps ? axis.stride * (1 - axis.size) : axis.stride);
      if (!wraps) break;
    }
    return factor;
  }

 private:
  friend class Gauge;
  friend class CutFactors;

  static constexpr int kGaugeLevels = 1 << kGaugeLevelsLog2;
  static const std::array<long double, kGaugeLevels> kPowers;

  // Each end draws for each value, by the top bits of a random multiple of it. Its level is its own
  // draw less that of another end. A multiplier of 0 stands for no draw.
  struct Bond {
    IndexId index = 0;
    std::uint64_t own = 0, next = 0;
    std::uint64_t value = 0;
    int level = 0;
  };
  struct Axis {
    std::size_t bond = 0;
    std::uint64_t stride = 0, size = 0, digit = 0;
  };

  void move(Bond& bond, std::uint64_t step) {
    constexpr int kShift = 64 - kGaugeDrawBits;
    bond.value += step;
    const int level = static_cast<int>(bond.own * bond.value >> kShift) -
                      static_cast<int>(bond.next * bond.value >> kShift);
    level_ += level - std::exchange(bond.level, level);
  }

  boost::container::small_vector<Bond, 8> bonds_;
  boost::container::small_vector<Axis, 8> axes_;  // The fastest comes first.
  int level_ = 0;
};

// Takes the gauge out of one block of a sweep's cut, a chunk at a time. For one thread.
class CutFactors {
 public:
  explicit CutFactors(GaugeWalk walk) : walk_(std::move(walk)) {}

  // Copies the `count` elements from `first` on, which is a multiple of that. The fastest axes must
  // have just so many together.
  void copy(std::uint64_t first, std::uint64_t count, const double* from, std::span<double> to);

 private:
  void go_to(std::uint64_t element);
  bool are_chunks_alike(std::uint64_t count) const;

  GaugeWalk walk_;
  std::vector<double> ratios_;  // Of each number's factor to the first one of its chunk.
  bool has_ratios_ = false;     // Those of every chunk.
};

class Gauge {
 public:
  // The plan must outlive it.
  explicit Gauge(const Plan& plan);

  GaugeWalk walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                 std::uint64_t block) const;
  // Through an array that has the leaf's indices on these axes.
  GaugeWalk walk(std::uint32_t leaf, const Indices& axes, std::uint32_t run) const;

  // Through one block of the cut, with the inverses of its factors.
  GaugeWalk walk(const Observe& observe, std::uint32_t run, std::uint64_t block) const;

 private:
  // A bond, and the name under which a leaf on it draws. But for the mirror, that is its number.
  using End = std::pair<IndexId, std::uint32_t>;
  // Whose draws an end adds to its level, and takes from it.
  struct Draws {
    std::optional<std::uint32_t> own, other;
  };

  std::uint32_t name_of(IndexId index, std::uint32_t leaf) const;
  Draws in_circle(End end) const;
  Draws in_sweep(End end) const;
  std::optional<std::uint32_t> left_by_trunk(End before) const;
  // Adds it to the walk, unless it is there already. Returns its place.
  std::size_t add_bond(GaugeWalk& walk, IndexId index, std::uint32_t leaf, std::uint32_t run) const;
  // Of a value that has the factors of this leaf.
  GaugeWalk walk(ValueId id, std::uint32_t leaf, std::uint32_t run, std::uint64_t slice,
                 std::uint64_t block) const;

  const Plan& plan_;
  // All three are sorted. In a sweep, the first has only the trunk.
  std::deque<End> ends_, ends_in_readings_;
  std::deque<std::pair<ValueId, std::uint32_t>> matrices_;  // With its quadratic reading's leaf.
};

}  // namespace harrow
