#include "ledger/jobs/records.h"

#include "ledger/tunables.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace harrow {

std::uint64_t JobShape::steps() const {
  constexpr std::uint64_t kMost = std::uint64_t{1} << 62;
  const double of_slices = static_cast<double>(slices) * slice_steps;
  if (runs * (invariant_steps + of_slices) >= kMost) return kMost;
  return runs * (invariant_steps + slices * slice_steps);
}

JobShape JobShape::with_further_runs(std::uint32_t further) const {
  JobShape longer = *this;
  longer.runs += further;
  longer.work *= longer.work_of_runs() / work_of_runs();
  return longer;
}

Seconds Attempt::time_left() const {
  const JobShape whole = whole_shape();
  const double nodes =
      std::min<double>(following.planned_for, 1.0 * whole.tasks() * whole.gang_size);
  return share_left * whole.work / std::max(nodes, 1.0);
}

// Two plans may have been timed with different rates, so the times alone are not trusted.
bool Attempt::has_overtaken(const Attempt& other) const {
  return share_left <= other.share_left && time_left() <= other.time_left();
}

std::uint64_t Progress::slices_shown(const JobShape& shape, std::uint64_t slices) const {
  const std::uint64_t counted = following.slices_counted;
  if (counted == 0) return first_attempt.slices + slices;
  return first_attempt.slices + static_cast<__uint128_t>(slices) * counted / shape.slices;
}

std::uint64_t Progress::steps_shown(std::uint64_t steps) const {
  const double weight = following.step_weight;
  return first_attempt.steps + (weight == 1 ? steps : std::llround(steps * weight));
}

void JobCosts::add(const JobCosts& more) {
  flops += more.flops;
  bytes_sent += more.bytes_sent;
  checkpoint_bytes += more.checkpoint_bytes;
  peak_node_bytes = std::max(peak_node_bytes, more.peak_node_bytes);
  computing += more.computing;
  waiting += more.waiting;
  checkpointing += more.checkpointing;
  work += more.work;
}

std::set<NodeId> Loan::nodes_out() const {
  std::set<NodeId> out;
  for (const Borrowed& borrowed : nodes) out.insert(borrowed.node.id);
  for (const NodeRef& node : recalled) out.insert(node.id);
  return out;
}

void Breaks::add(std::string cause, WallTime now) {
  if (count++ == 0) first_at = now;
  last_at = now;
  last_cause = std::move(cause);
}

std::string Breaks::complaint() const {
  if (count < kBreaksWorthMentioning) return {};
  return fmt::format("its gangs keep breaking: {} broke within {:.0f} s, the last because {}",
                     count, std::max(0.0, (last_at - first_at).count()), last_cause);
}

std::string_view name_of(JobState state) {
  switch (state) {
    case JobState::kQueued:
      return "queued";
    case JobState::kRunning:
      return "running";
    case JobState::kPaused:
      return "paused";
    case JobState::kDone:
      return "done";
    case JobState::kFailed:
      return "failed";
    case JobState::kCancelled:
      return "cancelled";
  }
  throw Corrupt("a record has the unknown job state {}", static_cast<int>(state));
}

}  // namespace harrow
