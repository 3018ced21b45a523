// What the coordinator does about a slow member: its gang is formed anew, with a spare in its place
// or with fewer blocks for it, once that saves more time than it costs.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// Slow nodes come last, and so do those too small for an equal part: rank 0 has further duties, and
// the nodes beyond a gang's size are left out.
void Coordinator::sort_by_fitness(std::vector<Borrowed>& nodes) const {
  std::ranges::stable_sort(nodes, {}, [&](const Borrowed& one) {
    return std::tuple(faults_.excluded().suspects(one.node), speeds_.slowness(one.node),
                      !has_even_room(shape_, one.memory_cap, shape_.gang_size));
  });
}

std::vector<MemberCapacity> Coordinator::capacities_of(std::span<const Borrowed> nodes) const {
  std::vector<MemberCapacity> capacities;
  for (const Borrowed& one : nodes) {
    capacities.push_back({room_of(shape_, one.memory_cap), speeds_.slowness(one.node)});
  }
  return capacities;
}

std::size_t Coordinator::count_slow_members(const Gang& gang) const {
  return std::ranges::count_if(gang.members, [&](const GangMember& member) {
    return speeds_.slowness(member.borrowed.node) > 1;
  });
}

bool Coordinator::worth_rebalancing(const Gang& gang, std::span<const Borrowed> spares) const {
  if (count_slow_members(gang) == 0 && gang.is_even()) return false;
  std::vector<Borrowed> nodes = gang.nodes();
  nodes.insert(nodes.end(), spares.begin(), spares.end());
  sort_by_fitness(nodes);
  nodes.resize(gang_from(shape_, nodes, gang.size()));
  return !nodes.empty() && worth_changing_to(gang, capacities_of(nodes));
}

std::size_t Coordinator::spares_worth_asking_for(const Gang& gang) const {
  const std::size_t slow = count_slow_members(gang);
  if (slow == 0) return 0;
  std::vector<MemberCapacity> sound = capacities_of(gang.nodes());
  for (MemberCapacity& capacity : sound) capacity.slowness = 1;
  return worth_changing_to(gang, sound) ? slow : 0;
}

bool Coordinator::worth_changing_to(const Gang& gang,
                                    const std::vector<MemberCapacity>& capacities) const {
  if (!gang.has_task() || gang.duplicate || gang.steps_worked == 0) return false;
  const Rooms& rooms = shape_.rooms;
  const double at_present = time_for_blocks(rooms, capacities_of(gang.nodes()), gang.weights);
  const double changed = time_for_blocks(rooms, capacities, choose_weights(rooms, capacities));
  // Only the time on blocks is known to shrink. A slow member's traffic may, but need not.
  const Seconds age = now_ - gang.formed_at;
  const double gain = (1 - changed / at_present) * std::min(1.0, gang.time_on_blocks / age);
  if (gain < kLeastGain) return false;

  const Seconds per_step = age / gang.steps_worked;
  const double steps_pending = static_cast<double>(slices_in(shape_, pending_)) *
                               shape_.slice_steps / std::max<std::size_t>(gangs_.size(), 1);
  const Seconds left = per_step * (gang.last_step - gang.step + steps_pending);
  const Seconds cost = checkpoints_.regroup_time() + per_step * invariant_steps_at_stake(gang);
  return left * gain > 2 * backed_off(cost, times_rebalanced_);
}

// A gang that ends with its range leaves its successor to compute the invariants again.
std::uint64_t Coordinator::invariant_steps_at_stake(const Gang& gang) const {
  const Manifest* saved = checkpoint_in(invariant_slot(gang.assignment.task));
  return shape_.invariant_steps - std::min(shape_.invariant_steps, saved ? saved->step : 0);
}

// Waits a moment for the spares that it has asked for, so as not to regroup twice.
bool Coordinator::should_rebalance(Gang& gang, std::span<const Borrowed> spares) {
  if (gang.rebalancing) return true;
  if (!worth_rebalancing(gang, spares)) {
    gang.unbalanced_since.reset();
    return false;
  }
  if (!gang.unbalanced_since) gang.unbalanced_since = now_;
  if (spares.size() < spares_worth_asking_for(gang) &&
      now_ - *gang.unbalanced_since < kReplacementWait) {
    return false;
  }
  ++times_rebalanced_;
  log_slow_members(gang);
  return gang.rebalancing = true;
}

void Coordinator::log_slow_members(const Gang& gang) const {
  std::string slow;
  for (const GangMember& member : gang.members) {
    const double slowness = speeds_.slowness(member.borrowed.node);
    if (slowness == 1) continue;
    slow += fmt::format("; {} takes {:.1f} times as long", member.borrowed.node.id, slowness);
  }
  spdlog::info("job {}: gang {} will get a new block map after step {}{}", job_, gang.epoch,
               gang.step, slow);
}

}  // namespace harrow::schedule
