#include "schedule/coordinator/gang.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "schedule/narrow_checkpoint.h"
#include "schedule/sort_by_key.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Totals may come out of order.
template <typename T>
T gain(T& seen, T total) {
  return total > seen ? total - std::exchange(seen, total) : T{};
}

}  // namespace

JobCosts GangMember::account(const JobCosts& totals) {
  return {.flops = gain(costs.flops, totals.flops),
          .bytes_sent = gain(costs.bytes_sent, totals.bytes_sent),
          .checkpoint_bytes = gain(costs.checkpoint_bytes, totals.checkpoint_bytes),
          .peak_node_bytes = totals.peak_node_bytes,
          .computing = gain(costs.computing, totals.computing),
          .waiting = gain(costs.waiting, totals.waiting),
          .checkpointing = gain(costs.checkpointing, totals.checkpointing),
          .work = gain(costs.work, totals.work)};
}

std::vector<Borrowed> Gang::nodes() const {
  std::vector<Borrowed> nodes;
  for (const GangMember& member : members) nodes.push_back(member.borrowed);
  return nodes;
}

bool Gang::is_even() const {
  return std::ranges::count(present_weights(), present_weights().front()) == size();
}

std::vector<float> Gang::shares() const {
  std::vector<float> shares;
  if (is_even()) return shares;
  const double total = std::reduce(present_weights().begin(), present_weights().end());
  for (const std::uint64_t weight : present_weights()) shares.push_back(weight / total);
  return shares;
}

Headway Gang::headway() const {
  Headway sum{assignment.task};
  double reporting = 0;
  for (const GangMember& member : members) {
    if (!member.headway || member.headway->task != assignment.task) continue;
    sum.steps += member.headway->steps;
    sum.work += member.headway->work;
    ++reporting;
  }
  reporting = std::max(reporting, 1.0);
  return {sum.task, std::clamp<double>(sum.steps / reporting, step, last_step),
          sum.work / reporting};
}

Bytes Gang::checkpoint_bytes() const {
  return assignment.resume_from ? bytes_in(*assignment.resume_from) : 0;
}

void Gang::sample_effort(GangMember& member, Seconds interval) {
  if (all_have_begun) (member.waiting > Seconds{} ? member.waited : member.worked) += interval;
  all_have_begun = all_have_begun || std::ranges::all_of(members, [&](const GangMember& one) {
                     return one.headway && one.headway->task == assignment.task;
                   });
}

// Rank 0 also reads the sum.
std::vector<double> Gang::restore_costs(Bytes sum_bytes) const {
  const double per_weight =
      (checkpoint_bytes() + 1.0) / std::reduce(weights.begin(), weights.end());
  std::vector<double> costs;
  for (const GangMember& member : members) {
    const double all = per_weight * weights[costs.size()] + (costs.empty() ? sum_bytes : 0);
    const std::optional<Bytes>& so_far = member.bytes_restored;
    costs.push_back(member.worked.count() / (so_far ? std::min(all, *so_far + 1.0) : all));
  }
  return costs;
}

std::vector<Rank> Gang::slow_to_restore(Bytes sum_bytes) const {
  const auto is_late = [&](const GangMember& one) {
    return one.headway && one.headway->steps <= starting_point() &&
           one.worked >= std::max(kLateResume / 2, one.waited);
  };
  if (std::ranges::none_of(members, is_late)) return {};
  const auto cost = [costs = restore_costs(sum_bytes)](Rank rank) { return costs[rank]; };
  std::vector<Rank> ranks(size());
  std::iota(ranks.begin(), ranks.end(), 0);
  sort_by_key(ranks, std::greater(), cost);
  for (std::size_t slow = 1; slow <= kFaultyNodes && slow < size(); ++slow) {
    if (!is_late(members[ranks[slow - 1]])) break;
    if (cost(ranks[slow - 1]) >= kSlowRestoreRatio * cost(ranks[slow])) {
      return {ranks.begin(), ranks.begin() + slow};
    }
  }
  return {};
}

Seconds Gang::time_left(Seconds now) const {
  if (step <= first_step || step >= last_step) return {};
  return (now - assigned_at) * (static_cast<double>(last_step - step) / (step - first_step));
}

