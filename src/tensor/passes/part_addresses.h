// A tensor's parts as generated kernels find them, to read or write a tile with no separate copy.
#pragma once

#include <boost/container/static_vector.hpp>

#include "tensor/generated/kernel.h"
#include "tensor/passes/lookahead.h"

namespace harrow {

// Whether all the lanes of a row are neighbours.
bool is_one_line(const LaneLocations& lanes, ElementType type);

class PartAddresses {
 public:
  PartAddresses(ElementType type, std::span<const Part> parts);  // For writing.
  PartAddresses(ElementType type, const Source& source);

  // With no parts, if a kernel cannot reach these rows.
  generated::TensorRows rows_of(const LaneLocations& lanes, const Chunks& chunks,
                                std::size_t chunk) const;

 private:
  ElementType type_;
  // Empty if they are too many, or if one needs a scale that no single number holds.
  boost::container::static_vector<generated::PartAddress, kMostAddressedParts> parts_;
};

}  // namespace harrow
