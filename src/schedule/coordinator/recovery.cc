// The coordinator's handling of failures. At the first sign of one it opens an *inquiry*: every
// member of the gang is asked to report. The first word usually comes from a bystander whose link
// broke, so acting on it alone would blame the wrong node, or miss an error that will come again.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/counters.h"
#include "plan/tunables.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/rooms.h"
#include "schedule/silence.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// If many members are late, the coordinator or its link is the likelier cause.
void log_silence(const JobId& job, const Gang& gang, Seconds now) {
  const GangMember& lost = *std::ranges::find_if(gang.members, &GangMember::lost);
  const auto is_late = [&](const GangMember& member) {
    return now - member.heard_at > kSilenceLimit;
  };
  spdlog::info("job {}: node {} {} {:.1f} s ago, and {} of the {} members are silent for over {} s",
               job, lost.borrowed.node.id, lost.nonce ? "last reported" : "was asked to join",
               (now - lost.heard_at).count(), std::ranges::count_if(gang.members, is_late),
               gang.size(), kSilenceLimit.count());
}

// Nodes fail in ones and twos, or a whole host at once. So if more than two members of a host are
// late while others there still report, that host is starved of processors, and vouches for them.
void excuse_starved_hosts(Gang& gang, const NodeRef& self, Seconds now, Seconds late_after) {
  struct Host {
    std::vector<GangMember*> late;
    bool reports = false;
  };
  const auto is_late = [&](const GangMember& one) { return now - one.heard_at > late_after; };
  if (std::cmp_less_equal(std::ranges::count_if(gang.members, is_late), kFaultyNodes)) return;
  std::map<std::string_view, Host> hosts;
  for (GangMember& member : gang.members) {
    Host& host = hosts[member.borrowed.host];
    if (is_late(member)) {
      host.late.push_back(&member);
    } else {
      host.reports |= member.nonce && member.borrowed.node != self;
    }
  }
  for (const auto& [name, host] : hosts) {
    if (!host.reports || host.late.size() <= kFaultyNodes) continue;
    for (GangMember* member : host.late) member->heard_by_peer_at = now;
  }
}

bool could_not_read(const Finding& finding) {
  using enum Finding::Cause;
  return finding.cause == kHoldersAway || finding.cause == kRestore || finding.cause == kSum;
}

}  // namespace

void Coordinator::on_unreachable(const Message& message, SendFailure failure, Seconds now) {
  const auto found = gangs_.find(message.join_request.gang);
  if (found == gangs_.end()) return;
  now_ = now;
  Gang& gang = found->second;
  GangMember& member = gang.members[message.join_request.rank];
  // Unless its gang has broken, one lost message says little about a member that is reporting, or
  // that may only be busy while others have come. If it stays silent, that will tell.
  const auto has_come = [&](const GangMember& one) {
    return one.nonce && one.borrowed.node != settings_.self;
  };
  const bool may_be_busy =
      failure == SendFailure::kUnanswered && std::ranges::any_of(gang.members, has_come);
  if (member.failure || ((member.nonce || may_be_busy) && !gang.broken_at)) return;
  member.lost = true;
  open_inquiry(gang);
  write_if_due();
}

void Coordinator::check_gangs() {
  // If we were paused ourselves, the members' silence is not theirs.
  const bool slept = now_ - ticked_at_ > kSilenceLimit / 2;
  std::vector<Epoch> failed;
  for (auto& [epoch, gang] : gangs_) {
    if (slept) {
      for (GangMember& member : gang.members) member.heard_at = now_;
    }
    check_members(gang);
    // The members of a stalled gang, or of one with a silent member, have nothing more to tell.
    const bool has_lost = std::ranges::any_of(gang.members, &GangMember::lost);
    if (has_lost || gang.stalled(faults_.stall_limit()) ||
        (gang.broken_at && now_ - *gang.broken_at >= kInquiryTime)) {
      failed.push_back(epoch);
    }
  }
  for (const Epoch epoch : failed) close_inquiry(epoch);
}

void Coordinator::check_members(Gang& gang) {
  const bool ask_again = now_ - gang.asked_to_join_at >=
                         kTimeoutScaling.stretch(kJoinRequestInterval, settings_.cluster_size);
  const Seconds silence_limit = kTimeoutScaling.stretch(kSilenceLimit, settings_.cluster_size);
  if (ask_again) gang.asked_to_join_at = now_;
  excuse_starved_hosts(gang, settings_.self, now_, silence_limit / 2);
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    GangMember& member = gang.members[rank];
    const Seconds among_peers = now_ - member.heard_by_peer_at.value_or(member.heard_at);
    if (is_given_up(now_ - member.heard_at, among_peers, silence_limit)) member.lost = true;
    if (ask_again && !member.nonce) ask_member(gang, rank, JoinRequest::Purpose::kJoin);
  }
}

