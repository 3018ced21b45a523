#include "schedule/coordinator/coordinated_job.h"

#include <algorithm>

#include "plan/tunables.h"
#include "schedule/rooms.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

CoordinatedJob::CoordinatedJob(const Claim& claim, CoordinatorSettings given, Seconds time)
    : id(claim.job),
      settings(std::move(given)),
      shape(claim.entry.shape.with_further_runs(claim.progress.further_runs.size())),
      now(time),
      pending(claim.done.complement(claim.entry.shape.tasks())),
      progress(claim.progress),
      faults(claim, settings.self, settings.cluster_size, time),
      held_up_since(claim.entry.demand.held_up_since) {}

TaskSet CoordinatedJob::tasks_to_give(const Gang* finished) const {
  if (shape.gangs_per_run == 0) return pending;
  const std::uint64_t ranges = shape.ranges();
  std::map<std::uint64_t, std::uint64_t> working;  // By run.
  for (const auto& [epoch, gang] : gangs) {
    if (gang.has_task() && !gang.duplicate && &gang != finished)
      ++working[gang.assignment.task / ranges];
  }
  TaskSet tasks;
  for (TaskSet rest = pending; !rest.empty();) {
    const std::uint64_t task = rest.take_first(), run = task / ranges;
    if (working[run]++ < shape.gangs_per_run) {
      tasks.insert(task);
    } else {
      rest = rest.from((run + 1) * ranges);
    }
  }
  return tasks;
}

std::vector<Borrowed> CoordinatedJob::idle_nodes() const {
  std::set<std::string_view> busy;
  for (const auto& [epoch, gang] : gangs) {
    for (const GangMember& member : gang.members) busy.insert(member.borrowed.node.id.value);
  }
  std::vector<Borrowed> idle;
  std::ranges::copy_if(loan.nodes, std::back_inserter(idle), [&](const Borrowed& borrowed) {
    return !busy.contains(borrowed.node.id.value) && !faults.excluded().contains(borrowed.node);
  });
  sort_by_fitness(idle);
  return idle;
}

// Sorted, for the allocator to search.
std::vector<NodeId> CoordinatedJob::nodes_in_use() const {
  std::vector<NodeId> nodes;
  for (const auto& [epoch, gang] : gangs) {
    for (const GangMember& member : gang.members) nodes.push_back(member.borrowed.node.id);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool CoordinatedJob::is_recalled(const NodeRef& node) const {
  return std::ranges::find(loan.recalled, node) != loan.recalled.end();
}

bool CoordinatedJob::has_recalled_member(const Gang& gang) const {
  return std::ranges::any_of(
      gang.members, [&](const GangMember& member) { return is_recalled(member.borrowed.node); });
}

bool CoordinatedJob::can_do_without(const Gang& gang,
                                    const std::function<bool(const GangMember&)>& unfit,
                                    Spares spares) const {
  GangCapacity left(shape);
  for (const Borrowed& one : idle_nodes()) {
    if (spares == Spares::kAny || !faults.excluded().suspects(one.node)) left.add(one.memory_cap);
  }
  for (const GangMember& member : gang.members) {
    if (!unfit(member) && !is_recalled(member.borrowed.node)) left.add(member.borrowed.memory_cap);
  }
  return left.holds_job();
}

// Slow nodes come last, and so do those too small for an equal part: rank 0 has further duties, and
// the nodes beyond a gang's size are left out.
void CoordinatedJob::sort_by_fitness(std::vector<Borrowed>& nodes) const {
  sort_by_key(nodes, {}, [&](const Borrowed& one) {
    return std::tuple(faults.excluded().suspects(one.node), speeds.slowness(one.node),
                      !has_even_room(shape, one.memory_cap, shape.gang_size));
  });
}

std::vector<MemberCapacity> CoordinatedJob::capacities_of(std::span<const Borrowed> nodes) const {
  std::vector<MemberCapacity> capacities;
  for (const Borrowed& one : nodes) {
    capacities.push_back({room_of(shape, one.memory_cap), speeds.slowness(one.node)});
  }
  return capacities;
}

Gang* CoordinatedJob::twin_of(const Gang& gang) {
  if (!gang.has_task() || !(gang.duplicate || gang.duplicated)) return nullptr;
  for (auto& [epoch, other] : gangs) {
    if (epoch != gang.epoch && other.has_task() && other.assignment.task == gang.assignment.task) {
      return &other;
    }
  }
  return nullptr;
}

// The members of all gangs, in the order of their join requests, form a tree whose roots go to the
// holders. A relay always comes earlier, so none waits for itself.
std::optional<Borrowed> CoordinatedJob::relay_for(const Gang& gang, Rank rank) const {
  std::size_t place = rank;
  for (auto earlier = gangs.begin(); earlier->first != gang.epoch; ++earlier) {
    place += earlier->second.size();
  }
  if (place < kFetchersPerRelay) return std::nullopt;
  std::size_t relay = place / kFetchersPerRelay - 1;
  auto holder = gangs.begin();
  for (; relay >= holder->second.size(); ++holder) relay -= holder->second.size();
  return holder->second.members[relay].borrowed;
}

// A job that has only just stopped may have used up much of its 60 s.
void CoordinatedJob::note_held_up(Seconds already) {
  held_up_since = std::min(held_up_since.value_or(wall_time()), wall_time() - already);
}

bool CoordinatedJob::should_have_resumed(const Gang& gang) const {
  const Seconds due = std::max(kLateResume, shape.resume_time - kFailureNoticeTime);
  return gang.has_task() && gang.assignment.resume_from && now - gang.assigned_at >= due;
}

}  // namespace harrow::schedule
