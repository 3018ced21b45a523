// The checkpoints' part in a change of plan that keeps a job's work (ledger/jobs/replanning.h).
// Each stays under its own key, with its own shards. So repair, backups and the collector treat it
// like any other, and it goes when the new plan has saved a later one.
#pragma once

#include <map>

#include "ledger/jobs/replanning.h"
#include "schedule/messages.h"

namespace harrow::schedule {

// What a checkpoint is to the new plan.
struct Heir {
  Position position;
  std::uint64_t step = 0;
  Inheritance inheritance;
};

// None for a checkpoint that the new plan does without.
using Heirs = std::map<CheckpointId, std::optional<Heir>>;

// The job goes on with `plan`. Its manifests are rewritten as repair has left them, if they stay
// so. Throws Unavailable if there is one that `heirs` does not know.
Transaction going_on_with(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan,
                          const Heirs& heirs);

// The job keeps its present plan, and begins `plan` beside it.
Transaction beginning_beside(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan);

// Likewise, but `plan` is another layout. It gets a copy of the sums, and the checkpoints that have
// heirs, which must be stand-ins (narrow_checkpoint.h).
Transaction stepping_back(Ledger& ledger, const PlanWanted& wanted, const NewPlan& plan,
                          const Heirs& heirs);

}  // namespace harrow::schedule
