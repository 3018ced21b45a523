// A node that has failed one job is likely to fail the next, so jobs share their suspicions.
//
// But the blame may have been wrong, and only a job can find that out. So a job that has made way,
// and would otherwise wait, still *tries* a suspect. If that fails it, it goes back to waiting. It
// has lost nothing, and is not struck: or it would stop a third job, which would be lent the same
// node in its turn.
#pragma once

#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

// Fills in each job's Applicant::suspects_of_others. The `past` ones are of jobs that have ended.
void share_suspects(std::vector<Applicant>& jobs, const Nodes& nodes,
                    const std::set<NodeRef>& past);

// For a job that runs. Begins its trial, goes on with it, or ends it.
void follow_trial(Applicant& job);

// Tells its coordinator whether it must put up with a suspect that is very slow.
void note_choice_of_nodes(Applicant& job, const Capacity& capacity);

// Before its loan is pruned. A node's death strikes a job on trial like any other.
void end_trial_at_a_death(Applicant& job, const Nodes& nodes);

// Likewise. A job that is still saving its work to make way is struck like any other that runs.
void end_yield_at_a_failure(Applicant& job, const Nodes& nodes);

}  // namespace harrow::schedule
