// "Never" and "not now" differ: see docs/formats/jobs.md#a-change-of-plan.
#pragma once

#include "base/error.h"

namespace harrow {

// A refusal whose cause may pass. A new submission is refused all the same, since its client can
// send it again. But the ledger never records it against an accepted job, which asks again.
class NotNow : public Refused {
 public:
  using Refused::Refused;
};

}  // namespace harrow
