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
  }

  // Young's rule, sqrt(2 * cost * time between failures), which makes the least of checkpointing
  // and redone work together. `gang_time` is how long gangs ran while `failures` struck.
  Seconds interval(Seconds gang_time, std::uint64_t failures) const;

  // Taking a checkpoint, forming a new gang, restoring, and computing snapshots again.
  Seconds regroup_time() const;

 private:
  std::optional<Seconds> fixed_interval_;
  Seconds remake_time_;
  Seconds cost_on_one_node_;
  std::size_t gang_size_;
  Seconds cost_;
  bool is_measured_ = false;
};

}  // namespace harrow::schedule
