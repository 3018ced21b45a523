// How often a job takes checkpoints, and what changing a gang costs.
#pragma once

#include <optional>

#include "ledger/jobs/records.h"

namespace harrow::schedule {

class CheckpointPolicy {
 public:
  CheckpointPolicy(const JobShape& shape, std::optional<Seconds> fixed_interval);

  // Until one is measured, the cost is assumed from the hosts of the newest gang, whose members
  // share their disks.
  void note_gang(std::size_t hosts);

  // From the start of a capture until it was protected, on the slowest member.
  void measured(Seconds cost) {
    cost_ = cost;
    is_measured_ = true;
    lost_ = {};
  }

  // Of one node in a second, as the cluster has seen it: see ledger/nodes/losses.h.
  void note_failure_rate(double rate) { node_failure_rate_ = rate; }

  // A gang broke so long after it had last saved.
  void note_lost(Seconds unsaved) { lost_ += unsaved; }

  // Young's rule, sqrt(2 * cost * time between failures), which makes the least of checkpointing
  // and redone work together. That time is the job's own, from the `gang_time` in which `failures`
  // struck, or the cluster's for so many `members`, whichever is shorter.
  //
  // Time lost since the last checkpoint counts towards the next, so that a job gets on though its
  // gangs never last for a whole interval.
  Seconds interval(Seconds gang_time, std::uint64_t failures, std::size_t members) const;

  // Taking a checkpoint, forming a new gang, restoring, and computing snapshots again.
  Seconds regroup_time() const;

 private:
  Seconds best_interval(Seconds between_failures) const;

  std::optional<Seconds> fixed_interval_;
  Seconds remake_time_;
  Seconds cost_on_one_node_;
  std::size_t gang_size_;
  Seconds cost_;
  bool is_measured_ = false;
  double node_failure_rate_ = 0;
  Seconds lost_{};
};

}  // namespace harrow::schedule
