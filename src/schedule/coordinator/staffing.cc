// The coordinator's use of its loan: forming, growing and retiring gangs, and what it asks for.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

void Coordinator::staff() {
  if (over_ || has_concluded() || demand_.resigned_placement == loan_.placement) return;
  end_duplicates_in_the_way();
  const std::vector<Borrowed> idle = idle_nodes();
  std::span<const Borrowed> left = idle;
  const auto trusted = [&](std::span<const Borrowed> nodes) {
    return nodes.first(std::ranges::count_if(
        nodes, [&](const Borrowed& one) { return !faults_.excluded().suspects(one.node); }));
  };
  // The allocator drops an excluded node and lends its replacement in one step.
  const bool awaiting_replacement = faults_.expects_replacement(now_) &&
                                    std::ranges::any_of(loan_.nodes, [&](const Borrowed& borrowed) {
                                      return faults_.excluded().contains(borrowed.node);
                                    });
  while (!awaiting_replacement && has_work_to_give()) {
    // A smaller gang is better than one with a suspect in it, if those are few enough to be faulty.
    const bool few = left.size() - trusted(left).size() <= kFaultyNodes;
    std::size_t size = gang_from(shape_, few ? trusted(left) : left, shape_.gang_size);
    if (size == 0) size = gang_from(shape_, left, 1);
    if (size == 0) break;
    assign(form_gang(left.first(size)));
    left = left.subspan(size);
  }
  left = form_duplicates(left);
  if (!resting() && all_committed() && gangs_.empty() && !left.empty()) {
    assign(form_gang(left.first(1)));
  }
  mark_retiring(trusted(left));
  update_demand();
}

Gang& Coordinator::form_gang(std::span<const Borrowed> members) {
  HARROW_CHECK(++gangs_formed_ >> kGangSerialBits == 0);
  const Epoch epoch{epoch_.value << kGangSerialBits | gangs_formed_};
  progress_.newest_gang = epoch;
  Gang& gang = gangs_[epoch] = {.epoch = epoch,
                                .loan = loan_revision_,
                                .formed_at = now_,
                                .asked_to_join_at = now_,
                                .spell_began = now_,
                                .saved_at = now_,
                                .health = {.window_began = now_}};
  for (const Borrowed& member : members)
    gang.members.push_back({.borrowed = member, .heard_at = now_});
  std::set<std::string_view> hosts;
  for (const Borrowed& member : members) hosts.insert(member.host);
  checkpoints_.note_gang(hosts.size());
  // Adding up the sums takes one node, however small.
  gang.weights =
      gang.size() == 1 ? Weights{1} : choose_weights(shape_.rooms, capacities_of(members));
  for (Rank rank = 0; rank < gang.size(); ++rank)
    ask_member(gang, rank, JoinRequest::Purpose::kJoin);
  if (!progress_.started_at) progress_.started_at = wall_time();
  formed_at_ = now_;
  if (!all_committed()) write_within({});
  return gang;
}

void Coordinator::assign(Gang& gang) {
  if (!pending_.empty()) return assign_task(gang, pending_.take_first());
  gang.assignment = {.serial = gang.assignment.serial + 1,
                     .kind = Assignment::Kind::kAssembly,
                     .further_runs = progress_.further_runs};
}

