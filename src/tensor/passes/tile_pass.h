// Several steps with small operands in one trip through memory: each tile is gathered, taken
// through all the steps while it stays in cache, and scattered.
#pragma once

#include "tensor/passes/pass.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/passes/tile_tables.h"

namespace harrow {

class TilePass : public Pass {
 public:
  // For all its threads.
  static std::uint64_t scratch_rows(const PassPlan& plan, std::uint64_t operand_elements);

  // The arguments are as DirectPass's.
  TilePass(const PassPlan& plan, Layout& layout, const Layout* output);

  Magnitude execute(const PassData& data, Workers& workers) const override;
  Bytes table_bytes() const override;

 private:
  TileTables tables_;
  std::uint64_t tile_rows_, output_elements_;
  unsigned threads_;
};

}  // namespace harrow
