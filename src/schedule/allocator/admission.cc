#include "schedule/allocator/admission.h"

#include <map>
#include <ranges>

#include "plan/tunables.h"
#include "schedule/allocator/reasons.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A job that runs or is about to, with the nodes that it cannot do without.
struct Seat {
  Applicant* job = nullptr;
  NodeList nodes;
  Seconds time_left{};
};
using Seats = std::vector<const Seat*>;

struct Reservation {
  Seconds starts_in{};
  std::size_t nodes_to_spare = 0;  // Once its job has started.

  // Whether the job will have ended by then, or have run for long enough to be preempted.
  // Strictly, or each of a stream of like jobs would let in the next.
  bool is_after(const Applicant& job) const {
    return std::min(job.time_left(), kQueuePatience + job.least_running_time()) < starts_in;
  }
};

// Whether a job comes after one that has this long to `wait`, or else has ten times as long left.
// Jobs lie in memory in their order.
bool gives_way(const Seat& seat, const Applicant& waiting, Seconds wait) {
  if (seat.job > &waiting) return true;
  // One that has begun must be about to end, or it could take turns with the others.
  if (waiting.demand().started) wait = std::min(wait, kQueuePatience);
  return !seat.job->recovering() &&
         std::min(seat.time_left, wait) > kWaitPerRunTime * waiting.time_left();
}

// How long a job is still safe from this one. A resume cannot wait for that; but a job that has
// been stopped before gets the time to read its checkpoint, or it might never get on.
Seconds safe_for(const Applicant& holder, const Applicant& waiting) {
  const bool restores = holder.loan.stopped_at != WallTime{};
  // It runs for as long as it has paused, so that a stream of short jobs leaves it half the time.
  // A job that has begun is not kept waiting for that, by one holder after another.
  const Seconds paused = holder.now - holder.running_for() - holder.loan.stopped_at;
  const Seconds owed =
      restores && !waiting.demand().started ? std::min(paused, kResumePatience) : Seconds{};
  const Seconds least = !waiting.urgent() ? std::max(holder.least_running_time(), owed)
                        : restores        ? restart_time(holder.entry->shape)
                                          : Seconds{};
  // One that a failure has met is promised a resume too, so its restore is not thrown away.
  const std::optional<WallTime>& failed_at = holder.loan.recovering_since;
  const Seconds left = least - holder.running_for();
  if (!failed_at || holder.preempted()) return left;
  const Seconds granted = holder.demand().restoring ? kPromisedResumeTime : kRecallLimit;
  return std::max(left, *failed_at + granted - holder.now);
}

// One that will end within its least running time is left to.
bool can_be_stopped(const Seat& seat, const Applicant& waiting) {
  const Applicant& holder = *seat.job;
  return holder.running() && safe_for(holder, waiting) <= Seconds{} &&
         (waiting.urgent() || seat.time_left > holder.least_running_time());
}

void preempt(Applicant& holder, Applicant& waiting) {
  if (&holder < &waiting)
    waiting.loan.preempted_by.reset();  // Or each could stand before the other.
  holder.recall_down_to(0);
  holder.note_stop();
  holder.loan.yield = waiting.interrupted() ? Yield::kForAMissingNode : Yield::kPreempted;
  holder.loan.preempted_by = *waiting.id;
  holder.loan.on_trial &= holder.loan.could_leave_suspects;  // They may yet fail it as it saves.
}

class Admission {
 public:
  Admission(std::vector<Applicant>& jobs, const Capacity& capacity, NodePool& pool)
      : jobs_(jobs), capacity_(capacity), pool_(pool) {}

  bool run() {
    for (Applicant& job : jobs_) {
      job.target = 0;
      job.takes_suspects = Suspects::kNone;
      if (job.running()) seat(job, needed_nodes(job));
      if (awaits_a_missing_node(job)) paused_for_a_node_.push_back(&job);
    }
    for (Applicant& job : jobs_) {
      if (!job.running() && !consider(job)) return false;
    }
    // These go last, so that a try which may be in vain holds no node that another job could use.
    // Of them, one that has just failed goes last, or it could go from suspect to suspect for ever.
    sort_by_key(may_try_suspects_, {}, [](const Applicant* job) {
      return !(job->loan.running_since && job->fails_for_good());
    });
    for (Applicant* job : may_try_suspects_) {
      if (pool_.size() < job->need()) continue;
      job->takes_suspects =
          capacity_.needs_suspects(*job) ? Suspects::kAll : Suspects::kUnlessFailingInQuarantine;
      if (serves(pool_.room_for(*job), *job)) start(*job);
    }
    return true;
  }

 private:
  NodeList needed_nodes(const Applicant& job) const {
    NodeList nodes;
    for (const Borrowed& one : job.in_order_of_keeping()) {
      if (nodes.size() < job.need()) nodes.push_back(&capacity_.nodes().at(one.node.id));
    }
    return nodes;
  }

