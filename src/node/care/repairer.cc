#include "node/care/repairer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/hang_detection/watched_thread.h"
#include "base/random.h"
#include "ledger/nodes/census.h"
#include "node/care/drain.h"
#include "node/care/placement.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"
#include "store/roll_call.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

// So that a long round of the scrub outlasts its repairer.
constexpr char kScrubKey[] = "care/scrubbed-up-to";

}  // namespace

Repairer::Repairer(const NodeParts& parts)
    : parts_(parts), office_(parts.ledger, kRepairerRole, parts.self, parts.may_allocate) {}

// The office is held with small messages, but the work takes large ones.
void Repairer::tend(std::stop_token stop) {
  if (!office_.hold()) return leave_office();
  if (!failing_since_) failing_since_ = Clock::now();
  const bool is_unable = Clock::now() - *failing_since_ >= kLongestVainRepairing ||
                         (half_dead_ && half_dead_->may_include_self());
  if (is_unable && office_.step_aside()) {
    spdlog::warn("leaving repairs to another voter, since large messages may not reach this node");
    return leave_office();
  }
  if (do_what_is_due(stop)) failing_since_.reset();
}

// False if the nodes are not known yet.
bool Repairer::do_what_is_due(std::stop_token stop) {
  const hang_detection::WatchedThread watched;
  if (!live_) {
    const std::optional<Entry> scrubbed = parts_.ledger.get(kScrubKey);
    scrubbed_up_to_ = scrubbed ? scrubbed->value : "";
    scrub_is_recorded_ = scrubbed.has_value();
    scrub_recorded_at_ = Clock::now();
    spdlog::info("taking care of repairs");
    half_dead_.emplace(parts_, live_.emplace(parts_.ledger));
    checkpoints_.emplace(parts_, *live_, &*half_dead_);
    surveyor_.emplace(parts_, *live_);
  }
  const auto live = live_->snapshot();
  if (!live) return false;
  keep_census(live);
  if (checkpoints_->take_failure()) {
    // The successor begins anew, so a few silent nodes must not send the office round and round.
    const bool lately = Clock::now() < keep_office_until_;
    step_aside_if_cut_off(*live, {}, lately ? schedule::kFaultyNodes : 0, stop);
    if (!live_) keep_office_until_ = after_rest({}, kKeepOfficeTime);
  }
  if (goes_on(stop) && Clock::now() >= next_scan_) {
    repair_endangered(without_dead_holders(*live, stop), stop);
  }
  // Each may have taken a while, so the next goes by the nodes that are live by then.
  if (goes_on(stop)) search_some(*live_->snapshot(), stop);
  if (goes_on(stop) && !search_) recheck_some(*live_->snapshot(), stop);
  if (goes_on(stop) && Clock::now() >= next_retry_) retry_some(*live_->snapshot(), stop);
  if (goes_on(stop) && suspects_.empty() && Clock::now() >= next_scrub_) {
    scrub_some(*live_->snapshot(), stop);
  }
  if (goes_on(stop)) check_suspects(*live_->snapshot(), stop);
  return true;
}

// Once there is a census it is kept up to date, even if the cluster shrinks.
void Repairer::keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live) {
  const auto self = parts_.self();
  if (!self || live == counted_ || (!counted_ && live->size() < kNodesForACensus)) return;
  publish_census(parts_.ledger, *self);
  counted_ = live;
}

// A repair needs nothing of this node but its links. If those work, another would do no better.
void Repairer::step_aside_if_cut_off(const LiveNodes::Snapshot& live,
                                     const std::vector<NodeId>& holders, std::size_t may_be_silent,
                                     std::stop_token stop) {
  std::vector<Peer> first;
  for (const NodeId& holder : holders) {
    if (live.contains(holder)) first.push_back(peer_of(live.at(holder).profile));
  }
  std::vector<Peer> asked = store::in_random_order(peers_of(live), first);
  asked.resize(std::min(asked.size(), kRollCallSize));
  const RollCall roll = call_roll(parts_.client, asked, stop);
  // A port that refuses this node is most likely dead, but a firewall can do the same.
  const std::size_t absent = asked.size() - roll.present.size();
  const bool cut_off = absent - roll.dead.size() > may_be_silent || absent > schedule::kFaultyNodes;
  if (!cut_off || !office_.step_aside()) return;
  spdlog::info("leaving repairs to another voter");
  leave_office();
}

