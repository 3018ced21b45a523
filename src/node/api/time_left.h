// How much longer a running job will take. Every client shows this one estimate.
#pragma once

#include <optional>

#include "ledger/jobs/status.h"

namespace harrow {

// If it keeps the nodes that it has. None while it has none, or if there is nothing to go by.
// Starts from the plan's prediction, and moves to the job's own pace as its steps are done. That
// pace is in node-seconds, so neither a pause nor a change in its number of nodes distorts it.
std::optional<Seconds> time_left(const JobStatus& job);

}  // namespace harrow
