#include "node/api/time_left.h"

#include <algorithm>

#include "node/tunables.h"

namespace harrow {

std::optional<Seconds> time_left(const JobStatus& job) {
  std::size_t nodes = 0;
  for (const GangStatus& gang : job.gangs) nodes += gang.members.size();
  if (job.state != JobState::kRunning || nodes == 0) return std::nullopt;

  const JobCosts& costs = job.progress.costs;
  const double runs = job.record.shape.work_of_runs();
  const std::optional<Seconds>& predicted = job.record.predicted_time;
  const double unseen = predicted ? std::max(kWorkToTrustPace * runs - costs.work, 0.0) : 0;
  if (costs.work + unseen == 0) return std::nullopt;

  const Seconds spent = (costs.computing + costs.waiting + costs.checkpointing) / nodes;
  const Seconds assumed = unseen * predicted.value_or(Seconds{0}) / runs;
  return job.progress.work_left * (spent + assumed) / (costs.work + unseen);
}

}  // namespace harrow
