#include "tensor/passes/part_addresses.h"

#include <cstring>

namespace harrow {

PartAddresses::PartAddresses(ElementType type, std::span<const Part> parts) {
  if (parts.size() > kMostAddressedParts) return;
  for (const Part& part : parts) {
    const Location first = Location{parts_.size()} << kOffsetBits;
    parts_.push_back({reinterpret_cast<std::uintptr_t>(part.data) - first * size_of(type)});
  }
}

// Scales that would underflow are not worked out here, where the flag would be noticed too soon.
PartAddresses::PartAddresses(ElementType type, const Source& source)
    : PartAddresses(type, source.parts) {
  for (std::size_t i = 0; i < parts_.size(); ++i) {
    const Magnitude& magnitude = source.parts[i].magnitude;
    if (magnitude.largest > 0 && std::abs(magnitude.exp2 - source.exp2) > -kRange.least_exp2) {
      parts_.clear();
      return;
    }
    visit_element(type, [&]<class T>(T) {
      const RealOf<T> scale = scale_for<RealOf<T>>(magnitude, source.exp2).most;
      std::memcpy(parts_[i].scale, &scale, sizeof scale);
    });
  }
}

}  // namespace harrow
