// How often a job takes checkpoints, and what changing a gang costs.
#pragma once

#include <optional>

#include "ledger/jobs/records.h"

namespace harrow::schedule {

class CheckpointPolicy {
 public:
  CheckpointPolicy(const JobShape& shape, std::optional<Seconds> fixed_interval);

  // The cost is for the newest gang. Its members save side by side, but those of one host share its
  // disks.
  void note_gang(std::size_t members, std::size_t hosts);

  // From the start of a capture until it was protected, on the slowest member.
  void measured(Seconds cost) {
    cost_ = cost;
    lost_ = {};
  }

  Seconds cost() const { return cost_; }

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
  // The same if the new gang is `growth` times as large, and so restores that much faster.
  Seconds time_to_grow(double growth) const;

 private:
  Seconds best_interval(Seconds between_failures) const;

  std::optional<Seconds> fixed_interval_;
  Seconds remake_time_;
  std::size_t savers_;
  Seconds cost_;
  double node_failure_rate_ = 0;
  Seconds lost_{};
};

}  // namespace harrow::schedule
