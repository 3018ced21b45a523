#include "schedule/coordinator/stragglers.h"
#include "execute/dealing/tunables.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "schedule/rooms.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// A job's status names a slow member that has cost its gang this share of at least this time.
constexpr double kToldLoss = 0.2;
constexpr Seconds kLongStraggling{20};
constexpr Seconds kTimeToDeal{15};

// If even its slowest member mostly waits, uneven shares would only put more on the others' links.
bool is_bound_by_links(const Gang& gang) {
  const auto is_elsewhere = [&](const GangMember& member) {
    return member.borrowed.host != gang.members.front().borrowed.host;
  };
  const auto mostly_waits = [](const GangMember& member) {
    return member.costs.waiting > member.costs.computing;
  };
  return std::ranges::any_of(gang.members, is_elsewhere) &&
         std::ranges::all_of(gang.members, mostly_waits);
}

// A gang that deals its own blocks relieves a slow member by itself.
// Other weights on the same nodes gain only what lies beyond its members' rooms.
double time_as_it_is(const Rooms& rooms, const std::vector<MemberCapacity>& capacities,
                     const Gang& gang) {
  const double time = time_for_blocks(rooms, capacities, gang.present_weights());
  if (gang.dealt.empty()) return time;
  const double best = time_for_blocks(rooms, capacities, choose_weights(rooms, capacities));
  return std::min(time, std::max(best, time / dealing::kMostGrowth));
}

}  // namespace

std::size_t Stragglers::count_slow_members(const Gang& gang) const {
  return std::ranges::count_if(gang.members, [&](const GangMember& member) {
    return job_.speeds.slowness(member.borrowed.node) > 1;
  });
}

bool Stragglers::worth_rebalancing(const Gang& gang, std::span<const Borrowed> spares) const {
  if (count_slow_members(gang) == 0 && gang.is_even()) return false;
  std::vector<Borrowed> nodes = gang.nodes();
  nodes.insert(nodes.end(), spares.begin(), spares.end());
  job_.sort_by_fitness(nodes);
  nodes.resize(gang_from(job_.shape, nodes, gang.size()));
  return !nodes.empty() && worth_changing_to(gang, job_.capacities_of(nodes));
}

std::size_t Stragglers::spares_worth_asking_for(const Gang& gang) const {
  const std::size_t slow = count_slow_members(gang);
  if (slow == 0) return 0;
  std::vector<MemberCapacity> sound = job_.capacities_of(gang.nodes());
  for (MemberCapacity& capacity : sound) capacity.slowness = 1;
  return worth_changing_to(gang, sound) ? slow : 0;
}

bool Stragglers::worth_changing_to(const Gang& gang,
                                   const std::vector<MemberCapacity>& capacities) const {
  if (!gang.has_task() || gang.duplicate || gang.steps_worked == 0) return false;
  // It may yet relieve the member by itself, and first touches of memory make any member look slow.
  if (gang.deals_itself && job_.now - gang.formed_at < kTimeToDeal) return false;
  if (gang.is_even() && is_bound_by_links(gang)) return false;
  const Rooms& rooms = job_.shape.rooms;
  const double at_present = time_as_it_is(rooms, job_.capacities_of(gang.nodes()), gang);
  const double changed = time_for_blocks(rooms, capacities, choose_weights(rooms, capacities));
  // Only the time on blocks is known to shrink. A slow member's traffic may, but need not.
  const Seconds age = job_.now - gang.formed_at;
  const double gain = (1 - changed / at_present) * std::min(1.0, gang.time_on_blocks / age);
  if (gain < kLeastGain) return false;

  const Seconds per_step = age / gang.steps_worked;
  const double steps_pending = static_cast<double>(slices_in(job_.shape, job_.pending)) *
                               job_.shape.slice_steps / std::max<std::size_t>(job_.gangs.size(), 1);
  const Seconds left = per_step * (gang.last_step - gang.step + steps_pending);
  const Seconds cost = saved_.policy().regroup_time() + per_step * invariant_steps_at_stake(gang);
  return left * gain > 2 * backed_off(cost, times_rebalanced_);
}

// It has no figures that change, since each change is a write. A young gang may yet be rebalanced.
std::string Stragglers::hindrance() const {
  for (const auto& [epoch, gang] : job_.gangs) {
    const Seconds age = job_.now - gang.formed_at;
    if (!gang.has_task() || gang.duplicate || gang.rebalancing || age < kLongStraggling) continue;
    if (count_slow_members(gang) == 0) continue;
    const Rooms& rooms = job_.shape.rooms;
    std::vector<MemberCapacity> capacities = job_.capacities_of(gang.nodes());
    const auto slowest = std::ranges::max_element(capacities, {}, &MemberCapacity::slowness);
    const NodeId& node = gang.members[slowest - capacities.begin()].borrowed.node.id;
    const double at_present = time_as_it_is(rooms, capacities, gang);
    for (MemberCapacity& capacity : capacities) capacity.slowness = 1;
    const double sound = time_for_blocks(rooms, capacities, choose_weights(rooms, capacities));
    if ((1 - sound / at_present) * std::min(1.0, gang.time_on_blocks / age) < kToldLoss) continue;
    return fmt::format("it is slowed by node {}, which computes more slowly than the others", node);
  }
  return "";
}

