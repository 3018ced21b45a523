// One member's part of a *fat step*, in which both operands are too large for one node: a
// distributed matrix product, by SUMMA over blocks.
//
// Each member owns some blocks of the result, and fetches the operand blocks that they need, one
// term of the inner sum in each round. For example, with 2 x 2 blocks on four members, the owner of
// C00 computes A00 B00 in one round and adds A01 B10 in the other. It owns A00 and B00, and fetches
// A01 and B10. plan/multiply_geometry.h says who needs what, and in which order.
#pragma once

#include "execute/context.h"
#include "tensor/matrix_product.h"

namespace harrow {

// Goes on from `progress` for one stage, of about this share of the whole, and returns that stage's
// share. It leaves `progress` empty once the result is complete.
double execute_multiply_stage(Context& context, const Multiply& multiply, StageProgress& progress,
                              double share);

// All of it, in one stage.
void execute_multiply(Context& context, const Multiply& multiply);

// For each of the threads that share one product of blocks: see execute/allowance.h.
Seconds product_allowance(const ProductShape& shape, unsigned threads);

}  // namespace harrow
