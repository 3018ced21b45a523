// Backup tasks for stragglers, as in MapReduce. Once no range is pending, a range whose gang lags
// is also given to a second gang, a *duplicate*. The first of the two to finish ends the other in
// the same event, so only one sum is ever committed. A duplicate saves no checkpoints, and its
// failure does not count as an interruption.
//
// A gang that is late to resume may have a slow member, or a busy host or a wrong prediction. Only
// a comparison tells. If its other members wait for one, it goes on without that one. Otherwise it
// is raced by a duplicate, until either has resumed.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

void Coordinator::assign_duplicate(Gang& gang, Epoch laggard) {
  Gang& original = job_.gangs.at(laggard);
  spdlog::info("job {}: gang {} lags in range {}, so gang {} runs it too", job_.id, laggard,
               original.assignment.task, gang.epoch);
  original.duplicated = true;
  gang.duplicate = true;
  gang.races_to_resume = stragglers_.worth_racing(original);
  assign_task(gang, original.assignment.task);
}

// For a gang that has just finished, and so holds the invariants.
bool Coordinator::help_a_laggard(Gang& gang) {
  const std::vector<Epoch> lagging = stragglers_.laggards(gang.last_pace);
  if (!lagging.empty()) assign_duplicate(gang, lagging.front());
  return !lagging.empty();
}

// Returns the nodes that are left.
std::span<const Borrowed> Coordinator::form_duplicates(std::span<const Borrowed> idle) {
  for (const Epoch laggard : stragglers_.laggards()) {
    const std::size_t size = gang_from(job_.shape, idle, job_.shape.gang_size);
    const auto is_slow = [&](const Borrowed& one) { return job_.speeds.slowness(one.node) > 1; };
    // To resume is all that a racer must do, and any gang that holds the job can.
    const Gang& gang = job_.gangs.at(laggard);
    const std::size_t least = stragglers_.worth_racing(gang) ? 1 : gang.size();
    if (size < least || std::ranges::any_of(idle.first(size), is_slow)) continue;
    assign_duplicate(form_gang(idle.first(size)), laggard);
    idle = idle.subspan(size);
  }
  return idle;
}

// A duplicate gives its nodes up at once, to another job or to a range that has lost its gang.
void Coordinator::end_duplicates_in_the_way() {
  std::vector<Epoch> duplicates;
  for (const auto& [epoch, gang] : job_.gangs) {
    if (gang.duplicate) duplicates.push_back(epoch);
  }
  for (const Epoch epoch : duplicates) {
    const bool work_waits =
        !job_.pending.empty() && !GangCapacity(job_.shape, job_.idle_nodes()).holds_job();
    if (work_waits || job_.has_recalled_member(job_.gangs.at(epoch))) disband(epoch);
  }
}

void Coordinator::end_a_race_to_resume() {
  for (auto& [epoch, gang] : job_.gangs) {
    Gang* original = gang.duplicate && gang.races_to_resume ? job_.twin_of(gang) : nullptr;
    if (!original || (original->is_starting() && gang.is_starting())) continue;
    if (original->is_starting()) return take_over_from(*original, gang);
    return disband(Epoch{epoch});
  }
}

void Coordinator::take_over_from(const Gang& late, Gang& winner) {
  if (winner.broken_at || late.broken_at) return;  // The inquiry will tell who goes on.
  spdlog::info("job {}: gang {} has resumed before gang {}, and takes its place", job_.id,
               winner.epoch, late.epoch);
  note_outrun(late);
  // Or the winner would grow onto the slow node at once, and be late in its turn.
  if (winner.size() < late.size()) {
    const std::vector<double> costs = late.restore_costs(job_.shape.sum_bytes);
    const Rank slowest = std::ranges::max_element(costs) - costs.begin();
    job_.faults.suspect(late.members[slowest].borrowed.node, job_.now);
  }
  const Epoch heir = winner.epoch;
  disband(late.epoch);
  if (job_.gangs.contains(heir)) winner.resumed_at = winner.first_step;
  write_within({});
}

void Coordinator::note_outrun(const Gang& loser) {
  if (loser.size() == 1) job_.speeds.set_slowness(loser.members.front().borrowed.node, kLeastLag);
}

void Coordinator::end_twin_of(const Gang& winner) {
  Gang* loser = job_.twin_of(winner);
  if (!loser) return;
  if (winner.duplicate) note_outrun(*loser);
  loser->assignment.kind = Assignment::Kind::kNone;
  disband(loser->epoch);
}

// Of a gang that has ended with its range unfinished. Its duplicate carries on alone, unless a new
// gang would start further on. Returns whether it does.
bool Coordinator::hand_over_to_duplicate(const Gang& ended) {
  Gang* heir = job_.twin_of(ended);
  if (!heir) return false;
  const Manifest* saved = saved_.resume_point(ended.assignment.task);
  if (heir->broken_at || (saved && heir->is_behind(*saved))) {
    disband(heir->epoch);
    return false;
  }
  heir->duplicate = false;
  heir->resumed_at = heir->step;
  heir->resumed_time.reset();
  return true;
}

}  // namespace harrow::schedule
