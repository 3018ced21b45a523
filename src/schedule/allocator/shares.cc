#include "schedule/allocator/shares.h"

#include <cmath>
#include <tuple>

#include "schedule/allocator/ending_together.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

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

// What a job gets of the idle nodes though the processors are busy. Wide gangs may fill those at
// their fewest nodes, which would leave one node to a job of many independent tasks.
std::size_t share_of_idle_nodes(const Applicant& job, const Capacity& capacity, std::size_t jobs) {
  if (capacity.is_on_critical_path(job)) return job.most();
  if (job.entry->shape.gang_size > 1 || job.quick()) return 0;
  return std::min<std::size_t>(job.most(), capacity.at_once() / jobs);
}

// A job that runs alone can replace a failed node from its own surplus.
std::size_t spares_kept_idle(const std::vector<Applicant>& jobs, const Capacity& capacity) {
  const auto admitted = [](const Applicant& job) { return job.target > 0; };
  return std::ranges::count_if(jobs, admitted) > 1 ? capacity.spares() : 0;
}

std::size_t size_of(const Applicant& job) {
  return job.target == 0 ? 0 : std::max(job.held(), job.need());
}

// Recalls a job's surplus if another job would save more by it than the regrouping costs. The odd
// node stays where it is, or it would be handed to and fro as the jobs' claims to it change.
void even_out(std::vector<Applicant>& jobs, const NodePool& pool) {
  OwnerNodes held;
  std::vector<const Applicant*> takers;
  for (const Applicant& job : jobs) {
    held[job.entry->owner] += size_of(job);
    if (is_settled(job) && job.target >= kNoticeable * size_of(job)) takers.push_back(&job);
  }
  for (Applicant& giver : jobs) {
    if (takers.empty() || giver.held() <= giver.target || !is_settled(giver)) continue;
    const std::vector<Borrowed> nodes = giver.in_order_of_keeping();
    const Seconds worth = giver.worth_of_regrouping();
    const auto should_have_them = [&](const Applicant* taker) {
      const bool unfair = held[giver.entry->owner] > held[taker->entry->owner] + 1 ||
                          2 * size_of(*taker) < taker->target;
      const Seconds saved = saved_by_its_share(*taker, size_of(*taker));
      return unfair && std::min(saved, giver.time_left()) > worth &&
             std::any_of(nodes.begin() + giver.target, nodes.end(),
                         [&](const Borrowed& one) { return pool.suits(*taker, one.node); });
    };
    if (std::ranges::none_of(takers, should_have_them)) continue;
    held[giver.entry->owner] -= giver.held() - giver.target;
    giver.recall_down_to(giver.target);
  }
}

}  // namespace

void share_out(std::vector<Applicant>& jobs, const Capacity& capacity) {
  OwnerNodes owners;
  std::vector<Applicant*> growing;
  std::size_t shared = 0;
  std::size_t open = capacity.live() - capacity.full_disks() - spares_kept_idle(jobs, capacity);
  for (Applicant& job : jobs) {
    owners[job.entry->owner] += job.target;
    shared += job.target;
    for (const Borrowed& one : job.loan.nodes) open += capacity.is_full(one.node.id);
    if (job.target > 0 && job.target < job.most()) growing.push_back(&job);
  }
  const auto claim = [&](const Applicant* job) {
    return std::tuple(job->quick(), owners[job->entry->owner], -std::int64_t{job->entry->priority},
                      -job->time_on(job->target));
  };
  const std::size_t limit = std::min(nodes_worth_filling(jobs, capacity), open);
  for (; shared < limit && !growing.empty(); ++shared) {
    const auto next = std::ranges::min_element(growing, {}, claim);
    Applicant& job = **next;
    ++owners[job.entry->owner];
    if (++job.target == job.most()) growing.erase(next);
  }
  const std::size_t long_jobs = std::ranges::count_if(
      jobs, [](const Applicant& job) { return job.target > 0 && !job.quick(); });
  for (Applicant* job : growing) {
    const std::size_t share = share_of_idle_nodes(*job, capacity, long_jobs);
    for (; shared < open && job->target < share; ++shared) ++job->target;
  }
  align_targets(jobs, open - std::min(open, shared));
}

void resize(std::vector<Applicant>& jobs, const Capacity& capacity, NodePool& pool) {
  const std::size_t spares = spares_kept_idle(jobs, capacity);
  for (Applicant& job : jobs) job.recall_down_to(job.most());
  // Where nodes share processors, a job gains nothing by those that another leaves idle.
  const bool lacks_processors = capacity.busy_limit() < capacity.live();
  const std::vector<std::size_t> sizes = sizes_to_end_together(jobs);
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    Applicant& job = jobs[i];
    if (!job.running()) continue;
    const std::size_t share = job.target;
    if (!lacks_processors) job.recall_down_to(job.target = sizes[i]);
    pool.lend_idle(job, spares);
    job.target = share;
  }
  even_out(jobs, pool);
}

}  // namespace harrow::schedule