// A node leaves a loan without being recalled only if it has died or failed us.
void Coordinator::mark_lost_loans() {
  std::set<NodeRef> held(loan_.recalled.begin(), loan_.recalled.end());
  for (const Borrowed& borrowed : loan_.nodes) held.insert(borrowed.node);
  std::vector<Epoch> failed;
  for (auto& [epoch, gang] : gangs_) {
    for (GangMember& member : gang.members) member.lost |= !held.contains(member.borrowed.node);
    if (std::ranges::any_of(gang.members, &GangMember::lost)) failed.push_back(epoch);
  }
  for (const Epoch epoch : failed) close_inquiry(epoch);
}

void Coordinator::drop_member_with_slow_disk(Gang& gang, GangMember& member) {
  std::vector<Borrowed> others = gang.nodes();
  std::erase(others, member.borrowed);
  const bool needed = gang.size() > 1 && !loan_.could_leave_suspects &&
                      !GangCapacity(shape_, others).holds_job() &&
                      !can_do_without(gang, [](const GangMember& one) { return one.disk_crawls; });
  if (!faults_.should_drop_for_slow_disk(member.borrowed.node.id, needed, now_)) return;
  if (gang.broken_at) return;
  member.failure = Failure{Failure::Kind::kOwn, "its disk is too slow"};
  close_inquiry(gang.epoch);
}

void Coordinator::open_inquiry(Gang& gang) {
  if (gang.all_accounted_for()) return close_inquiry(gang.epoch);
  if (gang.broken_at) return;
  gang.broken_at = now_;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    if (!gang.members[rank].failure) ask_member(gang, rank, JoinRequest::Purpose::kReport);
  }
}

void Coordinator::close_inquiry(Epoch epoch) {
  if (!gangs_.contains(epoch)) return;
  const Gang gang = gangs_.at(epoch);
  const Finding finding = faults_.find_cause(gang);
  counters.gangs_broken += 1;
  spdlog::warn("job {}: gang {} of {} nodes broke at step {}: {}", job_, epoch, gang.size(),
               gang.step, finding.message);
  if (finding.cause == Finding::Cause::kLostMembers) log_silence(job_, gang, now_);
  progress_.breaks.add(finding.message, wall_time());
  // A bad link is never found at once, even if it has held up only the gang's checkpoints.
  const auto has_bad_link = [](const GangMember& one) { return !one.bad_link.empty(); };
  note_held_up(gang.health.collapsed_for);
  if (std::ranges::any_of(gang.members, has_bad_link)) note_held_up(kFailureNoticeTime);
  progress_.steps_done = std::max(progress_.steps_done, steps_done());
  disband(epoch);
  const bool cut_short = gang.has_task() && !gang.duplicate;
  if (cut_short) checkpoints_.note_lost(now_ - gang.saved_at);
  // Within a long operation, a gang may have resumed and saved work without finishing a step.
  const bool has_saved = gang.own_checkpoint > gang.starting_point();
  if (cut_short && (interrupted_.insert(gang.assignment.task).second || has_saved)) {
    ++progress_.recoveries;
  }
  const Remedy remedy = faults_.respond_to(finding, gang, gangs_.size(), now_);
  if (remedy == Remedy::kGiveUpCheckpoint) give_up_checkpoint(*gang.assignment.resume_from);
  if (could_not_read(finding)) absent_.note_failed_read(gang.formed_at);
  if (remedy == Remedy::kSetCheckpointAside) set_checkpoint_aside(*gang.assignment.resume_from);
  if (remedy == Remedy::kSetSumsAside) set_sums_aside(gang.sums_out_of_reach());
  if (remedy == Remedy::kResign) resign(Doubt::kAlsoLostMembers);
  if (remedy == Remedy::kFailJob) end_job(JobState::kFailed, finding.message, std::nullopt);
  if (remedy != Remedy::kResign && !has_concluded()) test_own_links();
  write_within({});
  staff();
}

void Coordinator::give_up_checkpoint(const Manifest& manifest) {
  if (!book_.find_checkpoint(manifest.id)) return;
  book_.drop_checkpoint(manifest.slot);
  absent_.remove(manifest.id);
}

// The disks were meant for a checkpoint and its successor. With a third on them that is set aside,
// none could ever supersede that, and the job would never save again. So once the job has passed
// it, those behind it go. The furthest stays until a later one is saved.
void Coordinator::make_room_for(std::uint64_t slot, const Position& position) {
  const std::vector<const Manifest*> kept = book_.checkpoints(slot);
  if (kept.size() < 2 || position < kept.front()->position) return;
  for (const Manifest* earlier : kept | std::views::drop(1)) {
    spdlog::warn(
        "job {}: it needs the room of its checkpoint at step {}, and keeps that at step {}", job_,
        earlier->step, kept.front()->step);
    give_up_checkpoint(Manifest(*earlier));
  }
  write_within({});
}

void Coordinator::set_checkpoint_aside(const Manifest& manifest) {
  if (!book_.find_checkpoint(manifest.id)) return;
  spdlog::warn("job {}: its checkpoint at step {} is out of reach, and is set aside", job_,
               manifest.step);
  absent_.add(manifest.id, now_);
  // A younger one shows that the job has waited for this one before, and gone on without it.
  const Manifest* other = checkpoint_in(slot_at(manifest.slot));
  if (other && manifest.id < other->id) absent_.stop_waiting();
}

