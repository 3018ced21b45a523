#include "ledger/jobs/records.h"

#include "ledger/tunables.h"

#include <algorithm>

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