  void seat(Applicant& job, NodeList nodes) {
    job.target = job.need();
    job.loan.reason.clear();
    seats_.push_back({&job, std::move(nodes), job.time_left()});
    busy_ += job.need();
    longest_ = std::max(longest_, job.time_left());
    last_seated_ = std::max<const Applicant*>(last_seated_, &job, std::less());
  }

  void start(Applicant& job) {
    seat(job, pool_.claim(job));
    ++started_;
  }

  // Returns false if the running jobs have changed, as when it has preempted others.
  bool consider(Applicant& job) {
    if (job.stranded()) {
      job.loan.reason = why_stranded(job, capacity_);
      return true;
    }
    const bool may_fit = pool_.size() >= job.need() + capacity_.spares_beside(job);
    job.loan.reason = waiting_for_its_turn(job, capacity_);
    // This keeps a round short, however long the queue is.
    const bool may_preempt = last_seated_ > &job || longest_ > kWaitPerRunTime * job.time_left();
    const bool is_worth_a_look =
        reservations_.size() < kReservations || (may_preempt && blocked_ < kJobsPerRound);
    if (started_ == kJobsPerRound || !(may_fit || is_worth_a_look)) return true;

    if (!job.loan.on_trial && capacity_.needs_suspects(job))
      job.takes_suspects = Suspects::kUnlessFailing;
    return find_room(job);
  }

  bool find_room(Applicant& job) {
    const GangCapacity room = pool_.room_for(job);
    if (!serves(room, job)) return make_room(job, room);
    if (lacks_processors(job)) {
      job.loan.reason = waiting_for_processors(capacity_);
    } else if (may_backfill(job)) {
      for (Reservation& one : reservations_) {
        if (!one.is_after(job)) one.nodes_to_spare -= std::min(one.nodes_to_spare, job.need());
      }
      start(job);
    }
    return true;
  }

  bool make_room(Applicant& job, const GangCapacity& room) {
    // To resume now, and to stop nobody, matter more than to resume quickly next time.
    if (job.wish > 0 && (job.interrupted() || job.long_preempted())) {
      const std::size_t wished = std::exchange(job.wish, 0);
      if (!job.running()) return find_room(job);
      job.wish = std::min(wished, job.held());
      return false;
    }
    ++blocked_;
    const Seconds wait = reserve(job, room, &Seat::time_left).starts_in;
    // A node that is wanted for a drain or for planning may soon be back, or be replaced.
    const bool late = job.now > job.due || (wait > job.due - job.now && !job.only_displaced());
    if (late && job.interrupted() && shrink_others_for(job, room)) return false;
    const bool may_start = may_backfill(job) && !lacks_processors(job);
    Seats yielding;
    for (const Seat& one : seats_) {
      if (late && gives_way(one, job, wait)) yielding.push_back(&one);
    }
    if (may_start && !serves(room_without(yielding, job, room), job)) {
      // Only a try shows whether a suspect's fault has passed.
      if (job.takes_suspects == Suspects::kNone && job.due_to_try_suspects(jobs_)) {
        job.takes_suspects = Suspects::kUnlessFailing;
        return find_room(job);
      }
      may_try_suspects_.push_back(&job);
    } else if (may_start && preempt_some(std::move(yielding), job, room)) {
      return false;
    }
    if (reservations_.size() == kReservations) return true;
    // A job that must give way gets no more time for having overrun, or others would pass in that.
    reservations_.push_back(reserve(job, room, [&](const Seat& one) {
      if (!late || !gives_way(one, job, wait)) return one.time_left;
      const Seconds predicted = one.job->time_on(one.nodes.size()) - one.job->running_for();
      return std::min(predicted, safe_for(*one.job, job));
    }));
    return true;
  }

  // A missing node should cost one node, and pause no job. So jobs give up nodes that they only
  // wish for, if those are enough, beginning with the job that has most of them.
  bool shrink_others_for(const Applicant& job, GangCapacity room) const {
    const auto spare = [](const Seat* one) {
      const Applicant& its = *one->job;
      return its.need() - std::min(its.need(), std::max<std::size_t>(its.entry->shape.min_nodes,
                                                                     its.enough_nodes));
    };
    Seats givers;
    for (const Seat& one : seats_) {
      if (one.job->running() && one.job->needs_gang() && !one.job->recovering())
        givers.push_back(&one);
    }
    sort_by_key(givers, std::greater(), spare);
    std::map<Applicant*, std::size_t> given;
    for (const Seat* one : givers) {
      for (const LiveNode* node : one->nodes | std::views::reverse | std::views::take(spare(one))) {
        ++given[one->job];
        if (pool_.suits(job, *node)) room.add(node->profile.memory_cap);
        if (!serves(room, job)) continue;
        for (const auto& [giver, nodes] : given) giver->wish -= nodes;
        return true;
      }
    }
    return false;
  }

