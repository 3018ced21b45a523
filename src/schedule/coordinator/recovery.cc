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

bool could_not_read(const Finding& finding) {
  using enum Finding::Cause;
  return finding.cause == kHoldersAway || finding.cause == kRestore || finding.cause == kSum;
}

bool found_it_unreadable(const GangMember& member) {
  return member.failure && member.failure->unreadable;
}

}  // namespace

void Coordinator::on_unreachable(const Message& message, SendFailure failure, Seconds now) {
  const auto found = job_.gangs.find(message.join_request.gang);
  if (found == job_.gangs.end()) return;
  job_.now = now;
  Gang& gang = found->second;
  GangMember& member = gang.members[message.join_request.rank];
  // Unless its gang has broken, one lost message says little about a member that is reporting, or
  // that may only be busy while others have come. If it stays silent, that will tell.
  const auto has_come = [&](const GangMember& one) {
    return one.nonce && one.borrowed.node != job_.settings.self;
  };
  const bool may_be_busy =
      failure == SendFailure::kUnanswered && std::ranges::any_of(gang.members, has_come);
  if (member.failure || ((member.nonce || may_be_busy) && !gang.broken_at)) return;
  member.lost = true;
  open_inquiry(gang);
  write_if_due();
}

// A node leaves a loan without being recalled only if it has died or failed us.
void Coordinator::mark_lost_loans() {
  std::set<NodeRef> held(job_.loan.recalled.begin(), job_.loan.recalled.end());
  for (const Borrowed& borrowed : job_.loan.nodes) held.insert(borrowed.node);
  std::vector<Epoch> failed;
  for (auto& [epoch, gang] : job_.gangs) {
    for (GangMember& member : gang.members) member.lost |= !held.contains(member.borrowed.node);
    if (std::ranges::any_of(gang.members, &GangMember::lost)) failed.push_back(epoch);
  }
  for (const Epoch epoch : failed) close_inquiry(epoch);
}

void Coordinator::check_gangs() {
  // If we were paused ourselves, the members' silence is not theirs.
  const bool slept = job_.now - std::exchange(ticked_at_, job_.now) > kSilenceLimit / 2;
  const auto epochs = std::views::keys(job_.gangs);
  for (const Epoch epoch : std::vector(epochs.begin(), epochs.end())) {
    if (!job_.gangs.contains(epoch)) continue;
    Gang& gang = job_.gangs.at(epoch);
    if (slept) {
      for (GangMember& member : gang.members) member.heard_at = job_.now;
    }
    ask_again_to_join(gang);
    if (monitor_.has_failed(gang)) close_inquiry(epoch);
  }
  monitor_.start_a_link_test();
}

void Coordinator::ask_again_to_join(Gang& gang) {
  const Seconds interval =
      kTimeoutScaling.stretch(kMemberReportInterval, job_.settings.cluster_size);
  if (job_.now - gang.asked_to_join_at < interval) return;
  gang.asked_to_join_at = job_.now;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    if (!gang.members[rank].nonce) ask_member(gang, rank, JoinRequest::Purpose::kJoin);
  }
}

void Coordinator::open_inquiry(Gang& gang) {
  if (gang.all_accounted_for()) return close_inquiry(gang.epoch);
  if (gang.broken_at) return;
  gang.broken_at = job_.now;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    if (!gang.members[rank].failure) ask_member(gang, rank, JoinRequest::Purpose::kReport);
  }
}

void Coordinator::close_inquiry(Epoch epoch) {
  if (!job_.gangs.contains(epoch)) return;
  const Gang gang = job_.gangs.at(epoch);
  const Finding finding = job_.faults.find_cause(gang);
  counters.gangs_broken += 1;
  spdlog::warn("job {}: gang {} of {} nodes broke at step {}: {}", job_.id, epoch, gang.size(),
               gang.step, finding.message);
  if (finding.cause == Finding::Cause::kLost) log_silence(job_.id, gang, job_.now);
  job_.progress.breaks.add(finding.message, job_.wall_time());
  // A bad link is never found at once, even if it has held up only the gang's checkpoints.
  job_.note_held_up(gang.health.collapsed_for);
  if (std::ranges::any_of(gang.members, &GangMember::has_bad_link))
    job_.note_held_up(kFailureNoticeTime);
  tally_.record();
  disband(epoch);
  const bool cut_short = gang.has_task() && !gang.duplicate;
  if (cut_short) saved_.policy().note_lost(job_.now - gang.saved_at);
  // Within a long operation, a gang may have resumed and saved work without finishing a step.
  const bool has_saved = gang.own_checkpoint > gang.starting_point();
  if (cut_short && (interrupted_.insert(gang.assignment.task).second || has_saved)) {
    ++job_.progress.recoveries;
  }
  const Remedy remedy = job_.faults.respond_to(finding, gang, job_.gangs.size(), job_.now);
  if (remedy == Remedy::kGiveUpCheckpoint) {
    const Manifest& given_up = *gang.assignment.resume_from;
    if (std::ranges::any_of(gang.members, found_it_unreadable))
      job_.progress.unreadable.insert(mark_of(given_up));
    saved_.give_up_checkpoint(given_up);
  }
  if (could_not_read(finding)) saved_.absent().note_failed_read(gang.formed_at);
  if (remedy == Remedy::kSetCheckpointAside)
    saved_.set_checkpoint_aside(*gang.assignment.resume_from);
  if (remedy == Remedy::kSetSumsAside) set_sums_aside(gang.sums_out_of_reach());
  if (remedy == Remedy::kResign) resign();
  if (remedy == Remedy::kFailJob) end_job(JobState::kFailed, finding.message, std::nullopt);
  write_within({});
  staff();
}

