#include "node/care/repairer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hang_detection/watched_thread.h"
#include "ledger/nodes/census.h"
#include "node/care/placement.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "store/roll_call.h"

namespace harrow {

Repairer::Repairer(const NodeParts& parts)
    : parts_(parts), office_(parts.ledger, kRepairerRole, parts.self, parts.may_allocate) {}

void Repairer::tend(std::stop_token stop) {
  if (!office_.hold()) return leave_office();
  const hang_detection::WatchedThread watched;
  if (!live_) {
    spdlog::info("taking care of repairs");
    checkpoints_.emplace(parts_, live_.emplace(parts_.ledger));
    surveyor_.emplace(parts_, *live_);
  }
  if (checkpoints_->take_failure() && step_aside()) return;
  const auto live = live_->snapshot();
  if (!live) return;
  keep_census(live);
  if (Clock::now() >= next_scan_) repair_doubtful(without_dead_holders(*live, stop), stop);
  if (!live_) return;
  if (suspects_.empty() && Clock::now() >= next_scrub_) scrub_some(*live, stop);
  check_suspects(*live, stop);
}

// Once there is a census it is kept up to date, even if the cluster shrinks.
void Repairer::keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live) {
  const auto self = parts_.self();
  if (!self || live == counted_ || (!counted_ && live->size() < kNodesForACensus)) return;
  publish_census(parts_.ledger, *self);
  counted_ = live;
}

bool Repairer::step_aside() {
  if (!office_.step_aside()) return false;
  spdlog::info("leaving repairs to another voter");
  leave_office();
  return true;
}

void Repairer::leave_office() {
  surveyor_.reset();
  checkpoints_.reset();
  live_.reset();
  counted_.reset();
}

LiveNodes::Snapshot Repairer::without_dead_holders(LiveNodes::Snapshot live, std::stop_token stop) {
  std::vector<Peer> asked;
  while (!unasked_holders_.empty() && asked.size() < kRollCallSize) {
    const auto node = live.find(unasked_holders_.extract(unasked_holders_.begin()).value());
    if (node != live.end()) asked.push_back(peer_of(node->second.profile));
  }
  for (const Peer& dead : call_roll(parts_.client, asked, stop).dead) live.erase(dead.id);
  return live;
}

void Repairer::repair_doubtful(const LiveNodes::Snapshot& live, std::stop_token stop) {
  Seconds reading{};
  std::set<std::string> forgotten = failed_;
  std::map<NodeId, BlobEntry> oldest;  // By holder.
  const Placement placement(live);
  std::vector<BlobEntry> misplaced;
  for (std::string after; !stop.stop_requested();) {
    const auto began = Clock::now();
    const std::vector<BlobEntry> page = read_blobs_after(parts_.ledger, after, kBlobsPerPage);
    reading += Clock::now() - began;
    for (const BlobEntry& entry : page) {
      forgotten.erase(entry.key);
      for (const NodeId& holder : entry.blob.holders) oldest.try_emplace(holder, entry);
      const bool doubtful = failed_.contains(entry.key) || needs_repair(entry.blob, live, trusted_);
      if (doubtful && repair(entry, live, stop) == Repair::kFailed && step_aside()) return;
      if (!doubtful && misplaced.size() < kBlobsPerPage &&
          placement.should_move_copies(entry.blob.holders)) {
        misplaced.push_back(entry);
      }
    }
    if (page.size() < kBlobsPerPage) break;
    after = page.back().key;
  }
  for (const std::string& key : forgotten) failed_.erase(key);
  const auto holders = std::views::keys(oldest);
  if (unasked_holders_.empty()) unasked_holders_.insert(holders.begin(), holders.end());
  if (samples_.empty()) samples_ = std::move(oldest);
  trusted_ = std::max(trusted_, newest_incarnation(live));
  next_scan_ = after_rest(reading);
  if (!misplaced.empty() && Clock::now() >= next_move_) move_some(misplaced, live, stop);
}