void Coordinator::assign_task(Gang& gang, std::uint64_t task) {
  const Assignment last = std::exchange(gang.assignment, {});
  Assignment& next = gang.assignment;
  next = {.serial = last.serial + 1, .kind = Assignment::Kind::kTask, .task = task};
  next.strict_audits = faults_.trusts_audits();
  const auto of_this_run = [&](const Assignment& one) {
    return one.kind == Assignment::Kind::kTask && invariant_slot(one.task) == invariant_slot(task);
  };
  const bool holds_invariants = of_this_run(last);
  next.holds_invariants = holds_invariants;
  // A duplicate must save them if it takes the place of the gang that does.
  next.saves_invariants = !holds_invariants && std::ranges::none_of(gangs_, [&](const auto& other) {
    const Assignment& its = other.second.assignment;
    return its.saves_invariants && of_this_run(its) && its.task != task;
  });
  gang.first_step = holds_invariants ? shape_.invariant_steps : 0;
  const Manifest* saved = resume_point(next.task);
  if (saved && !(holds_invariants && saved->position.invariant())) {
    next.resume_from = *saved;
    gang.first_step = saved->step;
  }
  gang.assigned_at = gang.saved_at = now_;
  gang.all_have_begun = false;
  for (GangMember& member : gang.members) member.worked = member.waited = {};
  gang.step = gang.first_step;
  gang.own_checkpoint = gang.starting_point();
  gang.last_step = shape_.invariant_steps + slices_in(shape_, next.task) * shape_.slice_steps;
  if (gang.resumed_at) gang.resumed_at = gang.first_step;  // Steps count within the range.
  if (!gang.duplicate && interrupted_.contains(next.task)) {
    gang.resumed_at = next.resumed_at = gang.first_step;
    gang.resumed_time.reset();
  }
}

void Coordinator::mark_retiring(std::span<const Borrowed> idle) {
  for (auto& [epoch, gang] : gangs_) {
    const std::size_t size = std::min<std::size_t>(shape_.gang_size, gang.size() + idle.size());
    const bool grows = worth_growing(gang, size);
    if (grows) idle = idle.subspan(size - gang.size());
    const bool rebalances = !grows && should_rebalance(gang, idle);
    if (rebalances) idle = idle.subspan(std::min(idle.size(), count_slow_members(gang)));
    const bool was_retiring =
        std::exchange(gang.retiring, grows || rebalances || has_recalled_member(gang));
    if (!gang.retiring || was_retiring) continue;
    gang.retiring_since = now_;
    if (has_recalled_member(gang)) {
      spdlog::info("job {}: gang {} will stop, since a member is recalled", job_, epoch);
    }
    ask_member(gang, 0, JoinRequest::Purpose::kReport);
  }
}

// A gang may be inside one long operation, or its checkpoints may not fit the disks. If another job
// waits for its nodes, it then loses what it has not saved.
void Coordinator::stop_overdue_gangs() {
  std::vector<Epoch> overdue;
  for (auto& [epoch, gang] : gangs_) {
    if (!has_recalled_member(gang)) gang.awaited_since.reset();
    if (loan_.haste == Haste::kNobody || gang.broken_at || !has_recalled_member(gang)) continue;
    if (!gang.awaited_since) gang.awaited_since = now_;
    if (now_ - *gang.awaited_since >= recall_limit(gang)) overdue.push_back(epoch);
  }
  if (overdue.empty()) return;
  progress_.steps_done =
      std::max(progress_.steps_done, progress_.first_attempt.steps + steps_done());
  Seconds most_lost{};
  for (const Epoch epoch : overdue) {
    if (!gangs_.contains(epoch)) continue;
    const Seconds lost = now_ - gangs_.at(epoch).saved_at;
    spdlog::warn("job {}: gang {} must stop for another job, with {:.0f} s of work unsaved", job_,
                 epoch, lost.count());
    most_lost = std::max(most_lost, lost);
    disband(epoch);
  }
  progress_.lost_to_recalls += most_lost;
  write_within({});
  staff();
}

// Each loss makes a job wait that much longer next time, so one that can save nothing still ends.
// Only the promise to a struck job comes before that.
Seconds Coordinator::recall_limit(const Gang& gang) const {
  const bool for_struck_job = loan_.haste == Haste::kStruckJob;
  // It has nothing to save, and its successor will have to read the checkpoint all over again.
  if (gang.is_starting())
    return kRegroupTime + (for_struck_job ? Seconds{} : progress_.lost_to_recalls);
  if (for_struck_job) return kRecallLimitForAStruckJob;
  return kRecallLimit + checkpoints_.regroup_time() + progress_.lost_to_recalls;
}

