// One member's part of an Observe. Its threads take different terms of one block, so no bit depends
// on their number.
#pragma once

#include "execute/context.h"

namespace harrow {

void execute_observe(Context& context, const Observe& observe);

}  // namespace harrow