// One member's progress says nothing of the others', since a step may need no exchange.
bool Gang::reads(const CheckpointId& checkpoint) const {
  if (!has_task() || !assignment.resume_from || assignment.resume_from->id != checkpoint) {
    return false;
  }
  return std::ranges::any_of(members, [&](const GangMember& member) {
    return !member.headway || member.headway->task != assignment.task ||
           member.headway->steps <= first_step;
  });
}

bool Gang::stalled(Seconds limit) const {
  return std::ranges::all_of(members,
                             [&](const GangMember& member) { return member.waiting >= limit; });
}

bool Gang::all_wait(Seconds longest) const {
  const auto [least, most] =
      std::ranges::minmax(members | std::views::transform(&GangMember::waiting));
  return least > Seconds{} && most >= longest;
}

bool Gang::is_saving() const {
  return std::ranges::any_of(members,
                             [](const GangMember& one) { return one.capture.has_value(); });
}

// Members of format 9 do not say. But a leaving node's grace bounds the wait for them.
bool Gang::save_advances() const {
  if (!has_task() || duplicate) return false;
  const auto count = [&](Saving saving) {
    return std::ranges::count(members, saving, &GangMember::saving);
  };
  if (count(Saving::kUnderWay) > 0) return true;
  return vain_saves < kAttempts &&
         (count(Saving::kUnable) == 0 || (!leaving.empty() && !is_starting()));
}

std::optional<Rank> Gang::holdout(Seconds limit) const {
  limit += held_up;  // The last in the queue for a disk is waited for by all the others.
  const auto is_busy = [&](const GangMember& member) { return member.waiting < limit; };
  const auto found = std::ranges::find_if(members, is_busy);
  if (found == members.begin() || std::ranges::count_if(members, is_busy) != 1) return std::nullopt;
  const bool has_begun = found->headway && found->headway->task == assignment.task &&
                         found->headway->steps > first_step;
  if (!has_begun || found->waiting > Seconds{} || found->cannot_save) return std::nullopt;
  return found - members.begin();
}

std::optional<Rank> Gang::overrunner(double limit) const {
  const auto is_busy = [](const GangMember& member) { return member.waiting < kStallLimit; };
  if (!has_task() || std::ranges::count_if(members, is_busy) != 1) return std::nullopt;
  const auto found = std::ranges::find_if(members, is_busy);
  if (found->overrun <= limit) return std::nullopt;
  return found - members.begin();
}

JobCosts Gang::costs() const {
  JobCosts all;
  for (const GangMember& member : members) all.add(member.costs);
  return all;
}

bool Gang::all_accounted_for() const {
  return std::ranges::all_of(
      members, [](const GangMember& member) { return member.failure || member.lost; });
}

std::vector<std::uint64_t> Gang::sums_out_of_reach() const {
  return members.front().failure.value_or(Failure{}).sums_out_of_reach;
}

// A member takes no new capture until its last one was received here, and the gang takes none
// unless all can. So only the captures of one checkpoint are ever outstanding.
std::vector<Capture> Gang::add_capture(Rank rank, const Capture& capture) {
  if (capture.number != checkpoints + 1) return {};
  held_up = std::max(is_saving() ? held_up : Seconds{}, capture.held_up);
  members[rank].capture = capture;
  if (!std::ranges::all_of(members,
                           [](const GangMember& member) { return member.capture.has_value(); })) {
    return {};
  }
  ++checkpoints;
  std::vector<Capture> captures;
  without_disk.clear();
  // The disks were not planned for a place with no mark. But if the others have room even for that,
  // the one or two that lack it are full.
  const std::size_t lacking = std::ranges::count_if(
      members, [](const GangMember& one) { return one.capture->found_no_room(); });
  const bool are_few = lacking <= std::min<std::size_t>(kFaultyNodes, size() / 2);
  for (GangMember& member : members) {
    member.cannot_save = are_few ? member.capture->found_no_room() : member.capture->unwritten;
    if (member.cannot_save) without_disk.push_back(captures.size());
    captures.push_back(*std::exchange(member.capture, std::nullopt));
  }
  // If more lack room, so would those that hold their shards. Rank 0 always writes some of its own.
  if (without_disk.size() > kFaultyNodes || members.front().cannot_save) without_disk.clear();
  return captures;
}

}  // namespace harrow::schedule
