#include "schedule/allocator/sum_shares.h"

#include <cmath>
#include <numeric>
#include <set>

#include "schedule/sort_by_key.h"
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
// back when it fits again: see give_room_back(). Whichever job was let in last can then always end.
bool is_dormant(const Applicant& job) {
  return job.demand().started && !job.loan.running_since &&
         (job.loan.yield == Yield::kForDisk || job.now - job.loan.stopped_at > kFailureMemory);
}

double share_of_sums_made(const Applicant& job) {
  const JobShape& shape = job.entry->shape;
  if (shape.work <= Seconds{}) return shape.share_of_disks;
  const double left = std::min(1.0, job.demand().remaining_work / shape.work);
  return shape.share_of_disks * (1 - kRemainingWorkStep * left);
}

// A job that has stored all its sums, and finds no node to add them up, may wait for good. It needs
// no more room than they take until it does, and a failed attempt leaves nothing behind.
double share_kept_by(const Applicant& job, double all_disks) {
  const JobShape& shape = job.entry->shape;
  const bool only_adding_is_left = job.demand().least_disk > shape.result_bytes;
  if (!job.stranded() || !only_adding_is_left || all_disks == 0) {
    return is_dormant(job) ? share_of_sums_made(job) : shape.share_of_disks;
  }
  const double stored = 1.0 * kBlobCopies * shape.tasks() * shape.sum_bytes;
  return std::min(shape.share_of_disks, stored / all_disks);
}

// Every attempt to go on makes it run for a moment, which should not change others' reasons.
bool is_held_up(const Applicant& job) {
  return job.loan.paused || job.demand().resting || job.recovering();
}

// Of the jobs that have begun, if those that are `awake` had all of theirs.
SumShares shares_taken(const std::vector<Applicant>& jobs, const std::set<const Applicant*>& awake,
                       const std::set<const Applicant*>& stopped, double all_disks) {
  SumShares taken;
  for (const Applicant& job : jobs) {
    if (!has_begun(job)) continue;
    taken = awake.contains(&job)
                ? taken.with(job)
                : taken.with(stopped.contains(&job) ? share_of_sums_made(job)
                                                    : share_kept_by(job, all_disks));
  }
  return taken;
}

// Returns the dormant jobs that could run again and have their room back, the oldest first. As few
// later jobs as need be save and stop for that, and are dormant in their turn. No sum is deleted.
std::set<const Applicant*> give_room_back(std::vector<Applicant>& jobs, double all_disks,
                                          const std::function<double()>& free) {
  std::vector<Applicant*> by_age;
  for (Applicant& job : jobs) {
    if (job.demand().started && job.entry->shape.share_of_disks > 0) by_age.push_back(&job);
  }
  sort_by_key(by_age, std::less(), [](const Applicant* job) { return job->entry->accepted_at; });
  std::set<const Applicant*> awake;
  for (auto job = by_age.begin(); job != by_age.end(); ++job) {
    if (!is_dormant(**job) || (*job)->loan.paused) continue;
    awake.insert(*job);
    std::set<const Applicant*> stopped;
    const auto fits = [&] { return shares_taken(jobs, awake, stopped, all_disks).fit(free); };
    for (auto later = by_age.end() - 1; later != job; --later) {
      if (is_dormant(**later)) continue;
      if (fits()) break;
      stopped.insert(*later);
    }
    if (!fits()) {
      awake.erase(*job);
      continue;
    }
    for (Applicant* later : by_age) {
      if (!stopped.contains(later)) continue;
      later->recall_down_to(0);
      later->note_stop();
      later->loan.yield = Yield::kForDisk;
    }
  }
  return awake;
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
  const std::set<const Applicant*> awake = give_room_back(jobs, all_disks, free);
  SumShares taken = shares_taken(jobs, awake, {}, all_disks);
  bool some_held_up = false;
  for (Applicant& job : jobs) {
    job.lack_of_disk.clear();
    job.loan.behind_held_up_job = false;
    if (!has_begun(job)) continue;
    some_held_up |= job.entry->shape.share_of_disks > 0 && is_held_up(job);
  }
  // The first job that must wait, with the later ones that have passed it. While those fit
  // together, it waits only for earlier jobs.
  std::optional<SumShares> reserved;
  for (Applicant& job : jobs) {
    const bool has_its_room = has_begun(job) && (!is_dormant(job) || awake.contains(&job));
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
