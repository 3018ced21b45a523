// A table of a tensor's parts, with which a copy finds a row in a few instructions.
#pragma once

#include <boost/container/static_vector.hpp>

#include "tensor/simd/chunk_copy.h"

namespace harrow {

class PartAddresses {
 public:
  PartAddresses(ElementType type, std::span<const Part> parts);  // For writing.
  PartAddresses(ElementType type, const Source& source);

  // Null if they are too many, or if one needs a scale that no single number holds.
  const PartAddress* table() const { return parts_.empty() ? nullptr : parts_.data(); }

 private:
  boost::container::static_vector<PartAddress, kMostAddressedParts> parts_;
};

}  // namespace harrow
