// How much longer a running job will take. Every client shows this one estimate.
#pragma once

#include <optional>

#include "ledger/jobs/status.h"

namespace harrow {

// If it keeps the nodes that it has. None while it has none, or if there is nothing to go by.
// Starts from the plan's prediction, and moves to the job's own pace over its first work. That
// pace is the node-seconds spent for each unit of work (plan/work_scale.h), so it is distorted
// neither by a pause, nor by work that was redone, nor by a change in the number of nodes.
std::optional<Seconds> time_left(const JobStatus& job);

}  // namespace harrow
