// Checkpoints within one operation. A long Multiply, Phase or Gradient is cut into *stages*, and
// the gang can take a checkpoint between any two.
//
// plan/multiply_geometry.h has the stages of a Multiply. One of a Phase or a Gradient is some of
// its blocks: the same share of each member's, in the gang that began it. A block that is done has
// given up its input, and has its output in that room. So the memory bound holds for whoever owns
// it later. A Phase *holds* that output at the block's owner, and sends everything in its last
// stage.
#pragma once

#include <vector>

#include "execute/checkpoint.h"
#include "execute/context.h"

namespace harrow {

// Stands for a value's id: the output that a Phase holds.
inline constexpr ValueId kHeldOutput = UINT32_MAX;
Value held_output(const Program& program, const Phase& phase);

// What StageProgress counts for it. It is 0 if the operation has no stages.
std::uint64_t stage_units(const Program& program, const Operation& operation);

// False if a new gang would need the whole of an input, to compute snapshots again.
bool can_resume_within(const Context& context, std::uint32_t operation);

// The blocked inputs of a Phase or a Gradient that it lets go block by block.
std::vector<ValueId> inputs_used_up(const Context& context, std::uint32_t operation);

// For a new gang: lets go of what the earlier stages had used up of inputs that it has made again.
void drop_remade_blocks(Context& context, const Position& position);

// Before the first stage.
StageProgress no_progress(std::uint64_t units, const BlockMap& block_map);

// The blocks of a Phase or a Gradient that are done.
class DoneBlocks {
 public:
  explicit DoneBlocks(const StageProgress& progress)
      : first_owners_(progress.begun_by), done_(progress.done), blocks_(progress.total) {}

  bool contains(std::uint64_t block) const { return count_in({block, block + 1}) > 0; }
  std::uint64_t count_in(BlockRange range) const;

 private:
  BlockMap first_owners_;
  std::uint64_t done_, blocks_;
};

// The next stage of a Phase or a Gradient, for this member.
struct BlockStage {
  // It has about this share of all blocks, but the last has up to twice that. Advances `progress`,
  // which is empty again after the last stage.
  BlockStage(const Context& context, const Phase& phase, StageProgress& progress,
             double share_wanted);

  std::vector<std::uint64_t> blocks;  // Ascending.
  double share = 1;
  bool first = true, last = true;
};

}  // namespace harrow
