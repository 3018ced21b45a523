// The tunables of the search for a symmetry. See journal/decisions/finding-symmetry.md.
#pragma once

#include <cstdint>

namespace harrow::symmetry {

// The search begins only if half of so many tensors have at least this share of zeros.
inline constexpr std::size_t kSampledTensors = 32;
inline constexpr double kLeastShareOfZeros = 0.25;

// The search gives up beyond these: the entries of the network, and of one tensor; the terms that
// it handles for each entry; and those that it keeps for each tensor.
inline constexpr double kMostEntries = 1 << 28, kMostEntriesOfTensor = 1 << 20;
inline constexpr std::int64_t kWorkPerEntry = 64, kLeastWork = 1 << 22;
inline constexpr std::int64_t kTermsPerTensor = 32, kLeastTerms = 1 << 16;

// Of so many generators, those on the most tensors are weighed.
inline constexpr std::size_t kWeighedGenerators = 12;
// Their gain is estimated on so many tensors, as the mean log2 of the factor by which they thin
// one.
inline constexpr std::size_t kWeighedTensors = 128;
inline constexpr double kLeastGainBits = 0.2;

// A fermionic ket and its bra are compared for each pattern of parities on so many indices.
inline constexpr std::size_t kMostIndicesOfSignedSite = 15;

}  // namespace harrow::symmetry
