// One member's part of a fat step: SUMMA over blocks.
#pragma once

#include "execute/context.h"

namespace harrow {

void execute_multiply(Context& context, const Multiply& multiply);

}  // namespace harrow
