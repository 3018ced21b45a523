// One member's part of an Observe. Its threads take different terms of one block, so no bit depends
// on their number.
#pragma once

#include "execute/accuracy/gauge.h"
#include "execute/context.h"

namespace harrow {

// `gauge` is null unless the run has one.
void execute_observe(Context& context, const Observe& observe, const Gauge* gauge);

}  // namespace harrow
