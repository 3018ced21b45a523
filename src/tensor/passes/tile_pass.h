// Several steps with small operands in one trip through memory: each tile is gathered, taken
// through all the steps while it stays in cache, and scattered.
#pragma once

#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/passes/tile_worker.h"

namespace harrow {

class TilePass : public Pass {
 public:
  // For all its threads.
  static std::uint64_t scratch_rows(const PassPlan& plan, std::uint64_t operand_elements);

  TilePass(const PassPlan& plan, const Layout& input, const Layout& output);

  Magnitude execute(const PassData& data, Workers& workers) const override;
  Bytes table_bytes() const override;

 private:
  TileTally process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                          Workers& workers) const;
  Magnitude magnitude_after(const PassData& data, const PackedOperands& operands,
                            const TileTally& tally, Weigh weigh) const;

  TileTables tables_;
  std::uint64_t tile_rows_, output_elements_;
  unsigned threads_;
};

}  // namespace harrow
