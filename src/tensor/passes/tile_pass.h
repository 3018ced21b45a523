// Several steps with small operands in one trip through memory: each tile is gathered, taken
// through all the steps while it stays in cache, and scattered.
#pragma once

#include "tensor/passes/fused_pass.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {

class TilePass : public FusedPass {
 public:
  // For all its threads.
  static std::uint64_t scratch_rows(const PassPlan& plan, std::uint64_t operand_elements);

  TilePass(const PassPlan& plan, const Layout& input, const Layout& output);

  const TileModes* tile_modes() const override { return &tables_.division; }
  Bytes table_bytes() const override;

 private:
  ProductShape shape_of(std::size_t step) const override;
  std::uint64_t packed_elements(std::size_t step) const override;
  std::uint64_t rows_of_threads() const override;
  double pack(ElementType type, std::size_t index, const Part& operand,
              PackedOperand& packed) const override;
  TileTally process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                          Workers& workers) const override;

  TileTables tables_;
  std::uint64_t tile_rows_;
  unsigned threads_;
};

}  // namespace harrow
