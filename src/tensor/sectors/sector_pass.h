// Several steps on a symmetric tensor in one trip through memory. See tables.h.
#pragma once

#include "tensor/passes/fused_pass.h"
#include "tensor/sectors/tables.h"

namespace harrow::sectors {

class SectorPass : public FusedPass {
 public:
  // `twist` multiplies the images that it makes: see sector_run().
  SectorPass(PassTables tables, ElementType element, unsigned threads, Complex twist = 1);

  const PassTables& tables() const { return tables_; }

  // For all its threads, and its operands.
  std::uint64_t scratch_rows() const;

  Bytes table_bytes() const override { return sizeof(*this) + tables_.heap_bytes(); }

 private:
  ProductShape shape_of(std::size_t step) const override { return tables_.steps[step].dense; }
  std::uint64_t packed_elements(std::size_t step) const override {
    return tables_.steps[step].packed_elements;
  }
  std::uint64_t rows_of_threads() const override;
  double pack(ElementType type, std::size_t index, const Part& operand,
              PackedOperand& packed) const override;
  TileTally process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                          Workers& workers) const override;

  PassTables tables_;
  ElementType element_;
  unsigned threads_;
  Complex twist_;
};

}  // namespace harrow::sectors
