// Format 8 stored a job's wish to resume in time as its `min_nodes`, and not what memory needs.
#pragma once

#include "ledger/jobs/records.h"

namespace harrow::schedule {

// Whether the shape is of that format, and may ask for more nodes than it needs.
bool has_wish_for_a_floor(const JobShape& shape);

// The same, with that number as its wish. Without the plan, all that is known of smaller gangs is
// that k times a member's part takes at most k times its memory. Any other shape is unchanged.
JobShape with_floor_lowered(JobShape shape);

}  // namespace harrow::schedule