void Repairer::leave_office() {
  surveyor_.reset();
  checkpoints_.reset();
  half_dead_.reset();
  live_.reset();
  counted_.reset();
  failing_since_.reset();
  samples_.clear();
  samples_at_random_ = false;
}

LiveNodes::Snapshot Repairer::without_dead_holders(LiveNodes::Snapshot live, std::stop_token stop) {
  std::vector<Peer> asked;
  while (!unasked_holders_.empty() && asked.size() < kRollCallSize) {
    const auto node = live.find(unasked_holders_.extract(unasked_holders_.begin()).value());
    if (node != live.end()) asked.push_back(peer_of(node->second.profile));
  }
  for (const Peer& dead : call_roll(parts_.client, asked, stop).dead) live.erase(dead.id);
  std::erase_if(live, [&](const auto& node) { return half_dead_->includes(node.first); });
  return live;
}

void Repairer::repair_endangered(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  std::map<std::string, Failure> forgotten = failed_;
  std::map<NodeId, BlobEntry> samples;  // By holder.
  std::map<NodeId, std::uint64_t> held;
  std::multimap<std::size_t, BlobEntry> endangered;  // By the holders that are left.
  bool has_more = false;
  const Placement placement(live);
  std::vector<BlobEntry> misplaced;
  Bytes weight = 0;
  for (std::string after; !stop.stop_requested();) {
    hang_detection::beat();
    const std::vector<BlobEntry> page = read_blobs_after(parts_.ledger, after, kBlobsPerPage);
    for (const BlobEntry& entry : page) {
      forgotten.erase(entry.key);
      weight += scrub_weight(entry.blob);
      for (const NodeId& holder : entry.blob.holders) {
        const std::uint64_t count = ++held[holder];
        if (count == 1 || (samples_at_random_ && random_word() % count == 0)) {
          samples.insert_or_assign(holder, entry);
        }
      }
      const std::size_t left = count_live(entry.blob.holders, live);
      const auto failure = failed_.find(entry.key);
      if (failure != failed_.end() && failure->second.live_holders == left) continue;
      if (left == 0) {
        note_failure(entry, live, "none of its holders is live");
      } else if (left < kBlobCopies || failure != failed_.end()) {
        endangered.emplace(left, entry);
        has_more |= endangered.size() > kBlobsPerRepairRound;
        if (endangered.size() > kBlobsPerRepairRound) endangered.erase(--endangered.end());
      } else if (misplaced.size() < kBlobsPerPage && !needs_repair(entry.blob, live, trusted_) &&
                 placement.should_move_copies(entry.blob.holders)) {
        misplaced.push_back(entry);
      }
    }
    if (page.size() < kBlobsPerPage) break;
    after = page.back().key;
  }
  for (const auto& [key, failure] : forgotten) failed_.erase(key);
  const auto holders = std::views::keys(samples);
  if (unasked_holders_.empty()) unasked_holders_.insert(holders.begin(), holders.end());
  if (samples_.empty() && !samples.empty()) {
    samples_ = std::move(samples);
    samples_at_random_ = !samples_at_random_;
  }
  scrub_weight_ = weight;

  const Seconds reading = Clock::now() - began;
  for (const auto& [left, entry] : endangered) {
    repair(entry, live, stop);
    if (!goes_on(stop) || Clock::now() - began > 2 * reading + kScrubPeriod) return;
  }
  if (has_more) return;
  next_scan_ = after_rest(reading);
  if (!misplaced.empty() && Clock::now() >= next_move_) move_some(misplaced, live, stop);
}

// A node that has restarted may have done so on a wiped or old disk. The recheck would find that,
// but under a new repairer, or after a restart of all nodes, it reads the whole store.
void Repairer::search_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  if (!search_ && newest_incarnation(live) > searched_) search_ = {newest_incarnation(live)};
  const auto began = Clock::now();
  while (search_) {
    hang_detection::beat();
    std::vector<Peer> asked = peers_of(live);
    std::erase_if(asked, [&](const Peer& peer) {
      return all_trusted({peer.id}, live, searched_) || search_->silent.contains(peer.id);
    });
    const auto page = read_blobs_after(parts_.ledger, search_->searched_up_to, kBlobsPerPage);
    std::vector<StoredBlob> blobs;
    for (const BlobEntry& entry : page) blobs.push_back(stored_blob(entry.job, entry.blob));
    MissingCopies missing = parts_.blobs.look_for_copies(blobs, asked, stop);
    search_->silent.merge(missing.silent);
    for (std::size_t i = 0; i < page.size(); ++i) {
      if (missing.blobs.contains(blobs[i].blob) && !failed_.contains(page[i].key)) {
        repair(page[i], live, stop);
      }
      search_->searched_up_to = page[i].key;
      if (!goes_on(stop) || Clock::now() - began > kScrubPeriod) return;
    }
    if (page.size() < kBlobsPerPage) searched_ = std::exchange(search_, std::nullopt)->up_to;
  }
}

