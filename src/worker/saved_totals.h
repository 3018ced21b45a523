// The checkpoints of an assembly: for each run, the total of the sums that have been added so far.
//
// The sums stay, so a total only saves time, and whatever goes wrong with one is passed over. It is
// stored in three copies, but is neither repaired nor backed up. It names the plan and the sums
// that it was made from, and is used only with those. So any assembly may write it, without a
// fence.
#pragma once

#include "worker/committed_sums.h"

namespace harrow::schedule {

struct SavedTotal {
  std::uint64_t ranges = 0;
  Checksum sources = 0;  // Of the plan's digest, and those ranges' fingerprints.
  Content content;
};

class SavedTotals {
 public:
  // All outlive this, and this its keepers.
  SavedTotals(const NodeParts& parts, JobFiles& files, CommittedSums& sums, const JobId& job,
              const Digest& plan_hash, const Plan& plan);

  // For the run that begins with this task. None if it has too few sums to gain.
  std::shared_ptr<TotalKeeper> keeper_from(std::uint64_t task);

  // The assembly has failed, perhaps for want of the room that the totals take. At the second time
  // they are dropped, and the job saves no more.
  void note_failure();

 private:
  class Keeper;

  Seconds interval() const;
  void record(const std::string& name, std::string value);

  const NodeParts& parts_;
  JobFiles& files_;
  CommittedSums& sums_;
  const JobId& job_;
  const Digest& plan_hash_;
  const Plan& plan_;
  std::map<std::uint64_t, SavedTotal> saved_;  // By the run's first task.
  std::uint32_t failures_ = 0;
  const Clock::time_point began_ = Clock::now();
  Clock::time_point tried_at_ = began_;
};

}  // namespace harrow::schedule
