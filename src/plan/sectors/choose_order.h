// Which order a plan in sectors follows.
//
// It tries the dense search's own, and one sweep (orders.h). If the tensors of the better are even
// along its whole stem, no front has gone wrong, and a short job looks no further.
#pragma once

#include "plan/sectors/schedule.h"

namespace harrow::sectors {

bool is_even(const Schedule& schedule);

// The user's path is followed, if there is one. `dense_order` may be empty.
std::optional<Schedule> choose_order(const Network& network, const SsaPath& dense_order,
                                     const PlanOptions& options, const Deadline& deadline);

}  // namespace harrow::sectors
