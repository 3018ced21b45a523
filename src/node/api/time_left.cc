#include "node/api/time_left.h"

#include <algorithm>

#include "node/tunables.h"

namespace harrow {

std::optional<Seconds> time_left(const JobStatus& job) {
  std::size_t nodes = 0;
  for (const GangStatus& gang : job.gangs) nodes += gang.members.size();
  if (job.state != JobState::kRunning || nodes == 0) return std::nullopt;

  const double steps = std::max<double>(job.shape().steps(), 1);
  const double done = std::min(job.progress.steps_done / steps, 1.0);
  const std::optional<Seconds>& predicted = job.record.predicted_time;
  const double weight = predicted ? kPlanWeightInTimeLeft : 0;
  if (done + weight == 0) return std::nullopt;

  const JobCosts& costs = job.progress.costs;
  const Seconds spent = (costs.computing + costs.waiting + costs.checkpointing) / nodes;
  return (1 - done) * (spent + weight * predicted.value_or(Seconds{0})) / (done + weight);
}

}  // namespace harrow
