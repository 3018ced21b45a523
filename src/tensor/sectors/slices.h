// How a run on a symmetric tensor differs from slice to slice.
//
// A slice fixes the value of an index, and so takes that value's charge out of the total of each
// tensor that has the index. Between its two ends, the running tensor then has other entries. The
// plan gives it room for the largest case, and each slice compiles its own runs.
#pragma once

#include <functional>

#include "tensor/sectors/shape.h"

namespace harrow {

bool varies_by_slice(const SectorRunShape& shape);

// Those of the input and of all steps.
SectorLegs sliced_after(const SectorRunShape& shape);

// The result has no sliced legs. `value_of` an index may lie beyond its size, if that is padded.
SectorRunShape in_slice(const ChargeTable& charges, SectorRunShape shape,
                        const std::function<std::uint64_t(std::uint32_t index)>& value_of);

// Visits each different shape once, with the share of the slices that have it. Throws
// TooWideForTiles if there are too many.
void for_each_variant(const ChargeTable& charges, const SectorRunShape& shape,
                      const std::function<void(const SectorRunShape&, double share)>& visit);

// The most that count_stored() gives in any slice.
std::uint64_t most_stored(const ChargeTable& charges, const SectorTensor& tensor,
                          const SectorLegs& sliced, const Cut& blocks,
                          const std::optional<Cut>& pieces = {});

}  // namespace harrow