// For one period at most, so that lost copies never wait long behind it. The better places may be
// full or out of reach, so it rests if it gets nowhere.
void Repairer::move_some(const std::vector<BlobEntry>& misplaced, const LiveNodes::Snapshot& live,
                         std::stop_token stop) {
  const auto began = Clock::now();
  bool moved = false;
  for (const BlobEntry& entry : misplaced) {
    moved |= repair(entry, live, stop) == Repair::kMoved;
    if (Clock::now() - began > kRepairPeriod) break;
  }
  if (!moved) next_move_ = after_rest(Clock::now() - began, kScrubPeriod);
}

// Finds what no restart announces: rot, and files removed under a running node.
void Repairer::scrub_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  Bytes checked = 0;
  while (!samples_.empty() && suspects_.empty() && Clock::now() - began < kRepairPeriod / 2) {
    const BlobEntry sample = std::move(samples_.extract(samples_.begin()).mapped());
    if (!is_current(sample)) continue;
    repair(sample, live, stop);
    checked += sample.blob.size;
  }
  const auto page = read_blobs_after(parts_.ledger, scrubbed_up_to_, kBlobsPerPage);
  for (const BlobEntry& entry : page) {
    if (!suspects_.empty()) break;
    repair(entry, live, stop);
    checked += entry.blob.size;
    scrubbed_up_to_ = entry.key;
    if (Clock::now() - began > kRepairPeriod) break;
  }
  if (page.empty()) scrubbed_up_to_.clear();
  next_scrub_ = after_rest(scrub_cost(Clock::now() - began, checked),
                           page.empty() ? kScrubPeriod : Seconds::zero());
}

// It takes no rest, but returns now and then: a suspect may hold terabytes, and the copies of a
// node that dies meanwhile must not wait for them.
void Repairer::check_suspects(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  while (!suspects_.empty() && !stop.stop_requested()) {
    const auto suspect = suspects_.begin();
    auto& [holder, checked_up_to] = *suspect;
    const auto page = read_blobs_after(parts_.ledger, checked_up_to, kBlobsPerPage);
    for (const BlobEntry& entry : page) {
      if (std::ranges::count(entry.blob.holders, holder) > 0) repair(entry, live, stop);
      checked_up_to = entry.key;
      if (Clock::now() - began > kScrubPeriod) return;
    }
    if (page.size() < kBlobsPerPage) suspects_.erase(suspect);
  }
}

// A loss is no news if the holder has restarted, since all its blobs are being checked already; if
// an earlier repair of this blob failed; or if the blob is no longer needed there.
void Repairer::note_loss(const BlobEntry& entry, const NodeId& holder,
                         const LiveNodes::Snapshot& live) {
  if (suspects_.contains(holder) || !all_trusted({holder}, live, trusted_) ||
      failed_.contains(entry.key) || !is_current(entry)) {
    return;
  }
  spdlog::warn("node {} has lost its copy of {}, so all its copies are checked", holder, entry.key);
  suspects_.try_emplace(holder);
}

bool Repairer::is_current(const BlobEntry& entry) {
  const auto now = parts_.ledger.get(entry.key);
  return now && now->modified == entry.modified;
}

Repairer::Repair Repairer::repair(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                                  std::stop_token stop) {
  hang_detection::beat();
  try {
    const auto on_loss = [&](const NodeId& holder) { note_loss(entry, holder, live); };
    const auto holders =
        parts_.blobs.repair(stored_blob(entry.job, entry.blob), peers_of(live), stop, on_loss);
    const bool moved = !std::ranges::is_permutation(holders, entry.blob.holders);
    if (moved) {
      if (!replace_holders(parts_.ledger, entry, holders, office_.fence())) {
        return Repair::kUnchanged;
      }
      spdlog::info("job {}: {} is now held by {}", entry.job, entry.key, fmt::join(holders, ", "));
    }
    failed_.erase(entry.key);
    return moved ? Repair::kMoved : Repair::kUnchanged;
  } catch (const Unavailable& error) {
    if (stop.stop_requested()) throw;
    if (failed_.insert(entry.key).second) {
      spdlog::warn("job {}: cannot yet repair {}: {}", entry.job, entry.key, error.what());
    }
    return Repair::kFailed;
  }
}

}  // namespace harrow
