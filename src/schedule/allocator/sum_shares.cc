#include "schedule/allocator/sum_shares.h"

#include <cmath>
#include <numeric>

#include "schedule/tunables.h"
#include "store/blob_store.h"
#include "store/capture_store.h"

namespace harrow::schedule {
namespace {

// Some jobs' shares of the disks.
struct SumShares {
  double largest = 0;
  double total = 0;

  SumShares with(const Applicant& job) const { return with(job.entry->shape.share_of_disks); }
  SumShares with(double share) const { return {std::max(largest, share), total + share}; }

  // A share is of the room that was free at its job's acceptance, and results have taken some
  // since. So either much of that is left alone, or the shares fit in the part of the disks that is
  // `free`.
  bool fit(const std::function<double()>& free) const {
    return total - largest <= std::max(kLeastRoomBesideSums, kRoomBesideSums * (1 - largest)) ||
           total + kLeastRoomBesideSums <= free();
  }
};

bool has_begun(const Applicant& job) {
  return job.demand().started || job.held() > 0;
}

// It may wait for good, so it keeps only the room of the sums that it has made. It gets the rest
// back as a new job would. Whichever job was let in last can then always end.
bool is_dormant(const Applicant& job) {
  return job.demand().started && !job.loan.running_since &&
         job.now - job.loan.stopped_at > kFailureMemory;
}

// A job that has stored all its sums, and finds no node to add them up, may wait for good. It needs
// no more room than they take until it does, and a failed attempt leaves nothing behind.
double share_kept_by(const Applicant& job, double all_disks) {
  const JobShape& shape = job.entry->shape;
  const bool only_adding_is_left = job.demand().least_disk > shape.result_bytes;
  if (!job.stranded() || !only_adding_is_left || all_disks == 0) {
    if (!is_dormant(job) || shape.work <= Seconds{}) return shape.share_of_disks;
    const double left = std::min(1.0, job.demand().remaining_work / shape.work);
    return shape.share_of_disks * (1 - kRemainingWorkStep * left);
  }
  const double stored = 1.0 * kBlobCopies * shape.tasks() * shape.sum_bytes;
  return std::min(shape.share_of_disks, stored / all_disks);
}

// Every attempt to go on makes it run for a moment, which should not change others' reasons.
bool is_held_up(const Applicant& job) {
  return job.loan.paused || job.demand().resting || job.recovering();
}

// Disks fill evenly, so one or two large ones count for no more than the next.
double room_of_all(const Nodes& nodes) {
  std::vector<Bytes> sizes;
  for (const auto& [id, node] : nodes) sizes.push_back(node.profile.disk_size);
  if (sizes.size() < kBlobCopies) return 0;
  const auto last_holder = sizes.begin() + (kBlobCopies - 1);
  std::ranges::nth_element(sizes, last_holder, std::greater());
  return std::accumulate(last_holder + 1, sizes.end(), 1.0 * kBlobCopies * *last_holder);
}

}  // namespace

void hold_back_for_disks(std::vector<Applicant>& jobs, const Nodes& nodes, const DiskUse& used) {
  const double all_disks = room_of_all(nodes);
  double checkpoints = 0;
  for (const Applicant& job : jobs)
    checkpoints += checkpoint_disk_need(job.entry->shape.checkpoint_bytes);
  // The allocator's node seldom computes, and so lacks the copy that a file's maker keeps.
  const auto free = [&] {
    if (!used || all_disks == 0) return 0.0;
    return 1 - (checkpoints + 1.0 * used() * nodes.size() * kBlobCopies / (kBlobCopies - 1)) /
                   all_disks;
  };
  SumShares taken;
  bool some_held_up = false;
  for (Applicant& job : jobs) {
    job.lack_of_disk.clear();
    job.loan.behind_held_up_job = false;
    if (!has_begun(job)) continue;
    taken = taken.with(share_kept_by(job, all_disks));
    some_held_up |= job.entry->shape.share_of_disks > 0 && is_held_up(job);
  }
  // The first job that must wait, with the later ones that have passed it. While those fit
  // together, it waits only for earlier jobs.
  std::optional<SumShares> reserved;
  for (Applicant& job : jobs) {
    const bool has_its_room = has_begun(job) && !is_dormant(job);
    if (has_its_room || job.loan.paused || job.entry->shape.share_of_disks == 0) continue;
    SumShares with_it = taken.with(job);
    if (has_begun(job)) with_it.total -= share_kept_by(job, all_disks);
    if (with_it.fit(free) && (has_begun(job) || !reserved || reserved->with(job).fit(free))) {
      taken = with_it;
      if (reserved) reserved = reserved->with(job);
      continue;
    }
    // It does not count the others' shares, or each job that ended would change every loan.
    job.lack_of_disk = fmt::format(
        "waiting for disk: its partial sums may take {:.0f}% of the free room, which is kept for "
        "those of jobs ahead of it{}",
        std::ceil(100 * job.entry->shape.share_of_disks),
        some_held_up ? "; one of those is held up, and keeps its room until it ends or is cancelled"
                     : "");
    job.loan.behind_held_up_job = some_held_up;
    if (reserved) continue;
    reserved = SumShares().with(job);
    for (const Applicant& other : jobs) {
      if (has_begun(other) && other.entry->accepted_at > job.entry->accepted_at) {
        reserved = reserved->with(share_kept_by(other, all_disks));
      }
    }
  }
}

}  // namespace harrow::schedule
