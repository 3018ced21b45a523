// The coordinator's handling of failures. At the first sign of one it opens an *inquiry*: every
// member of the gang is asked to report. The first word usually comes from a bystander whose link
// broke, so acting on it alone would blame the wrong node, or miss an error that will come again.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counters.h"
#include "schedule/coordinator/coordinator.h"
#include "schedule/patience.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Adds a node, and returns whether there are now too many for the fault to be theirs.
bool too_many_with(std::set<NodeId>& nodes, const NodeRef& node) {
  nodes.insert(node.id);
  return nodes.size() > kFaultyNodes;
}

// Many late members point at the coordinator or its link, and one at that member.
void log_silence(const JobId& job, const Gang& gang, Seconds now) {
  const Seat& lost = *std::ranges::find_if(gang.seats, &Seat::lost);
  const auto is_late = [&](const Seat& seat) { return now - seat.heard_at > kSilenceLimit; };
  spdlog::info("job {}: node {} {} {:.1f} s ago, and {} of the {} members are silent for over {} s",
               job, lost.member.node.id, lost.nonce ? "last reported" : "was summoned",
               (now - lost.heard_at).count(), std::ranges::count_if(gang.seats, is_late),
               gang.size(), kSilenceLimit.count());
}

}  // namespace

void Coordinator::on_unreachable(const Letter& letter, LetterFailure failure, Seconds now) {
  const auto found = gangs_.find(letter.summons.gang);
  if (found == gangs_.end()) return;
  now_ = now;
  Gang& gang = found->second;
  Seat& seat = gang.seats[letter.summons.rank];
  // Unless its gang has broken, one lost letter says little about a member that is reporting, or
  // that may only be busy while others have come. If it stays silent, that will tell.
  const auto has_come = [&](const Seat& one) {
    return one.nonce && one.member.node != settings_.self;
  };
  const bool may_be_busy =
      failure == LetterFailure::kUnanswered && std::ranges::any_of(gang.seats, has_come);
  if (seat.failure || ((seat.nonce || may_be_busy) && !gang.broken_at)) return;
  seat.lost = true;
  open_inquiry(gang);
  write_if_due();
}

void Coordinator::check_gangs() {
  // If we were paused ourselves, the members' silence is not theirs.
  const bool slept = now_ - ticked_at_ > kSilenceLimit / 2;
  std::vector<Epoch> failed;
  for (auto& [epoch, gang] : gangs_) {
    if (slept) {
      for (Seat& seat : gang.seats) seat.heard_at = now_;
    }
    check_members(gang);
    // The members of a stalled gang, or of one with a silent member, have nothing more to tell.
    const bool has_lost = std::ranges::any_of(gang.seats, &Seat::lost);
    if (has_lost || gang.stalled(backed_off(kStallLimit, unexplained_failures_)) ||
        (gang.broken_at && now_ - *gang.broken_at >= kInquiryTime)) {
      failed.push_back(epoch);
    }
  }
  for (const Epoch epoch : failed) close_inquiry(epoch);
}

void Coordinator::check_members(Gang& gang) {
  const bool summon_again =
      now_ - gang.summoned_at >= patient(kSummonsInterval, settings_.cluster_size);
  const Seconds silence_limit = patient(kSilenceLimit, settings_.cluster_size);
  if (summon_again) gang.summoned_at = now_;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    Seat& seat = gang.seats[rank];
    const Seconds among_peers = now_ - seat.heard_by_peer_at.value_or(seat.heard_at);
    if (is_given_up(now_ - seat.heard_at, among_peers, silence_limit)) seat.lost = true;
    if (summon_again && !seat.nonce) summon(gang, rank, Summons::Purpose::kJoin);
  }
}

// A node leaves a loan without being recalled only if it has died or failed us.
void Coordinator::mark_lost_loans() {
  std::set<NodeRef> held(loan_.recalled.begin(), loan_.recalled.end());
  for (const Borrowed& borrowed : loan_.nodes) held.insert(borrowed.node);
  std::vector<Epoch> failed;
  for (auto& [epoch, gang] : gangs_) {
    for (Seat& seat : gang.seats) seat.lost |= !held.contains(seat.member.node);
    if (std::ranges::any_of(gang.seats, &Seat::lost)) failed.push_back(epoch);
  }
  for (const Epoch epoch : failed) close_inquiry(epoch);
}

// A slow disk is a fault only if other nodes do better. So this stops when too many crawl, and a
// member that the job may be unable to do without is dropped only once.
void Coordinator::drop_crawling_member(Gang& gang, Seat& seat) {
  if (now_ - std::exchange(crawled_at_, now_) > kGrudgeTime) crawlers_.clear();
  const bool repeat = crawlers_.contains(seat.member.node.id);
  std::vector<Borrowed> others = gang.members();
  std::erase(others, seat.member);
  const bool needed = gang.size() > 1 && !Muster(shape_, others).holds_job();
  if (too_many_with(crawlers_, seat.member.node) || (repeat && needed) || gang.broken_at) return;
  seat.failure = Failure{Failure::Kind::kOwn, "its disk is too slow"};
  close_inquiry(gang.epoch);
}

