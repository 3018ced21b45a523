// The random diagonal gauge that a perturbed run puts on the network's bonds.
//
// Moving each number by a last place or two leaves two equal columns nearly equal. All their sums
// then differ by whole last places, which can add up to exactly zero in their difference. The check
// would repeat what the answer has lost (Z34 in journal/bugs). So each end of a bond multiplies
// each of the bond's values by a factor of its own, and the factors of all ends multiply to 1. No
// term of the network changes, but the columns' last places are now of unrelated sizes.
//
// The gauge depends on indices and not on modes, so it survives a change of layout. An index that
// is an axis of any output has none, so nothing must be undone.
#pragma once

#include <array>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <utility>
#include <vector>

#include "execute/accuracy/tunables.h"
#include "plan/plan.h"

namespace harrow {

// A plan that is never loud has none: either nothing in it can cancel, or nodes of format 8 may
// share its runs. The mirror needs every bra to remain its ket's conjugate. Sweeps and eigenvalues
// close their bonds with other leaves than the network says.
bool has_gauge(const Plan& plan, std::uint32_t run);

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

  static constexpr int kGaugeLevels = 1 << kGaugeLevelsLog2;
  static const std::array<long double, kGaugeLevels> kPowers;

  // Each end draws for each value, by the top bits of a random multiple of it. Its level is its own
  // draw less that of the next end.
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

class Gauge {
 public:
  // The plan must outlive it.
  explicit Gauge(const Plan& plan);

  GaugeWalk walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                 std::uint64_t block) const;

 private:
  // The next leaf on that index, in a circle. It is the same one unless that is a bond of the leaf.
  std::uint32_t next_end(IndexId index, std::uint32_t leaf) const;

  const Plan& plan_;
  std::vector<std::pair<IndexId, std::uint32_t>> ends_;  // Each bond with each leaf on it, sorted.
};

}  // namespace harrow
