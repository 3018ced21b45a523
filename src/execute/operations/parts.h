// The two operations around steps that run in parts. Neither computes or sends anything.
#pragma once

#include "execute/context.h"

namespace harrow {

void execute_take(Context& context, const Take& take);
void execute_join(Context& context, const Join& join);

}  // namespace harrow
