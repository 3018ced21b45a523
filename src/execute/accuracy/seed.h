// The seed of a job's checks (Checks::seed).
//
// A check is small by luck now and then. With one seed for all jobs, a family that shares most of
// its tensors would share that luck. So the seed is a hash of all the leaves: other numbers get
// other luck, and the same numbers still give the same verdict.
#pragma once

#include <cstdint>

#include "network/leaf_file.h"

namespace harrow {

// It is the same whether the tensors are lent or lie in the file.
std::uint64_t seed_of_leaves(const LeafFile& leaf_file);

}  // namespace harrow
