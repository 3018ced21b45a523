// What a Gradient does with one block. The planner, the memory bound, the cost model and the
// executor all take it from here, so they cannot disagree.
//
// Call the running tensor before step i T[i], so that T[i + 1] = T[i] * operand[i], and write ' for
// an adjoint. Then
//
//   T'[i]       = T'[i + 1] * operand[i]    summed over the modes that the step brought in,
//   operand'[i] = T[i] * T'[i + 1]          summed over the modes that the operand lacks.
//
// The second needs every T[i], so the block first goes forward again and leaves them on a *tape* in
// the workspace. Both are laid out so that the second line is a plain matrix product.
#pragma once

#include <vector>

#include "plan/program.h"
#include "tensor/matrix_product.h"
#include "tensor/run.h"

namespace harrow {

// For one step of the phase, or for two that are joined and count as one.
struct GradientStep {
  std::size_t first = 0, count = 1;  // Those steps.
  RunShape forward;                  // To T[i], from T[i - 1] or from the block of the input.
  RunShape backward;                 // To T'[i], from T'[i + 1].
  ProductShape product;
  Modes operand_blocks;   // The phase's block modes that the operand has,
  Modes operand_adjoint;  // which lead this layout.
  std::uint64_t tape_offset = 0;
  std::uint64_t sum_offset =
      0;  // With several lanes: of a lane's own sum of the operand's adjoint.
};

// A member has a *lane* for each block that it runs at once, with an equal part of the workspace.
// Offsets are in elements of that part.
struct GradientShape {
  std::vector<GradientStep> steps;
  RunShape last_adjoint;             // Brings the block of the result's adjoint into its layout.
  std::uint64_t adjoint_offsets[2];  // T'[i] is at the one numbered i % 2.
  std::uint64_t runs_offset = 0;     // The rest is the runs' own.
};

// `phase.result` is the adjoint of the result. The phase has a step. In sectors it gives only the
// places, and leaves the runs and the products to tensor/sectors/sector_gradient.h.
GradientShape gradient_shape(const Program& program, const Phase& phase, ElementType element);

// The block of the input, the operands and the block of the adjoint, for sector_gradient().
RunShape stored_for_gradient(const Program& program, const Phase& phase, ElementType element);

// Of one block, with all the workspace of one lane.
RunCost gradient_cost(const Program& program, const Phase& phase);

}  // namespace harrow