// A member without room holds up its gang at each checkpoint, or keeps it from them. Going on
// without it costs the work since the last one, so the sooner the better; but the job must still
// have its fewest nodes. Rank 0 cannot save at all, so it goes even so. If it comes back, it gets
// another rank.
void Coordinator::drop_members_that_cannot_save() {
  for (auto& [epoch, gang] : gangs_) {
    const std::size_t dropped = members_worth_dropping(gang);
    if (dropped == 0) continue;
    const GangMember& first = gang.members.front();
    const bool must_go =
        first.cannot_save && dropped == 1 && !faults_.excluded().suspects(first.borrowed.node);
    if (!must_go && !can_do_without(gang, [](const GangMember& one) { return one.cannot_save; })) {
      continue;
    }
    for (GangMember& member : gang.members) {
      if (!member.cannot_save) continue;
      member.failure = Failure{Failure::Kind::kOwn, "its disk has no room for a checkpoint"};
    }
    return close_inquiry(epoch);
  }
}

// None if so many lack room that others would too, or if more would be redone than is left to do.
std::size_t Coordinator::members_worth_dropping(const Gang& gang) const {
  const std::size_t count = std::ranges::count_if(gang.members, &GangMember::cannot_save);
  if (count == 0 || !faults_.could_blame(count)) return 0;
  if (!gang.has_task() || gang.broken_at) return 0;
  const std::uint64_t unsaved = gang.step - std::min(gang.step, saved_step(gang.assignment.task));
  return unsaved < gang.last_step - gang.step ? count : 0;
}

// Its members learn of it from the reply to their next report.
void Coordinator::disband(Epoch epoch) {
  const Gang gang = std::move(gangs_.extract(epoch).mapped());
  if (gang.has_task() && !gang.duplicate && !hand_over_to_duplicate(gang)) {
    pending_.insert(gang.assignment.task);
  }
  if (gang.duplicate && gang.races_to_resume) {
    if (Gang* original = twin_of(gang)) original->duplicated = false;
  }
  std::vector<CapturePlacement> unfinished;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    const GangMember& member = gang.members[rank];
    if (member.capture) std::ranges::copy(member.capture->sections, std::back_inserter(unfinished));
    ask_member(gang, rank, JoinRequest::Purpose::kReport);
  }
  if (unfinished.empty()) return;
  actions_.discards.push_back(discard_of({job_, epoch, gang.checkpoints + 1}, unfinished));
}

void Coordinator::disband_all() {
  while (!gangs_.empty()) disband(gangs_.begin()->first);
}

void Coordinator::ask_member(const Gang& gang, Rank rank, JoinRequest::Purpose purpose) {
  const GangMember& member = gang.members[rank];
  const JoinRequest join_request{purpose,   job_,           gang.epoch,       rank,
                                 gang.loan, settings_.self, settings_.address};
  actions_.messages.push_back({member.borrowed, join_request, member.nonce.has_value()});
}

void Coordinator::update_demand() {
  Demand next = demand_;
  next.wanted = nodes_wanted();
  next.in_use = nodes_in_use();
  next.started = progress_.started_at.has_value();
  next.resting = resting() && gangs_.empty();
  next.lacks_input = next.resting && faults_.missing_input();
  next.excluded = faults_.excluded().nodes();
  next.held_up_since = held_up_since_;
  next.suspects = faults_.excluded().suspects();
  // In a larger gang, only rank 0 writes the sum.
  next.least_disk = all_committed()         ? 2 * shape_.result_bytes
                    : shape_.gang_size == 1 ? shape_.sum_bytes
                                            : 0;
  if (!loan_.recalled.empty()) next.loan_number = loan_.number;

  const double done =
      static_cast<double>(steps_done()) / std::max<std::uint64_t>(shape_.steps(), 1);
  const Seconds remaining = shape_.work * (1 - done);
  if (remaining < kRemainingWorkStep * next.remaining_work) next.remaining_work = remaining;

  const bool allocator_waits = next.excluded != demand_.excluded ||
                               next.resting != demand_.resting ||
                               next.loan_number != demand_.loan_number ||
                               (!loan_.recalled.empty() && next.in_use != demand_.in_use);
  if (next != demand_) write_within(allocator_waits ? Seconds{} : kCommitInterval);
  demand_ = std::move(next);
}

