// Adds up replicated values of which each member has made its own part.
#pragma once

#include <span>

#include "execute/context.h"

namespace harrow {

// Up a binomial tree to rank 0 and down again, so that all members end with the same sums. The
// workspace must hold all the values at once.
void add_across_gang(Context& context, std::span<const ValueId> ids);

}  // namespace harrow
