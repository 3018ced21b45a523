// The checkpoints' part in a change of plan that keeps a job's work (ledger/jobs/replanning.h).
// Each stays under its own key, with its own shards. So repair, backups and the collector treat it
// like any other, and it goes when the new plan has saved a later one.
#pragma once

#include <map>

#include "ledger/ledger.h"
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

// Rewrites the job's manifests as repair has left them, if they stay so. Throws Unavailable if
// there is one that `heirs` does not know.
Transaction passing_on(Ledger& ledger, const JobId& job, const Digest& plan, const Heirs& heirs);

}  // namespace harrow::schedule