// A gang that ends with its range leaves its successor to compute the invariants again.
std::uint64_t Stragglers::invariant_steps_at_stake(const Gang& gang) const {
  const Manifest* saved = saved_.checkpoint_in(saved_.invariant_slot(gang.assignment.task));
  return job_.shape.invariant_steps - std::min(job_.shape.invariant_steps, saved ? saved->step : 0);
}

// Waits a moment for the spares that it has asked for, so as not to regroup twice.
bool Stragglers::should_rebalance(Gang& gang, std::span<const Borrowed> spares) {
  if (gang.rebalancing) return true;
  if (!worth_rebalancing(gang, spares)) {
    gang.unbalanced_since.reset();
    return false;
  }
  if (!gang.unbalanced_since) gang.unbalanced_since = job_.now;
  if (spares.size() < spares_worth_asking_for(gang) &&
      job_.now - *gang.unbalanced_since < kRegroupTime) {
    return false;
  }
  ++times_rebalanced_;
  log_slow_members(gang);
  return gang.rebalancing = true;
}

void Stragglers::log_slow_members(const Gang& gang) const {
  std::string slow;
  for (const GangMember& member : gang.members) {
    const double slowness = job_.speeds.slowness(member.borrowed.node);
    if (slowness == 1) continue;
    slow += fmt::format("; {} takes {:.1f} times as long", member.borrowed.node.id, slowness);
  }
  spdlog::info("job {}: gang {} will get a new block map after step {}{}", job_.id, gang.epoch,
               gang.step, slow);
}

// A pace is a gang's time for a step.
void Stragglers::note_pace(Gang& gang) {
  if (gang.last_step <= gang.first_step) return;
  gang.last_pace = (job_.now - gang.assigned_at) / (gang.last_step - gang.first_step);
  paces_.push_back(gang.last_pace);
  if (paces_.size() > kPacesKept) paces_.pop_front();
  std::vector<Seconds> sorted(paces_.begin(), paces_.end());
  std::ranges::sort(sorted);
  usual_pace_ = sorted[(sorted.size() - 1) / 2];
}

// Unless a second reader of its checkpoint could make it later still. One member is hardly enough
// to keep the holders busy.
bool Stragglers::worth_racing(const Gang& gang) const {
  if (!job_.should_have_resumed(gang) || !gang.is_starting()) return false;
  // A racer that could not reach the checkpoint would win by starting from an earlier point.
  if (saved_.absent().contains(gang.assignment.resume_from->id)) return false;
  return gang.size() == 1 || gang.checkpoint_bytes() <= gang.size() * kQuickRestoreBytes;
}

// Steps differ in length, so only whole slices show that a gang lags. It is therefore credited with
// all of the slice that it is in, and with the time that forming takes.
bool Stragglers::worth_duplicating(const Gang& gang, Seconds pace) const {
  if (!gang.has_task() || gang.broken_at || gang.duplicate || gang.duplicated) return false;
  if (worth_racing(gang)) return true;
  if (paces_.empty()) return false;
  const Seconds spent =
      gang.members.front().heard_at - gang.assigned_at;  // On the steps we know of.
  const std::uint64_t credited = std::min(
      gang.last_step, std::max(gang.step, job_.shape.invariant_steps) + job_.shape.slice_steps);
  if (spent < kLeastLag * usual_pace_ * (credited - gang.first_step) + kRegroupTime) return false;

  const Seconds afresh = pace * (gang.last_step - saved_.saved_step(gang.assignment.task));
  const double done = std::max<std::uint64_t>(gang.step - gang.first_step, 1);
  const Seconds left = spent * ((gang.last_step - gang.step) / done);
  return left > kNoticeable * afresh + kRegroupTime;
}

// Those with the most left to do come first. `pace` is what a duplicate would take for a step, if
// that is more than usual.
std::vector<Epoch> Stragglers::laggards(Seconds pace) const {
  std::vector<Epoch> found;
  if (!job_.pending.empty() || job_.resting()) return found;
  for (const auto& [epoch, gang] : job_.gangs) {
    if (worth_duplicating(gang, std::max(pace, usual_pace_))) found.push_back(epoch);
  }
  sort_by_key(found, std::greater(),
              [&](Epoch epoch) { return job_.gangs.at(epoch).time_left(job_.now); });
  return found;
}

}  // namespace harrow::schedule
