// What scheduling needs of a plan, so that neither allocator nor coordinator ever decodes one.
#pragma once

#include "ledger/jobs/records.h"
#include "plan/plan.h"

namespace harrow {

enum class Verify { kNo, kYes };

JobShape shape_of(const Plan& plan, Verify verify);

}  // namespace harrow
