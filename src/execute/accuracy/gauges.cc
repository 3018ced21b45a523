#include "execute/accuracy/gauges.h"

#include <optional>
#include <ranges>

#include "execute/accuracy/perturbation.h"

namespace harrow {
namespace {

// Within 1/64 of 1.
long double draw(const Dither& dither) {
  return 1 + static_cast<long double>(static_cast<std::int64_t>(dither.seed)) * 0x1p-69L;
}

}  // namespace

long double AxisGauge::compute(std::uint64_t value) const {
  return draw(own.at(value)) / draw(next.at(value));
}

Complex LeafGauge::apply(Complex value, std::uint64_t offset) const {
  long double product = 1;
  for (const AxisGauge& axis : by_axis | std::views::reverse) {
    const std::uint64_t place = offset % axis.size;
    offset /= axis.size;
    product *= axis.table.empty() ? axis.compute(place) : axis.table[place];
  }
  const long double real = product * factor.real(), imag = product * factor.imag();
  return {static_cast<double>(real * value.real() - imag * value.imag()),
          static_cast<double>(real * value.imag() + imag * value.real())};
}

Gauges::Gauges(const Network& network, bool turned) : network_(network), turned_(turned) {
  std::vector<std::optional<std::uint32_t>> in_ring(network.sizes.size());
  for (const Indices& indices : network.inputs) {
    first_axis_.push_back(next_in_ring_.size());
    for (const IndexId index : indices) {
      const std::uint32_t axis = next_in_ring_.size();
      next_in_ring_.push_back(axis);
      std::swap(next_in_ring_[axis], next_in_ring_[in_ring[index].value_or(axis)]);
      in_ring[index] = axis;
    }
  }
}

LeafGauge Gauges::of(std::uint32_t leaf, std::uint64_t elements) const {
  const Dither of_leaves = Dither().at(0).at(0), of_axes = Dither().at(0).at(1);
  const std::uint32_t next_leaf = (leaf + 1) % first_axis_.size();
  LeafGauge gauge{draw(of_leaves.at(leaf)) / draw(of_leaves.at(next_leaf))};
  if (turned_) {
    gauge.factor *= leaf_phase(0, leaf);
    gauge.factor /= leaf_phase(0, next_leaf);
  }
  std::uint32_t axis = first_axis_[leaf];
  for (const IndexId index : network_.inputs[leaf]) {
    AxisGauge own{of_axes.at(axis), of_axes.at(next_in_ring_[axis]), network_.sizes[index]};
    if (own.size <= elements) own.table.resize(own.size);
    for (std::size_t value = 0; value < own.table.size(); ++value)
      own.table[value] = own.compute(value);
    gauge.by_axis.push_back(std::move(own));
    ++axis;
  }
  return gauge;
}

}  // namespace harrow