// Files that are there may still be damaged, or may not have been synced.
void Repairer::recheck_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  if (!recheck_ && newest_incarnation(live) > trusted_) recheck_ = {newest_incarnation(live)};
  const auto began = Clock::now();
  while (recheck_) {
    hang_detection::beat();
    const auto page = read_blobs_after(parts_.ledger, recheck_->checked_up_to, kBlobsPerPage);
    for (const BlobEntry& entry : page) {
      if (!failed_.contains(entry.key) && needs_repair(entry.blob, live, trusted_)) {
        repair(entry, live, stop);
      }
      recheck_->checked_up_to = entry.key;
      if (!goes_on(stop) || Clock::now() - began > kScrubPeriod) return;
    }
    if (page.size() < kBlobsPerPage) trusted_ = std::exchange(recheck_, std::nullopt)->up_to;
  }
}

// They may be beyond repair, so they get only a share of the time, each in its turn.
void Repairer::retry_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  Bytes checked = 0;
  while (goes_on(stop) && Clock::now() - began < kRepairPeriod) {
    const auto next =
        std::ranges::min_element(failed_, {}, [](auto& one) { return one.second.at; });
    if (next == failed_.end() || next->second.at >= began) break;
    const std::string key = next->first;
    next->second.at = Clock::now();
    const std::optional<BlobEntry> entry = read_blob(parts_.ledger, key);
    if (!entry) continue;
    repair(*entry, live, stop);
    if (count_live(entry->blob.holders, live) > 0) checked += entry->blob.size;
  }
  next_retry_ = after_rest(scrub_cost(Clock::now() - began, checked));
}

// For one period at most, so that lost copies never wait long behind it. The better places may be
// full or out of reach, so it rests if it gets nowhere.
void Repairer::move_some(const std::vector<BlobEntry>& misplaced, const LiveNodes::Snapshot& live,
                         std::stop_token stop) {
  const auto began = Clock::now();
  bool moved = false;
  for (const BlobEntry& entry : misplaced) {
    moved |= repair(entry, live, stop) == Repair::kMoved;
    if (!goes_on(stop) || Clock::now() - began > kRepairPeriod) break;
  }
  if (!moved) next_move_ = after_rest(Clock::now() - began, kScrubPeriod);
}

// Finds what no restart announces: rot, and files removed under a running node. Samples may be far
// larger than other blobs, so the time that they take is owed to the round before there are more.
void Repairer::scrub_some(const LiveNodes::Snapshot& live, std::stop_token stop) {
  const auto began = Clock::now();
  Bytes checked = 0, weight = 0;
  time_for_samples_ = std::min(time_for_samples_, Seconds{}) + kRepairPeriod / 2;
  while (!samples_.empty() && suspects_.empty() && Clock::now() - began < time_for_samples_) {
    const BlobEntry sample = std::move(samples_.extract(samples_.begin()).mapped());
    if (failed_.contains(sample.key) || !is_current(sample)) continue;
    repair(sample, live, stop);
    if (!goes_on(stop)) return;
    checked += sample.blob.size;
  }
  const auto sampled = Clock::now();
  const auto page = read_blobs_after(parts_.ledger, scrubbed_up_to_, kBlobsPerPage);
  for (const BlobEntry& entry : page) {
    if (!suspects_.empty()) break;
    if (!failed_.contains(entry.key)) {
      repair(entry, live, stop);
      checked += entry.blob.size;
    }
    if (!goes_on(stop)) return;
    weight += scrub_weight(entry.blob);
    scrubbed_up_to_ = entry.key;
    if (Clock::now() - began > kRepairPeriod) break;
  }
  time_for_samples_ += (Clock::now() - sampled) - (sampled - began);
  if (page.empty()) scrubbed_up_to_.clear();
  const Seconds rest =
      page.empty() ? kScrubPeriod
                   : scrub_rest(scrub_cost(Clock::now() - began, checked), weight, scrub_weight_);
  next_scrub_ = after_rest({}, rest);
  record_scrub();
}

