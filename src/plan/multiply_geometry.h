// Who multiplies what in a fat step, and in which order. The memory bound, the cost model and both
// ends of every link take it from here, so they cannot disagree.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/geometry.h"
#include "tensor/matrix_product.h"

namespace harrow {

enum class Side : std::uint8_t { kLeft, kRight };

// What a group of result blocks takes for one term. One operand's blocks are *held* for the whole
// round, and the other's are *streamed* past them, one at a time: whichever way takes less memory.
struct Round {
  struct Need {
    Side side = Side::kLeft;
    std::uint64_t block = 0;  // For term 0. Other terms add MultiplyGeometry::shift().
    std::size_t last_product = 0;
  };
  struct Product {
    std::uint64_t result_block = 0;
    std::size_t left = 0, right = 0;  // Places in `needs`.
  };

  std::vector<Need> needs;  // In the order of their first products.
  std::vector<Product> products;
};

// Each result block takes its terms in *turns*, in the order of its owner in the gang that began
// the multiply: its *first owner*. A *stage* is some whole turns of all blocks, or a part of one
// turn: the same share of each first owner's blocks. A checkpoint can be taken between two stages.
// What is done by then does not depend on who owns the blocks now, and no bit depends on where
// stages end.
//
// A stage is given as a range of block products, of which each turn has as many as there are result
// blocks. For example, of 8 blocks that two members began, the stage from 10 to 12 is the second
// turn of blocks 1 and 5.
using Stage = BlockRange;

// Consecutive result blocks that a member works on at once.
struct Group {
  BlockRange blocks;
  Rank first_owner = 0;
};

class MultiplyGeometry {
 public:
  MultiplyGeometry(const Program& program, const Multiply& multiply);

  // Of one product of two blocks.
  const ProductShape& product() const { return product_; }

  ValueId value(Side side) const { return operand(side).value; }
  std::uint64_t blocks(Side side) const { return operand(side).blocks; }
  std::uint64_t block_elements(Side side) const { return operand(side).block_elements; }

  // Each result block is the sum of this many products.
  std::uint64_t terms() const { return terms_; }
  std::uint64_t shift(Side side, std::uint64_t term) const { return operand(side).from_term(term); }

  // The term of a member's round number `turn` for any group. Successive terms are far apart, so
  // that they have different owners and many links are busy at once. As in Cannon's algorithm, the
  // members of a row or a column of the grid start at different owners.
  std::uint64_t term(Rank rank, const BlockMap& block_map, std::uint64_t turn) const;

  std::uint64_t block_products() const { return result_blocks_ * terms_; }
  // The one after `done` block products. It has at most this share of all, or else one for a
  // member.
  Stage next_stage(std::uint64_t done, double share, const BlockMap& block_map) const;
  BlockRange turns(Stage stage) const;

  // A member's result blocks in that stage.
  std::vector<Group> groups(Rank rank, const BlockMap& block_map, const BlockMap& first_owners,
                            Stage stage) const;
  // For the planner, which also prices programs of more groups than it could list.
  BlockRange first_group(Rank rank, const BlockMap& block_map) const;

  Round round(BlockRange group) const;

 private:
  struct Operand {
    ValueId value = 0;
    Projection from_result;
    Projection from_term;
    Projection to_term;
    std::uint64_t blocks = 1;
    std::uint64_t block_elements = 1;
  };

  const Operand& operand(Side side) const { return side == Side::kLeft ? left_ : right_; }

  ProductShape product_;
  std::uint64_t terms_ = 1;
  Projection scattered_;  // Reverses the digits of a term.
  std::uint64_t result_blocks_ = 1;
  std::uint64_t blocks_per_group_ = 1;
  Operand left_;
  Operand right_;
};

// The blocks of one operand in a round.
struct Panel {
  std::uint64_t blocks = 0;
  std::uint64_t block_elements = 0;

  std::uint64_t elements() const { return blocks * block_elements; }
};

// The least memory in which a round can be done: one panel, and one block of the other.
std::uint64_t least_window(Panel first, Panel second);

// At most so many blocks of `operand` go into one round for any `group` consecutive result blocks.
std::uint64_t most_operand_blocks(const Modes& result_block_modes, const Modes& operand,
                                  std::uint64_t group);

}  // namespace harrow
