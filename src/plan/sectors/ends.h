// Cheaper first and last rows for a stem, whose operands must all be small.
//
// Row by row, every row but the first two has the widest tensor, and exchanges it. But a few rows
// can also be swept sideways, column by column, up to a corner that is contracted by itself and
// absorbed in one step:
//
//      +--------------------+-----+      In a norm with bonds of 2, a corner of 4 x 4 sites has
//      2^16 |  column by column  |     |      elements. The first four rows then take about the
//      work of
//      +-||||||||||||||||||-+-||||+      one, and no exchange.
//
// This is order/ends.h, with the limits of a tile on each operand.
#pragma once

#include "plan/sectors/schedule.h"

namespace harrow::sectors {

// The order of the stem, with other ends if they seem cheaper. It must not be sliced.
SectorOrder with_cheaper_ends(const Network& network, const Schedule& schedule,
                              const PlanOptions& options, const Deadline& deadline);

}  // namespace harrow::sectors
