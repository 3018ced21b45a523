#include "schedule/allocator/sum_shares.h"

#include <cmath>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Some jobs' shares of the disks.
struct SumShares {
  double largest = 0;
  double total = 0;

  SumShares with(const Applicant& job) const {
    const double share = job.entry->shape.share_of_disks;
    return {std::max(largest, share), total + share};
  }

  bool fit() const {
    return total - largest <= std::max(kLeastRoomBesideSums, kRoomBesideSums * (1 - largest));
  }
};

bool has_begun(const Applicant& job) {
  return job.demand().started || job.held() > 0;
}

}  // namespace

void hold_back_for_disks(std::vector<Applicant>& jobs) {
  SumShares taken;
  for (const Applicant& job : jobs) {
    if (has_begun(job)) taken = taken.with(job);
  }
  // The first job that must wait, with the later ones that have passed it. While those fit
  // together, it waits only for earlier jobs.
  std::optional<SumShares> reserved;
  for (Applicant& job : jobs) {
    job.lack_of_disk.clear();
    if (has_begun(job) || job.loan.paused || job.entry->shape.share_of_disks == 0) continue;
    if (taken.with(job).fit() && (!reserved || reserved->with(job).fit())) {
      taken = taken.with(job);
      if (reserved) reserved = reserved->with(job);
      continue;
    }
    // It does not count the others' shares, or each job that ended would change every loan.
    job.lack_of_disk = fmt::format(
        "waiting for disk: its partial sums may take {:.0f}% of the free room, which is kept for "
        "those of jobs ahead of it",
        std::ceil(100 * job.entry->shape.share_of_disks));
    if (reserved) continue;
    reserved = SumShares().with(job);
    for (const Applicant& other : jobs) {
      if (has_begun(other) && other.entry->accepted_at > job.entry->accepted_at) {
        reserved = reserved->with(other);
      }
    }
  }
}

}  // namespace harrow::schedule
