// What scheduling needs of a plan, so that neither allocator nor coordinator ever decodes one.
#pragma once

#include "ledger/jobs/records.h"
#include "plan/plan.h"

namespace harrow {

JobShape shape_of(const Plan& plan);

}  // namespace harrow
