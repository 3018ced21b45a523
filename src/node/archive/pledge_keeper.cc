#include "node/archive/pledge_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hang_detection/watched_thread.h"
#include "ledger/entries.h"
#include "node/archive/tunables.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"
#include "wire/placement.h"

namespace harrow::archive {

std::optional<Condition> PledgeKeeper::while_met_by(const std::vector<NodeId>& holders,
                                                    std::size_t outsiders,
                                                    std::optional<Revision> chosen_after,
                                                    const std::stop_token& stop) {
  std::shared_ptr<const Known> now = known();
  const auto copies = [&] { return now->pledge.asked().count_among(holders); };
  // A new cluster's first change may come before the archivist's first turn.
  const bool lags = now->pledge.asked().trustees.size() < outsiders;
  if (copies() < now->pledge.asked().copies ||
      (lags && outsiders > kSpareParts && !has_hastened_)) {
    tend(true, stop);
    has_hastened_ = true;
    now = known();
  }
  const Quorum& asked = now->pledge.asked();
  if (copies() < asked.copies) {
    if (chosen_after != now->revision) return std::nullopt;
    throw Unavailable(
        "the archive needs {} of the {} nodes that do not vote, but too many have failed at once; "
        "start {} more of them, or drain as many that are gone for good",
        asked.copies, asked.trustees.size(), asked.copies - copies());
  }
  return modified_at(kPledgeKey, now->revision);
}

std::vector<Peer> PledgeKeeper::first_choice_among(std::vector<Peer> peers) {
  const std::shared_ptr<const Known> now = known();
  const Quorum& asked = now->pledge.asked();
  if (asked.copies == 0) return outsiders_among(std::move(peers), voters_());
  std::erase_if(peers, [&](const Peer& peer) { return asked.count_among({peer.id}) == 0; });
  return peers;
}

void PledgeKeeper::forget() {
  const std::lock_guard lock(mutex_);
  known_.reset();
}

std::shared_ptr<const PledgeKeeper::Known> PledgeKeeper::known() {
  if (const std::lock_guard lock(mutex_); known_) return known_;
  return remember(parts_.ledger.get(kPledgeKey));
}

std::shared_ptr<const PledgeKeeper::Known> PledgeKeeper::remember(
    const std::optional<Entry>& entry) {
  const auto now = std::make_shared<Known>();
  if (entry) now->pledge = decode<Pledge>(entry->value);
  now->revision = revision_of(entry);
  const std::lock_guard lock(mutex_);
  return known_ = now;
}

// Threads that have waited for the same turn share the next.
void PledgeKeeper::tend(bool is_urgent, const std::stop_token& stop) {
  const auto called_at = Clock::now();
  std::unique_lock lock(tending_, std::defer_lock);
  {
    const hang_detection::Waiting waiting;
    lock.lock();
  }
  if (tended_from_ > called_at) return;
  if (is_urgent) tended_from_ = Clock::now();
  Ledger& ledger = parts_.ledger;
  const Reads reads = ledger.get_all({kPledgeKey, kRosterKey});
  const std::shared_ptr<const Known> now = remember(reads[0]);
  const Roster roster = decode_entry<Roster>(reads[1]).value_or(Roster{});
  if (roster.members.empty()) return;
  const Quorum& asked = now->pledge.asked();
  const Quorum wanted = fitting_quorum(asked, roster, is_urgent, stop);
  if (wanted == asked || !may_replace(asked, stop)) return;
  const Pledge changed{.serial = now->pledge.serial + 1, .kept = wanted, .is_noted = true};
  const Outcome outcome = ledger.commit_or_throw({.conditions = {unchanged(kPledgeKey, reads[0])},
                                                  .puts = {{kPledgeKey, encode(changed)}},
                                                  .reads = {kPledgeKey}});
  remember(outcome.reads.at(0));
  if (!outcome.committed()) return;
  spdlog::info("the voters pledge that each change is on {} of {} other nodes", wanted.copies,
               wanted.trustees.size());
}

Quorum PledgeKeeper::fitting_quorum(const Quorum& asked, const Roster& roster, bool is_urgent,
                                    const std::stop_token& stop) {
  std::vector<Address> voters;
  for (const Member& member : roster.members) voters.push_back(member.node);
  std::vector<NodeProfile> live = sample_live_nodes(parts_.ledger);
  if (live.size() == kSampledNodes) {
    if (!is_urgent && Clock::now() < read_all_after_ && can_bear(asked, live, voters)) return asked;
    live = read_live_profiles(parts_.ledger);
    read_all_after_ = after_rest({}, live.size() * kCollectionGapPerNode);
  }
  // A node that has crashed is replaced, and more may fail, before its lease ends.
  if (const Quorum listed = quorum_for(live, voters); listed.trustees.size() <= kFewTrustees) {
    std::vector<Peer> trustees;
    for (const NodeProfile& node : live) {
      if (listed.has(node)) trustees.push_back(peer_of(node));
    }
    for (const Peer& dead : call_roll(parts_.client, trustees, stop).dead) {
      std::erase_if(live, [&](const NodeProfile& node) { return node.id == dead.id; });
    }
  }
  return too_few_stay(live) ? asked : quorum_for(live, voters);
}

// The trustees are asked, since nodes that fail at once leave the list of live nodes one by one. A
// node's former disk is gone for good, and so is a node that the operator has retired by a drain.
bool PledgeKeeper::may_replace(const Quorum& quorum, const std::stop_token& stop) const {
  if (quorum.copies == 0) return true;
  std::size_t gone = quorum.trustees.size();
  std::vector<Peer> listed;
  for (const NodeStatus& node : read_all_nodes(parts_.ledger)) {
    if (!quorum.has(node.profile)) continue;
    if (node.alive) listed.push_back(peer_of(node.profile));
    if (node.alive || !node.profile.draining) --gone;
  }
  listed = store::in_random_order(std::move(listed));
  listed.resize(std::min(listed.size(), kTrusteesCalled));
  return gone + call_roll(parts_.client, listed, stop).present.size() >= quorum.copies;
}

}  // namespace harrow::archive