// The progress that is shown stands still until they have been made up for.
void Coordinator::set_sums_aside(const std::vector<std::uint64_t>& tasks) {
  for (const std::uint64_t task : tasks) {
    if (!reopen_task(task)) continue;
    spdlog::warn("job {}: the sum of task {} is out of reach, and is set aside", job_.id, task);
    saved_.absent().add(task, job_.now);
  }
}

bool Coordinator::reopen_task(std::uint64_t task) {
  if (!book_.set_sum_aside(task)) return false;
  tally_.remove(task);
  job_.pending.insert(task);
  return true;
}

void Coordinator::on_input_back(Seconds now) {
  if (over_) return;
  job_.now = now;
  spdlog::info("job {}: a copy of its missing file is back", job_.id);
  job_.faults.note_input_back();
  staff();
}

void Coordinator::on_checkpoint_back(const CheckpointId& checkpoint, Seconds now) {
  if (over_ || !saved_.absent().remove(checkpoint)) return;
  job_.now = now;
  spdlog::info("job {}: the holders of a checkpoint that was set aside are back", job_.id);
  std::vector<Epoch> behind;
  for (const auto& [epoch, gang] : job_.gangs) {
    const Manifest* saved = gang.has_task() ? saved_.resume_point(gang.assignment.task) : nullptr;
    if (!saved || saved->id != checkpoint || !gang.is_behind(*saved)) continue;
    behind.push_back(epoch);
    interrupted_.insert(gang.assignment.task);
  }
  for (const Epoch epoch : behind) {
    if (job_.gangs.contains(epoch)) disband(epoch);
  }
  write_within({});
  staff();
}

void Coordinator::on_sum_back(std::uint64_t task, Seconds now) {
  if (over_ || !saved_.absent().remove(task)) return;
  job_.now = now;
  spdlog::info("job {}: a holder of the sum of task {} is back", job_.id, task);
  const auto computes_it = [&](const auto& one) {
    return one.second.has_task() && one.second.assignment.task == task;
  };
  while (true) {
    const auto found = std::ranges::find_if(job_.gangs, computes_it);
    if (found == job_.gangs.end()) break;
    disband(found->first);
  }
  job_.pending.erase(task);
  interrupted_.erase(task);
  book_.take_sum_back(task);
  tally_.add(task);
  write_within({});
  staff();
}

void Coordinator::on_sum_gone(std::uint64_t task, Seconds now) {
  if (over_ || !saved_.absent().remove(task)) return;
  job_.now = now;
  spdlog::warn("job {}: the sum of task {} is lost, and is computed again", job_.id, task);
  staff();
}

void Coordinator::note_work_saved(const Gang& gang) {
  if (job_.wall_time() - job_.progress.breaks.last_at >= kSteadyTime) job_.progress.breaks = {};
  job_.faults.note_work_saved();
  job_.progress.lost_to_recalls = {};
  job_.held_up_since.reset();
  if (job_.loan.on_trial && !job_.has_recalled_member(gang))
    demand_.saved_in_stint = job_.loan.running_since;
  saved_.note_work_saved();
}

void Coordinator::resign() {
  spdlog::warn("job {}: its coordinator seems cut off, and asks to be moved", job_.id);
  demand_.resigned_placement = job_.loan.placement;
  demand_.excluded = {job_.settings.self};
  demand_.suspects = job_.faults.suspects_for_successor();
  demand_.held_up_since = job_.held_up_since;
  demand_.in_use = job_.nodes_in_use();
}

}  // namespace harrow::schedule
