#include "schedule/allocator/shares.h"

#include <cmath>
#include <tuple>

#include "schedule/allocator/passing.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

bool waited_long(const Applicant& job, WallTime now) {
  return now - job.entry->accepted_at > kQueuePatience;
}

// Of the jobs that have made way, those that have tried a suspect in vain go last, the widest last
// of all. Or one could try for ever on a gang whose sound nodes would hold another. A job of one
// node holds none beside the suspect, and keeps its place.
std::size_t nodes_held_in_vain(const Applicant& job) {
  return !job.running() && job.interrupted() && job.loan.on_trial ? job.need() - 1 : 0;
}

// A job that has just lost a node still holds the rest. Any waiting job put before it would be
// given those, and it would then wait for that job's end.
auto standing(const Applicant& job) {
  const bool waits_to_resume = !job.running() && job.owed_a_resume();
  const bool just_struck = waits_to_resume && job.held() > 0;
  return std::tuple(!job.running(), !just_struck, !waits_to_resume, !job.favoured,
                    !job.interrupted(), nodes_held_in_vain(job));
}

auto urgency(const Applicant& job, const Capacity& capacity, WallTime now) {
  const WallTime due = due_at(job, capacity);
  const bool overdue = now > due;
  return std::tuple(!overdue, overdue ? due : WallTime{}, job.demand().remaining_work,
                    job.entry->accepted_at);
}

// The place kept for the first job that finds too few nodes. Later jobs may pass it only if that
// is not expected to delay it ("EASY" backfilling).
struct Reservation {
  Seconds starts_in{};
  std::size_t nodes_to_spare = 0;  // Once it has started.

  bool let_pass(const Applicant& job) {
    // Strictly, or each of a stream of like jobs would let in the next.
    if (job.time_on(job.need()) < starts_in) return true;
    if (job.need() > nodes_to_spare) return false;
    nodes_to_spare -= job.need();
    return true;
  }
};

class Admission {
 public:
  Admission(const std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now)
      : jobs_(jobs), capacity_(capacity), now_(now) {}

  void consider(Applicant& job) {
    // Nobody has made way for it, and a node that has failed it may be better than none.
    if (!job.running() && !capacity_.has_nodes_for(job, needed_)) job.takes_suspects = true;
    job.loan.reason = job.running() ? "" : job.loan.paused ? shortage(job) : obstacle(job);
    if (job.demand().lacks_input) {
      job.loan.reason =
          "its network or plan is missing; it will go on if a copy comes back, and otherwise you "
          "must cancel it and submit it again";
    }
    if (!job.loan.reason.empty()) return;
    job.target = job.need();
    needed_ += job.need();
    owners_[job.entry->owner] += job.need();
    if (!job.running()) ++newly_admitted_;
  }

 private:
  std::string shortage(const Applicant& job) const {
    constexpr std::string_view kOrAnew = ", or you can submit it anew, to try a plan for these";
    const JobShape& shape = job.entry->shape;
    if (capacity_.disks_matter_to(job) && capacity_.usable_by(job) == 0) {
      return fmt::format(
          "it needs a node with a disk of {} and {} of memory for computing, but none of the {} "
          "live nodes{} has that; it will go on when there is one",
          format_bytes(job.demand().least_disk), format_bytes(shape.member_bytes), capacity_.live(),
          job.demand().excluded.empty() ? "" : ", but for those that have just failed it,");
    }
    if (capacity_.caps_differ() && capacity_.usable_by(job) > 0 && job.needs_gang()) {
      return fmt::format(
          "it needs {} with {} of memory each for computing, or more that are smaller, but "
          "only {} of the {} live nodes can serve it, with room for {:.0f}% of it; it will go on "
          "when there are enough{}",
          format_count(shape.min_nodes, "node"), format_bytes(shape.member_bytes),
          capacity_.usable_by(job), capacity_.live(),
          std::floor(100 * capacity_.fraction_held(job)), kOrAnew);
    }
    const std::size_t large_enough = capacity_.with_memory_for(job);
    const std::size_t failing = large_enough - capacity_.usable_by(job);
    std::string present =
        large_enough == capacity_.live()
            ? fmt::format("{} {} alive", large_enough, large_enough == 1 ? "node is" : "nodes are")
            : fmt::format("{} of the {} live nodes have that", large_enough, capacity_.live());
    if (failing > 0) present += fmt::format(", and {} of those have just failed it", failing);
    return fmt::format(
        "it needs {} with {} of memory{} for computing, but only {}; it will go on when there are "
        "enough{}",
        format_count(job.need(), "node"), format_bytes(shape.member_bytes),
        job.need() > 1 ? " each" : "", present, kOrAnew);
  }