// The progress that is shown stands still until they have been made up for.
void Coordinator::set_sums_aside(const std::vector<std::uint64_t>& tasks) {
  for (const std::uint64_t task : tasks) {
    if (!book_.set_sum_aside(task)) continue;
    spdlog::warn("job {}: the sum of task {} is out of reach, and is set aside", job_, task);
    absent_.add(task, now_);
    slices_finished_[task / shape_.ranges()] -= slices_in(shape_, task);
    pending_.insert(task);
  }
}

Missing Coordinator::missing(Seconds now) const {
  Missing missing{.input = faults_.missing_input()};
  for (const AbsentHolders::Work& work : absent_.due(now)) {
    if (const auto* task = std::get_if<std::uint64_t>(&work)) {
      missing.sums.push_back(*task);
    } else if (const Manifest* kept = book_.find_checkpoint(std::get<CheckpointId>(work))) {
      missing.checkpoints.push_back(*kept);
    }
  }
  return missing;
}

void Coordinator::on_input_back(Seconds now) {
  if (over_) return;
  now_ = now;
  spdlog::info("job {}: a copy of its missing file is back", job_);
  faults_.note_input_back();
  staff();
}

void Coordinator::on_checkpoint_back(const CheckpointId& checkpoint, Seconds now) {
  if (over_ || !absent_.remove(checkpoint)) return;
  now_ = now;
  spdlog::info("job {}: the holders of a checkpoint that was set aside are back", job_);
  std::vector<Epoch> behind;
  for (const auto& [epoch, gang] : gangs_) {
    const Manifest* saved = gang.has_task() ? resume_point(gang.assignment.task) : nullptr;
    if (!saved || saved->id != checkpoint || !gang.is_behind(*saved)) continue;
    behind.push_back(epoch);
    interrupted_.insert(gang.assignment.task);
  }
  for (const Epoch epoch : behind) {
    if (gangs_.contains(epoch)) disband(epoch);
  }
  write_within({});
  staff();
}

void Coordinator::on_sum_back(std::uint64_t task, Seconds now) {
  if (over_ || !absent_.remove(task)) return;
  now_ = now;
  spdlog::info("job {}: a holder of the sum of task {} is back", job_, task);
  const auto computes_it = [&](const auto& one) {
    return one.second.has_task() && one.second.assignment.task == task;
  };
  while (true) {
    const auto found = std::ranges::find_if(gangs_, computes_it);
    if (found == gangs_.end()) break;
    disband(found->first);
  }
  pending_.erase(task);
  interrupted_.erase(task);
  book_.take_sum_back(task);
  slices_finished_[task / shape_.ranges()] += slices_in(shape_, task);
  write_within({});
  staff();
}

void Coordinator::on_sum_gone(std::uint64_t task, Seconds now) {
  if (over_ || !absent_.remove(task)) return;
  now_ = now;
  spdlog::warn("job {}: the sum of task {} is lost, and is computed again", job_, task);
  staff();
}

void Coordinator::note_work_saved(const Gang& gang) {
  if (wall_time() - progress_.breaks.last_at >= kSteadyTime) progress_.breaks = {};
  faults_.note_work_saved();
  progress_.lost_to_recalls = {};
  held_up_since_.reset();
  if (loan_.on_trial && !has_recalled_member(gang)) demand_.saved_in_stint = loan_.running_since;
  suspects_tried_ = 0;
  for (const AbsentHolders::Work& work : absent_.all()) {
    const auto* checkpoint = std::get_if<CheckpointId>(&work);
    if (checkpoint && !book_.find_checkpoint(*checkpoint)) absent_.remove(work);  // Superseded.
  }
  absent_.note_work_saved();
}

void Coordinator::resign(Doubt doubt) {
  const bool proven = doubt == Doubt::kOnlyItself;
  spdlog::warn("job {}: its coordinator {}, and asks to be moved", job_,
               proven ? "is badly linked" : "keeps losing members");
  demand_.resigned_placement = loan_.placement;
  std::vector<NodeRef>& listed = demand_.maybe_cut_off;
  for (const NodeRef& node : proven ? std::vector{settings_.self} : faults_.maybe_cut_off()) {
    std::erase(listed, node);
    listed.push_back(node);
  }
  // Room for what each faulty node lists in turn.
  while (listed.size() > kFaultyNodes * (kFaultyNodes + 1)) listed.erase(listed.begin());
  // If only one link of ours can be at fault, our findings stand, and we are fit to be a member.
  const bool cleared = !proven && faults_.is_cleared();
  demand_.excluded = cleared ? faults_.excluded().nodes() : std::vector{settings_.self};
  demand_.suspects = cleared ? faults_.excluded().suspects() : faults_.suspects_for_successor();
  demand_.held_up_since = held_up_since_;
  demand_.in_use = nodes_in_use();
}

}  // namespace harrow::schedule
