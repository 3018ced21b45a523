#include "node/care/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hang_detection/watched_thread.h"
#include "ledger/nodes/census.h"
#include "ledger/nodes/losses.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"

namespace harrow {

Repairer::Repairer(const NodeParts& parts)
    : parts_(parts), office_(parts.ledger, kRepairerRole, parts.self, parts.may_allocate) {}

void Repairer::tend(std::stop_token stop) {
  if (!office_.hold()) return duties_.reset();
  if (!duties_ || duties_->in_office.revision != office_.fence().revision) {
    duties_.reset();
    duties_.reset(new Duties{parts_, office_.fence()});
    spdlog::info("taking care of repairs");
  }

  // The office is held with small messages, but the work takes large ones.
  std::optional<Clock::time_point>& failing_since = duties_->failing_since;
  if (!failing_since) failing_since = Clock::now();
  const bool is_unable =
      Clock::now() - *failing_since >= kLongestVainRepairing || duties_->echoes.may_include_self();
  if (is_unable && office_.step_aside()) {
    spdlog::warn("leaving repairs to another voter, since large messages may not reach this node");
    return duties_.reset();
  }
  if (duties_->checkpoints.take_failure() && is_cut_off(stop) && office_.step_aside()) {
    spdlog::info("leaving repairs to another voter");
    keep_office_until_ = after_rest({}, kKeepOfficeTime);
    return duties_.reset();
  }
  if (do_what_is_due(stop)) failing_since.reset();
}

// False if the nodes are not known yet.
bool Repairer::do_what_is_due(std::stop_token stop) {
  const hang_detection::WatchedThread watched;
  const auto live = duties_->live.snapshot();
  if (!live) return false;
  keep_census(live);
  note_losses(live);
  if (Clock::now() >= duties_->next_trimming) {
    trim_abandoned_jobs(parts_.ledger, kAbandonedJobsKept);
    duties_->next_trimming = after_rest({}, kLongestCollectionGap);
  }
  if (duties_->inventory.is_due()) duties_->inventory.take(stop);
  return true;
}

// Once there is a census it is kept up to date, even if the cluster shrinks.
void Repairer::keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live) {
  const auto self = parts_.self();
  auto& counted = duties_->counted;
  if (!self || live == counted || (!counted && live->size() < kNodesForACensus)) return;
  publish_census(parts_.ledger, *self);
  counted = live;
}

// A node that was drained has cost no work, and foretells no loss.
void Repairer::note_losses(const std::shared_ptr<const LiveNodes::Snapshot>& live) {
  const auto before = std::exchange(duties_->seen, live);
  if (!before || before == live) return;
  bool lost = false, preempted = false;
  for (const auto& [id, node] : *before) {
    const auto now = live->find(id);
    if (now != live->end() && now->second.incarnation == node.incarnation) continue;
    lost |= !node.profile.draining;
    preempted |= node.profile.leaving;
  }
  if (!lost && !preempted) return;
  const Losses::Loss loss{wall_now(), before->size() * (lost ? 1 : kNoticesPerLoss)};
  record_loss(parts_.ledger, loss, duties_->in_office);
}

// A repair needs nothing of this node but its links. If those work, another would do no better. The
// successor begins anew, so a few silent nodes must not send the office round and round.
bool Repairer::is_cut_off(std::stop_token stop) {
  std::vector<Peer> asked = store::in_random_order(peers_of(*duties_->live.snapshot()));
  asked.resize(std::min(asked.size(), kRollCallSize));
  const RollCall roll = call_roll(parts_.client, asked, stop);
  const std::size_t may_be_silent = Clock::now() < keep_office_until_ ? schedule::kFaultyNodes : 0;
  // A port that refuses this node is most likely dead, but a firewall can do the same.
  const std::size_t absent = asked.size() - roll.present.size();
  return absent - roll.dead.size() > may_be_silent || absent > schedule::kFaultyNodes;
}

}  // namespace harrow