Rank Coordinator::nodes_wanted() const {
  // Gangs that outlast the start of a rest need no further nodes.
  std::uint64_t wanted = resting() && !gangs_.empty() ? 0 : pending_.size() * shape_.gang_size;
  wanted += laggards(usual_pace_).size() * shape_.gang_size;
  for (const auto& [epoch, gang] : gangs_) {
    // Until its pace is known a gang keeps its claim, so that its nodes are not lent to and fro.
    const bool may_grow = gang.step == gang.first_step || worth_growing(gang, shape_.gang_size);
    wanted += gang.has_task() && may_grow ? std::max(shape_.gang_size, gang.size()) : gang.size();
    wanted += members_worth_dropping(gang) + members_that_delay_resuming(gang).size();
    wanted += std::min<std::size_t>(kFaultyNodes,
                                    std::ranges::count_if(gang.members, &GangMember::disk_crawls));
    wanted += std::ranges::count_if(gang.members,
                                    [](const GangMember& one) { return !one.bad_link.empty(); });
    wanted += gang.rebalancing ? count_slow_members(gang) : spares_worth_asking_for(gang);
  }
  return std::clamp<std::uint64_t>(wanted, 1, UINT32_MAX);
}

// Sorted, for the allocator to search.
std::vector<NodeId> Coordinator::nodes_in_use() const {
  std::vector<NodeId> nodes;
  for (const auto& [epoch, gang] : gangs_) {
    for (const GangMember& member : gang.members) nodes.push_back(member.borrowed.node.id);
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::vector<Borrowed> Coordinator::idle_nodes() const {
  std::set<std::string_view> busy;
  for (const auto& [epoch, gang] : gangs_) {
    for (const GangMember& member : gang.members) busy.insert(member.borrowed.node.id.value);
  }
  std::vector<Borrowed> idle;
  std::ranges::copy_if(loan_.nodes, std::back_inserter(idle), [&](const Borrowed& borrowed) {
    return !busy.contains(borrowed.node.id.value) && !faults_.excluded().contains(borrowed.node);
  });
  sort_by_fitness(idle);
  return idle;
}

bool Coordinator::has_work_to_give() const {
  return !resting() && !awaiting_holders() && !pending_.empty() &&
         book_.waiting_sums() < kMostWaitingSums;
}

bool Coordinator::worth_growing(const Gang& gang, std::size_t size) const {
  if (!gang.has_task() || gang.duplicate || size < kLeastGrowth * gang.size()) return false;
  const Seconds saved = gang.time_left(now_) * (1 - static_cast<double>(gang.size()) / size);
  return saved > 2 * checkpoints_.regroup_time();
}

bool Coordinator::has_recalled_member(const Gang& gang) const {
  return std::ranges::any_of(
      gang.members, [&](const GangMember& member) { return is_recalled(member.borrowed.node); });
}

bool Coordinator::is_recalled(const NodeRef& node) const {
  return std::ranges::find(loan_.recalled, node) != loan_.recalled.end();
}

std::uint64_t Coordinator::invariant_slot(std::uint64_t task) const {
  return kFirstInvariantSlot + task / shape_.ranges();
}

const Manifest* Coordinator::checkpoint_in(std::uint64_t slot) const {
  for (const Manifest* manifest : book_.checkpoints(slot)) {
    if (!absent_.contains(manifest->id)) return manifest;
  }
  return nullptr;
}

const Manifest* Coordinator::resume_point(std::uint64_t task) const {
  const Manifest* own = checkpoint_in(task);
  return own ? own : checkpoint_in(invariant_slot(task));
}

std::uint64_t Coordinator::saved_step(std::uint64_t task) const {
  const Manifest* saved = resume_point(task);
  return saved ? saved->step : 0;
}

}  // namespace harrow::schedule