  // Stops as few of `seats` as give the job room, or none.
  bool preempt_some(Seats seats, Applicant& job, const GangCapacity& room) const {
    std::erase_if(seats, [&](const Seat* one) { return !can_be_stopped(*one, job); });
    std::ranges::sort(seats, std::greater(), &Seat::job);
    Seats chosen;
    for (GangCapacity more = room; !serves(more, job); add(*chosen.back(), job, more)) {
      if (chosen.size() == seats.size()) return false;
      chosen.push_back(seats[chosen.size()]);
    }
    for (std::size_t i = chosen.size(); i-- > 0;) {
      Seats fewer = chosen;
      fewer.erase(fewer.begin() + i);
      if (serves(room_without(fewer, job, room), job)) chosen = std::move(fewer);
    }
    HARROW_CHECK(!chosen.empty());
    for (const Seat* one : chosen) preempt(*one->job, job);
    return true;
  }

  template <typename EndsIn>
  Reservation reserve(const Applicant& job, GangCapacity room, EndsIn ends_in) const {
    std::vector<std::pair<Seconds, const Seat*>> endings;
    for (const Seat& one : seats_) endings.emplace_back(std::invoke(ends_in, one), &one);
    std::ranges::sort(endings);
    for (const auto& [time, one] : endings) {
      add(*one, job, room);
      if (serves(room, job)) return {time, room.nodes() - std::min(room.nodes(), job.need())};
    }
    return {Seconds::max()};
  }

  // Where nodes share processors, a job that is overdue does not wait for those that would have
  // to give way to it. It starts beside them, which costs no checkpoint.
  bool lacks_processors(const Applicant& job) const {
    const std::size_t limit = capacity_.busy_limit();
    if (busy_ < limit || limit == capacity_.live() || !capacity_.waits_for_processors(job)) {
      return false;
    }
    if (job.now <= job.due) return true;
    std::size_t busy = busy_;
    for (const Seat& one : seats_) busy -= gives_way(one, job, one.time_left) ? one.job->need() : 0;
    return busy >= limit;
  }

  bool may_backfill(const Applicant& job) const {
    if (job.interrupted() || job.long_preempted()) return true;
    if (would_keep_a_paused_job_out(job)) return false;
    return std::ranges::all_of(reservations_, [&](const Reservation& one) {
      return one.is_after(job) || job.need() <= one.nodes_to_spare;
    });
  }

  // For about as long as a reboot takes. A node that lives, but fails its job, is not missing.
  bool awaits_a_missing_node(const Applicant& job) const {
    if (job.loan.yield != Yield::kForAMissingNode || job.stranded() ||
        job.now - job.loan.stopped_at >= kQueuePatience)
      return false;
    const auto lives = [&](const NodeRef& node) { return find_live(capacity_.nodes(), node); };
    return std::ranges::any_of(jobs_, [&](const Applicant& other) {
      return *other.id == job.loan.preempted_by &&
             std::ranges::none_of(other.demand().excluded, lives);
    });
  }

  // A job that was paused because a node is missing needs its own nodes when that one returns. So
  // they go to no long job that has yet to begin, unless its owner has fewer nodes.
  bool would_keep_a_paused_job_out(const Applicant& job) const {
    if (job.demand().started || job.quick()) return false;
    return std::ranges::any_of(paused_for_a_node_, [&](const Applicant* paused) {
      return paused->target == 0 && nodes_of(job.entry->owner) >= nodes_of(paused->entry->owner);
    });
  }

  std::size_t nodes_of(const std::string& owner) const {
    std::size_t nodes = 0;
    for (const Seat& one : seats_) nodes += one.job->entry->owner == owner ? one.nodes.size() : 0;
    return nodes;
  }

  bool serves(const GangCapacity& room, const Applicant& job) const {
    const std::size_t spares = capacity_.spares_beside(job);
    return job.is_served_by(room) && (spares == 0 || room.nodes() >= job.need() + spares);
  }

  void add(const Seat& seat, const Applicant& job, GangCapacity& room) const {
    for (const LiveNode* node : seat.nodes) {
      if (pool_.suits(job, *node)) room.add(node->profile.memory_cap);
    }
  }

  GangCapacity room_without(const Seats& seats, const Applicant& job, GangCapacity room) const {
    for (const Seat* one : seats) add(*one, job, room);
    return room;
  }

  std::vector<Applicant>& jobs_;
  const Capacity& capacity_;
  NodePool& pool_;
  std::vector<Seat> seats_;
  std::size_t busy_ = 0;  // The nodes that those need.
  Seconds longest_{};
  const Applicant* last_seated_ = nullptr;
  std::size_t started_ = 0, blocked_ = 0;
  std::vector<Reservation> reservations_;
  std::vector<Applicant*> may_try_suspects_;
  std::vector<const Applicant*> paused_for_a_node_;
};

}  // namespace

bool admit(std::vector<Applicant>& jobs, const Capacity& capacity, NodePool& pool) {
  return Admission(jobs, capacity, pool).run();
}

}  // namespace harrow::schedule