  // Empty if there is none.
  std::string obstacle(const Applicant& job) {
    if (job.demand().resting) {
      return fmt::format("it needs {}, but one after another has failed it; it will try again",
                         format_count(job.need(), "node"));
    }
    if (!job.lack_of_disk.empty()) return job.lack_of_disk;
    if (!capacity_.has_nodes_for(job, needed_)) {
      if (!reservation_) reservation_ = reserve_for(job);
      return turn(job);
    }
    if (needed_ >= busy_limit_for(job)) {
      return fmt::format("waiting for processors: {} computing nodes keep them all busy",
                         capacity_.busy_limit());
    }
    if (newly_admitted_ == kJobsPerRound) return turn(job);
    return !reservation_ || reservation_->let_pass(job) ? "" : turn(job);
  }

  // It does not count the nodes, or each that came or went would change every waiting job's loan.
  std::string turn(const Applicant& job) const {
    const std::size_t closed = job.takes_full_nodes ? 0 : capacity_.set_aside();
    return job.waiting_for(
        fmt::format("its turn at {}{}", format_count(job.need(), "node"),
                    closed > 0 ? fmt::format(", while {} have full disks", closed) : ""));
  }

  std::size_t busy_limit_for(const Applicant& job) const {
    const bool owner_left_out = waited_long(job, now_) && !owners_.contains(job.entry->owner);
    return capacity_.busy_limit_for(job) * (owner_left_out ? 2 : 1);
  }

  Reservation reserve_for(const Applicant& job) const {
    // Those that must make way for it count as ended, the first to have started first.
    const std::set<const Applicant*> passed = jobs_that_passed(job, jobs_, now_);
    std::multimap<Seconds, std::size_t> endings;
    for (const Applicant& other : jobs_) {
      if (other.target == 0) continue;
      endings.emplace(passed.contains(&other) ? -other.stint(now_) : other.ends_in(now_),
                      other.need());
    }
    const std::size_t open = capacity_.open_to(job);
    std::size_t needed = needed_ + job.need();
    for (const auto& [ends_in, nodes] : endings) {
      needed -= nodes;
      if (needed <= open) return {ends_in, open - needed};
    }
    return {};
  }

  const std::vector<Applicant>& jobs_;
  const Capacity& capacity_;
  const WallTime now_;
  std::size_t needed_ = 0;  // By the admitted jobs together.
  std::size_t newly_admitted_ = 0;
  OwnerNodes owners_;
  std::optional<Reservation> reservation_;
};

// While no job waits, one may have the whole gang that its plan found best on these processors.
// But a gang that runs does not grow beyond them: it would compute no faster, and save and send
// more.
std::size_t nodes_worth_filling(const std::vector<Applicant>& jobs, const Capacity& capacity) {
  std::size_t nodes = capacity.busy_limit();
  for (const Applicant& job : jobs) {
    if (job.target > 0) {
      const std::size_t planned = job.entry->shape.gang_size, in_use = job.demand().in_use.size();
      nodes =
          std::max(nodes, in_use == 0 ? planned : std::min(planned, std::max(in_use, job.held())));
    } else if (!job.stranded()) {
      return capacity.busy_limit();
    }
  }
  return nodes;
}

// Moves each target to an aligned size nearby, using up to `spare` more nodes. Fewer bytes save
// more processor time than the few further members take. No job gives back a node for this.
void align_targets(std::vector<Applicant>& jobs, std::size_t spare) {
  for (Applicant& job : jobs) {
    const std::size_t least = std::max(job.need(), std::min(job.held(), job.target));
    for (const Rank size : job.entry->shape.aligned_sizes) {
      const bool near =
          std::abs(static_cast<double>(size) - job.target) <= kMostAlignment * job.target;
      if (!near || size < least || size > std::min(job.most(), job.target + spare)) continue;
      spare = spare + job.target - size;
      job.target = size;
      break;
    }
  }
}

