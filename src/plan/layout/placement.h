// The planned part of the pool: a place for each replicated value, and the workspace.
#pragma once

#include <unordered_map>

#include "plan/block_map.h"
#include "plan/program.h"

namespace harrow::layout {

// Sets the offsets and `replicated_elements`. Values that are live together do not overlap, and
// an operation's result is live together with its inputs.
void place_replicated_values(Program& program);

// Where a member's snapshots lie in its file. That depends on its share, so no plan has it.
struct DiskPlaces {
  std::unordered_map<ValueId, Bytes> offsets;
  Bytes size = 0;
};

DiskPlaces place_on_disk(const Program& program, BlockShare block_share);

}  // namespace harrow::layout