void Coordinator::open_inquiry(Gang& gang) {
  if (gang.all_accounted_for()) return close_inquiry(gang.epoch);
  if (gang.broken_at) return;
  gang.broken_at = now_;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    if (!gang.seats[rank].failure) summon(gang, rank, Summons::Purpose::kReport);
  }
}

void Coordinator::close_inquiry(Epoch epoch) {
  if (!gangs_.contains(epoch)) return;
  const Gang gang = gangs_.at(epoch);
  const Finding finding = examine(gang, settings_.self.id, bad_links_);
  counters.gangs_broken += 1;
  spdlog::warn("job {}: gang {} of {} nodes broke at step {}: {}", job_, epoch, gang.size(),
               gang.step, finding.message);
  if (finding.cause == Finding::Cause::kLostMembers) log_silence(job_, gang, now_);
  progress_.breaks.add(finding.message, wall_time());
  progress_.steps_done = std::max(progress_.steps_done, steps_done());
  disband(epoch);
  const bool cut_short = gang.has_task() && !gang.duplicate;
  if (cut_short && interrupted_.insert(gang.assignment.task).second) ++progress_.recoveries;
  for (const NodeRef& culprit : finding.culprits) shun(culprit);
  act_on(finding, gang);
  write_within({});
  staff();
}

void Coordinator::act_on(const Finding& finding, const Gang& gang) {
  const Assignment& assignment = gang.assignment;
  const std::optional<Manifest>& checkpoint = assignment.resume_from;
  switch (finding.cause) {
    case Finding::Cause::kSpinning:
      // A thread that spins cannot be ended, so each further try could cost the cluster a gang.
      progress_.spins += finding.culprits.size();
      if (progress_.spins <= kFaultyNodes) return;
      return end_job(JobState::kFailed, finding.message, std::nullopt);
    case Finding::Cause::kDeterministic:
      if (++deterministic_failures_[assignment.task] < kAttempts) return;
      return end_job(JobState::kFailed, finding.message, std::nullopt);
    case Finding::Cause::kLostMembers:
      return resign_if_cut_off(finding.culprits);
    case Finding::Cause::kOwnTrouble:
      rest_if_all_fail(finding.culprits.front());
      [[fallthrough]];
    case Finding::Cause::kCutLinks:
      unexplained_failures_ = 0;
      last_trouble_ = finding.message;
      return;
    case Finding::Cause::kCheckpoint:
      if (checkpoint && ++failed_restores_[checkpoint->id] >= kAttempts) {
        give_up_checkpoint(*checkpoint);
      }
      return;
    case Finding::Cause::kRestore:
      // Readers are left out one by one, until more have failed than could be at fault themselves.
      last_trouble_ = finding.message;
      if (checkpoint && too_many_with(failed_readers_[checkpoint->id], finding.culprits.front())) {
        give_up_checkpoint(*checkpoint);
      }
      return;
    case Finding::Cause::kUnknown:
      // Forming the next gang shows a link that is cut outright. Any other fault is found by
      // leaving out each member in turn.
      if (++unexplained_failures_ <= kAttempts) return;
      last_trouble_ = finding.message;
      return shun(gang.seats[unexplained_failures_ % gang.size()].member.node);
  }
}

void Coordinator::give_up_checkpoint(const Manifest& manifest) {
  const Manifest* kept = book_.checkpoint(manifest.slot);
  if (kept && kept->id == manifest.id) book_.drop_checkpoint(manifest.slot);
}

// When node after node fails, the want is the cluster's: of disk, usually. Trying all the others
// would only keep them from the jobs whose end will make room.
void Coordinator::rest_if_all_fail(const NodeRef& troubled) {
  if (!too_many_with(troubled_, troubled) || resting()) return;
  rest_until_ = now_ + backed_off(kRestTime, rests_++);
}

void Coordinator::note_work_saved() {
  if (wall_time() - progress_.breaks.last_at >= kSteadyTime) progress_.breaks = {};
  unexplained_failures_ = 0;
  troubled_.clear();
  rests_ = 0;
  rest_until_ = {};
}

void Coordinator::shun(const NodeRef& node) {
  shunned_.add(node, now_);
  form_not_before_ = now_ + kReplacementWait;
}

// From here, being cut off from the other nodes looks like their failing one after another.
// It is plain once too many are lost and no other node is heard. If they are heard but cannot hear
// us, only time tells.
void Coordinator::resign_if_cut_off(const std::vector<NodeRef>& lost) {
  bool too_many = false;
  for (const NodeRef& node : lost) too_many = too_many_with(unheard_, node);
  const bool hears_nobody =
      too_many && now_ - heard_another_at_ >= patient(kCallTimeout, settings_.cluster_size);
  if (!losing_members_since_) losing_members_since_ = now_;
  const bool gets_nowhere = now_ - *losing_members_since_ >= kResignAfter && gangs_.empty();
  if (!hears_nobody && !gets_nowhere) return;
  spdlog::warn("job {}: its coordinator keeps losing members, and asks to be moved", job_);
  demand_.resigned_placement = loan_.placement;
  std::erase(demand_.resigned, settings_.self);
  demand_.resigned.push_back(settings_.self);
  if (demand_.resigned.size() > kFaultyNodes) demand_.resigned.erase(demand_.resigned.begin());
  demand_.shunned = {settings_.self};
  demand_.in_use.clear();
}

}  // namespace harrow::schedule
