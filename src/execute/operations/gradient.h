// One member's part of a Gradient: each of its blocks goes forward and then backward through the
// phase's steps (plan/backward/gradient_shape.h). The gang then adds up the operands' adjoints.
#pragma once

#include "execute/context.h"

namespace harrow {

void execute_gradient(Context& context, const Gradient& gradient);

// Like execute_multiply_stage(). The phase has blocks. After each stage every member has the
// operands' adjoints as far as they have been added up.
double execute_gradient_stage(Context& context, const Gradient& gradient, StageProgress& progress,
                              double share);

void execute_ones(Context& context, const Ones& ones);

}  // namespace harrow
