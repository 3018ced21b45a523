#include "execute/array_map.h"

#include <algorithm>

namespace harrow {

ModesByIndex::ModesByIndex(const Program& program) : program_(program), sorted_(program.modes) {
  std::ranges::stable_sort(sorted_, {}, [&](Mode mode) { return program.origins[mode.id].index; });
}

Modes ModesByIndex::of(IndexId index) const {
  const auto found = std::ranges::equal_range(
      sorted_, index, {}, [&](Mode mode) { return program_.origins[mode.id].index; });
  return {found.begin(), found.end()};
}

ArrayMap::ArrayMap(const Plan& plan, const ModesByIndex& modes_by_index, const Indices& axes)
    : origins_(plan.program.origins), sizes_(plan.network.sizes) {
  for (auto axis = axes.rbegin(); axis != axes.rend(); ++axis) {
    axis_strides_.emplace_back(*axis, elements_);
    elements_ *= sizes_[*axis];
    if (std::find(axes.rbegin(), axis, *axis) != axis) continue;
    const Modes own = modes_by_index.of(*axis);
    modes_.insert(modes_.end(), own.begin(), own.end());
    if (volume(own) > sizes_[*axis]) padded_.push_back(*axis);
  }
  std::ranges::sort(modes_, std::greater(), [&](Mode mode) { return stride(mode); });
}

std::uint64_t ArrayMap::stride(Mode mode) const {
  const ModeOrigin& origin = origins_[mode.id];
  std::uint64_t stride = 0;
  for (auto [index, axis_stride] : axis_strides_) {
    if (index == origin.index) stride += axis_stride * origin.stride;
  }
  return stride;
}

ArrayMap::Locator ArrayMap::locator(const Modes& modes) const {
  Locator locator;
  std::vector<std::uint64_t> strides(modes.size());
  std::ranges::transform(modes, strides.begin(), [&](Mode mode) { return stride(mode); });
  locator.offset_ = Projection(modes, strides);
  for (IndexId index : padded_) {
    std::ranges::transform(modes, strides.begin(), [&](Mode mode) {
      return origins_[mode.id].index == index ? origins_[mode.id].stride : 0;
    });
    locator.padded_values_.emplace_back(modes, strides);
  }
  return locator;
}

ArrayMap::Place ArrayMap::Locator::operator()(std::uint64_t number) const {
  Place place{offset_(number)};
  for (const Projection& value : padded_values_) place.padded_values.push_back(value(number));
  return place;
}

ArrayMap::Place ArrayMap::Place::operator+(Place other) const {
  other.offset += offset;
  for (std::size_t i = 0; i < padded_values.size(); ++i) other.padded_values[i] += padded_values[i];
  return other;
}

}  // namespace harrow
