#include "execute/checks/unitarity.h"

#include <algorithm>
#include <cmath>

#include "execute/checks/small_tensor.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

using Offsets = std::vector<std::uint32_t>;
using Axes = unsigned;  // A bit for each.

// Nearer than this, no other split is tried: a million such gates lose nothing.
constexpr double kNearEnough = 1e-6;

class Splits {
 public:
  Splits(std::span<const Complex> values, std::span<const AxisUse> axes)
      : values_(values), axes_(axes) {
    for (Complex value : values) squared_norm_ += std::norm(value);
  }

  double used(Axes axes) const {
    double volume = 1;
    for (std::size_t axis = 0; axis < axes_.size(); ++axis) {
      if (axes >> axis & 1) volume *= axes_[axis].used;
    }
    return volume;
  }

  // How far the matrix of the rows' products is from a projector; at most 1.
  double distance(Axes controls, Axes rows, Axes columns) const {
    const Offsets down = offsets(rows), across = offsets(columns);
    const double rank = used(controls | rows), scale = rank / squared_norm_;
    double squares = 0;
    for (std::uint32_t control : offsets(controls)) {
      const auto product = [&](std::uint32_t left, std::uint32_t right) {
        Complex sum = 0;
        for (std::uint32_t k : across) {
          sum += times(values_[control + left + k], conj(values_[control + right + k]));
        }
        return sum * scale;
      };
      for (std::uint32_t row : down) {
        double of_row = 0;
        for (std::uint32_t other : down) of_row += std::norm(product(row, other));
        // A projector is its own square. Most tensors fail this in their first row.
        if (!(std::abs(of_row - product(row, row).real()) < 0.5)) return 1;
        squares += of_row;
      }
    }
    return std::min(1.0, std::sqrt(std::abs(squares - rank)));
  }

 private:
  Offsets offsets(Axes axes) const {
    Offsets all(1);
    std::uint64_t stride = values_.size();
    for (std::size_t axis = 0; axis < axes_.size(); ++axis) {
      stride /= axes_[axis].size;
      const std::size_t more = axes >> axis & 1 ? all.size() * (axes_[axis].size - 1) : 0;
      for (std::size_t i = 0; i < more; ++i) all.push_back(all[i] + stride);
    }
    return all;
  }

  std::span<const Complex> values_;
  std::span<const AxisUse> axes_;
  double squared_norm_ = 0;
};

}  // namespace

double distance_from_unitary(std::span<const Complex> values, std::span<const AxisUse> axes) {
  if (axes.size() > kMostGateAxes) return 1;
  const Axes all = (1u << axes.size()) - 1;
  Axes shared = 0, capped = 0;
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    shared |= axes[axis].may_control << axis;
    capped |= axes[axis].capped << axis;
  }

  const Splits splits(values, axes);
  double least = 1;
  for (Axes controls = 0; controls <= shared; ++controls) {
    if (controls & ~shared) continue;
    for (Axes rows = 0; rows <= all && least > kNearEnough; ++rows) {
      const Axes columns = all & ~controls & ~rows;
      if (rows & controls || rows > columns || splits.used(rows) != splits.used(columns)) continue;
      if (rows & capped && columns & capped) continue;
      least = std::min(least, splits.distance(controls, rows, columns));
    }
  }
  return least;
}

}  // namespace harrow