// Only in a round that takes long, so that a small store does not load the ledger.
void Repairer::record_scrub() {
  if (scrubbed_up_to_.empty()) {
    if (scrub_is_recorded_) parts_.ledger.commit_or_throw({.deletes = {kScrubKey}});
    scrub_is_recorded_ = false;
  } else if (Clock::now() - scrub_recorded_at_ >= kScrubRecordInterval) {
    scrub_is_recorded_ = true;
    parts_.ledger.commit_or_throw(
        {.conditions = {office_.fence()}, .puts = {{kScrubKey, scrubbed_up_to_}}});
  } else {
    return;
  }
  scrub_recorded_at_ = Clock::now();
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
      if (!goes_on(stop) || Clock::now() - began > kScrubPeriod) return;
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

// Returns whether it is the blob's first.
bool Repairer::note_failure(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                            std::string_view cause) {
  const Failure failure{count_live(entry.blob.holders, live), Clock::now()};
  const bool is_new = !std::exchange(failed_[entry.key], failure).live_holders;
  if (is_new) spdlog::warn("job {}: cannot yet repair {}: {}", entry.job, entry.key, cause);
  return is_new;
}

bool Repairer::is_current(const BlobEntry& entry) {
  const auto now = parts_.ledger.get(entry.key);
  return now && now->modified == entry.modified;
}

// A holder that was lately silent is replaced unasked, if copying the blob takes less time than
// waiting for it would, and so is a half-dead one. It is still turned to if the others do not
// suffice.
std::vector<NodeId> Repairer::make_whole(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                                         std::stop_token stop) {
  std::erase_if(silent_, [&](const auto& one) {
    const auto node = live.find(one.first);
    return node == live.end() || node->second.incarnation != one.second.of ||
           Clock::now() >= one.second.until;
  });
  const auto on_loss = [&](const NodeId& holder) { note_loss(entry, holder, live); };
  const auto on_silence = [&](const NodeId& holder) {
    silent_[holder] = {live.at(holder).incarnation, after_rest({}, kSilentHolderRest)};
  };
  const StoredBlob stored = stored_blob(entry.job, entry.blob);
  const bool is_small = store::disk_time(entry.blob.size) < CallOptions().timeout;
  std::vector<Peer> others = peers_of(live);
  std::erase_if(others, [&](const Peer& peer) {
    return (is_small && silent_.contains(peer.id)) || half_dead_->includes(peer.id);
  });
  if (others.size() < live.size()) {
    try {
      return parts_.blobs.repair(stored, others, stop, on_loss, on_silence);
    } catch (const Unavailable&) {
      if (stop.stop_requested()) throw;
    }
  }
  return parts_.blobs.repair(stored, peers_of(live), stop, on_loss, on_silence);
}

Repairer::Repair Repairer::repair(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                                  std::stop_token stop) {
  hang_detection::beat();
  try {
    const std::vector<NodeId> holders = make_whole(entry, live, stop);
    const bool moved = !std::ranges::is_permutation(holders, entry.blob.holders);
    if (moved) {
      const Condition no_drain = no_drain_begins(parts_.ledger, holders, peers_of(live));
      if (!replace_holders(parts_.ledger, entry, holders, {office_.fence(), no_drain})) {
        return Repair::kUnchanged;
      }
      spdlog::info("job {}: {} is now held by {}", entry.job, entry.key, fmt::join(holders, ", "));
    }
    failed_.erase(entry.key);
    return moved ? Repair::kMoved : Repair::kUnchanged;
  } catch (const DrainedMeanwhile& error) {
    // It is still listed, since only a scrub may have shown that it needs repair.
    failed_[entry.key] = {.at = Clock::now()};
    spdlog::info("job {}: {} is repaired anew: {}", entry.job, entry.key, error.what());
    return Repair::kUnchanged;
  } catch (const Unavailable& error) {
    if (stop.stop_requested()) throw;
    // A few silent nodes are reason enough to let another voter try, but only once.
    const bool is_new = note_failure(entry, live, error.what());
    step_aside_if_cut_off(live, entry.blob.holders, is_new ? 0 : schedule::kFaultyNodes, stop);
    return Repair::kFailed;
  }
}

}  // namespace harrow