// Admission counts a job's nodes as if it got the largest. If running jobs keep those, it needs
// more of the small ones, and so their surplus.
void leave_room_for_admitted(std::vector<Applicant>& jobs, const Capacity& capacity) {
  const auto waiting = std::ranges::find_if(
      jobs, [](const Applicant& job) { return job.target > 0 && !job.running(); });
  if (waiting == jobs.end()) return;
  if (!capacity.caps_differ() && !capacity.disks_matter_to(*waiting)) return;
  std::set<NodeId> at_targets, at_needs;
  for (const Applicant& job : jobs) {
    if (!job.running()) continue;
    at_targets.merge(job.kept_at(job.target));
    at_needs.merge(job.kept_at(job.need()));
  }
  if (!waiting->takes_suspects) {
    const std::set<NodeId> shunned = capacity.idle_but_shunned_by(*waiting);
    std::set<NodeId> closed = at_needs;
    closed.insert(shunned.begin(), shunned.end());
    waiting->takes_suspects = !capacity.has_room_beside(*waiting, closed);
    if (!waiting->takes_suspects) at_targets.insert(shunned.begin(), shunned.end());
  }
  if (capacity.has_room_beside(*waiting, at_targets)) return;
  if (!capacity.has_room_beside(*waiting, at_needs)) return;
  for (Applicant& job : jobs) {
    if (job.running()) job.target = job.need();
  }
}

}  // namespace

void sort_by_precedence(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now) {
  std::ranges::stable_sort(jobs, {}, [&](const Applicant& job) {
    return std::tuple(standing(job), -std::int64_t{job.entry->priority},
                      urgency(job, capacity, now));
  });
  // A job's turn is the number of nodes that its owner's earlier jobs need.
  OwnerNodes owners;
  std::map<const JobId*, std::size_t> turns;
  for (const Applicant& job : jobs) {
    turns[job.id] = owners[job.entry->owner];
    owners[job.entry->owner] += job.need();
  }
  std::ranges::stable_sort(jobs, {}, [&](const Applicant& job) {
    return std::tuple(standing(job), turns[job.id], urgency(job, capacity, now));
  });
}

void admit(std::vector<Applicant>& jobs, const Capacity& capacity, WallTime now) {
  Admission admission(jobs, capacity, now);
  for (Applicant& job : jobs) admission.consider(job);
}

void share_out(std::vector<Applicant>& jobs, const Capacity& capacity) {
  OwnerNodes owners;
  std::vector<Applicant*> growing;
  std::size_t shared = 0;
  std::set<NodeId> shunned = capacity.shunned_by_waiting(jobs);
  for (Applicant& job : jobs) {
    if (job.target > 0 && !job.running()) shunned.merge(capacity.idle_but_shunned_by(job));
    owners[job.entry->owner] += job.target;
    shared += job.target;
    if (job.target > 0 && job.target < job.most()) growing.push_back(&job);
  }
  const auto claim = [&](const Applicant* job) {
    return std::tuple(job->demand().remaining_work < kSmallWork, owners[job->entry->owner],
                      -std::int64_t{job->entry->priority}, -job->time_on(job->target));
  };
  const std::size_t closed = capacity.set_aside() + capacity.kept_idle(jobs) + shunned.size();
  const std::size_t open = capacity.live() - std::min(closed, capacity.live());
  const std::size_t limit = std::min(nodes_worth_filling(jobs, capacity), open);
  for (; shared < limit && !growing.empty(); ++shared) {
    const auto next = std::ranges::min_element(growing, {}, claim);
    Applicant& job = **next;
    ++owners[job.entry->owner];
    if (++job.target == job.most()) growing.erase(next);
  }
  for (Applicant* job : growing) {
    if (!capacity.is_on_critical_path(*job)) continue;
    for (; shared < open && job->target < job->most(); ++shared) ++job->target;
  }
  align_targets(jobs, open - std::min(open, shared));
  leave_room_for_admitted(jobs, capacity);
}

}  // namespace harrow::schedule
