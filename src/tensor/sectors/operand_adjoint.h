// The adjoint of a step's operand, from the tensor before the step and the adjoint after it.
//
// The step multiplies each tile's rows by a few small matrices (tables.h). The adjoint of such a
// matrix is the sum, over all tiles, groups and lanes, of the rows that it reads times the adjoints
// of those that it writes. The dense kernel computes that, so these long sums get its care.
#pragma once

#include "tensor/sectors/tables.h"

namespace harrow::sectors {

class OperandAdjoint {
 public:
  // `tables` are of a pass with that one step, and must outlive it.
  OperandAdjoint(const PassTables& tables, ElementType element, std::uint64_t operand_elements,
                 unsigned threads);

  // Of workspace, for each of its threads.
  std::uint64_t thread_rows() const;

  // Adds what one block gives to `sum`, which is dense and is laid out like the operand.
  void add(const Part& before, const Part& adjoint, std::uint64_t block, Part& sum,
           std::span<std::byte> workspace, Workers& workers) const;

 private:
  class Worker;

  std::uint64_t rows_for(std::uint64_t elements) const {
    return divide_up(elements, lanes_of(element_));
  }

  const PassTables& tables_;
  ElementType element_;
  std::uint64_t operand_elements_;
  std::uint64_t matrix_elements_ = 1;  // Of the largest.
  unsigned threads_;
};

}  // namespace harrow::sectors
