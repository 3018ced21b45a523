// The random diagonal gauge that a perturbed run puts on the network's bonds.
//
// Moving each number by a last place or two leaves two equal columns nearly equal. All their sums
// then differ by whole last places, which can add up to exactly zero in their difference. The check
// would repeat what the answer has lost (Z34 in journal/bugs). So each end of a bond multiplies the
// bond's value v by exp(slope * v), and the slopes of a bond's ends add up to zero. No term of the
// network changes, but the columns have unrelated last digits until they are subtracted.
//
// The gauge depends on indices and not on modes, so it survives a change of layout. An index that
// is an axis of any output has none, so nothing must be undone.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <utility>
#include <vector>

#include "plan/plan.h"

namespace harrow {

// A plan that is never loud has none: either nothing in it can cancel, or nodes of format 8 may
// share its runs. The mirror needs every bra to remain its ket's conjugate. Sweeps and eigenvalues
// close their bonds with other leaves than the network says.
bool has_gauge(const Plan& plan, std::uint32_t run);

// Walks through the elements of one block of a leaf, row-major. By default it has no gauge.
class GaugeWalk {
 public:
  // The element's factor minus 1, which is tiny. Then it moves on to the next element.
  double next() {
    const double exponent = static_cast<double>(exponent_) * kUnit;
    for (Axis& axis : axes_) {
      exponent_ += axis.slope;
      if (++axis.digit < axis.size) break;
      exponent_ -= axis.slope * axis.size;
      axis.digit = 0;
    }
    return exponent + exponent * exponent / 2;
  }

 private:
  friend class Gauge;

  // Exponents are whole multiples of this, so that they cancel exactly.
  static constexpr double kUnit = 0x1p-72;

  struct Axis {
    std::int64_t slope = 0, size = 0, digit = 0;
  };

  boost::container::small_vector<Axis, 16> axes_;  // The fastest comes first.
  std::int64_t exponent_ = 0;
};

class Gauge {
 public:
  // The plan must outlive it.
  explicit Gauge(const Plan& plan);

  GaugeWalk walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                 std::uint64_t block) const;

 private:
  std::int64_t slope(std::uint32_t leaf, Mode mode, std::uint64_t seed) const;

  const Plan& plan_;
  std::vector<std::pair<IndexId, std::uint32_t>> ends_;  // Each bond with each leaf on it, sorted.
};

}  // namespace harrow
