#include "node/care/checkpoint_care.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"
#include "node/care/drain.h"
#include "node/care/placement.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"
#include "schedule/tunables.h"
#include "store/shards/shard_code.h"

namespace harrow {

using schedule::Manifest;

namespace {

std::vector<Peer> among(std::vector<Peer> peers, const std::vector<NodeId>& ids) {
  std::erase_if(peers, [&](const Peer& peer) { return std::ranges::count(ids, peer.id) == 0; });
  return peers;
}

Transaction rewriting(const Entry& entry, const Manifest& manifest) {
  return {.conditions = {modified_at(entry.key, entry.modified)},
          .puts = {{entry.key, encode(manifest)}}};
}

// A member that holds some of it is leaving, so its gang is saving anew, and needs the disks.
bool is_being_superseded(Ledger& ledger, const Manifest& manifest,
                         const LiveNodes::Snapshot& live) {
  const auto is_leaving = [&](const NodeId& id) {
    const auto node = live.find(id);
    return node != live.end() && node->second.profile.leaving;
  };
  const auto is_on_one = [&](const CapturePlacement& capture) {
    return std::ranges::any_of(capture.holders, is_leaving);
  };
  if (std::ranges::none_of(manifest.captures, is_on_one)) return false;
  const auto loan = decode_entry<Loan>(ledger.get(job_keys::loan(manifest.id.job)));
  return loan && std::ranges::any_of(loan->recalled, is_leaving, &NodeRef::id);
}

}  // namespace

std::vector<JobId> started_jobs(Ledger& ledger) {
  std::vector<JobId> jobs;
  ledger.scan(job_keys::kQueue, [&](Entry entry) {
    if (!decode<QueueEntry>(entry.value).demand.started) return;
    jobs.push_back(job_keys::job_in(entry.key, job_keys::kQueue));
  });
  return jobs;
}

CheckpointCare::CheckpointCare(const NodeParts& parts, const LiveNodes& live)
    : parts_(parts), live_(live), thread_([this](std::stop_token stop) {
        while (rest(kIntervalScaling.stretch(kCheckpointCarePeriod, parts_.cluster_size()), stop)) {
          try {
            if (live_.snapshot()) tend_all(stop);
          } catch (const std::exception& error) {
            spdlog::debug("the care of checkpoints must wait: {}", error.what());
          }
        }
      }) {}

void CheckpointCare::tend_all(std::stop_token stop) {
  const hang_detection::WatchedThread watched;
  std::vector<Task> tasks = survey_all(stop);
  if (stop.stop_requested()) return;
  collect_rebuilds(stop);
  std::ranges::stable_sort(tasks, {}, [](const Task& task) {
    return std::tuple(!task.urgent, task.urgent ? SIZE_MAX - task.missing : 0, task.due);
  });
  const auto began = Clock::now();
  for (const Task& task : tasks) {
    const Seconds turn = task.urgent ? kScrubPeriod : kRepairPeriod;
    if (stop.stop_requested() || Clock::now() - began > turn) return;
    hang_detection::beat();
    carry_out(task, stop);
  }
}

// Nobody knows when the checkpoints of the first round were last read. Later ones are new.
std::vector<CheckpointCare::Task> CheckpointCare::survey_all(std::stop_token stop) {
  silent_before_ = std::exchange(silent_, {});
  const Watch unread{.due = after_rest({}, records_ ? kCheckpointScrubPeriod : Seconds{})};
  std::map<CheckpointId, Record> seen;
  std::vector<Task> tasks;
  const auto visit = [&](Entry entry) {
    hang_detection::beat();
    const auto manifest = decode<Manifest>(entry.value);
    Record& record = seen[manifest.id];
    if (records_ && records_->contains(manifest.id)) record = records_->at(manifest.id);
    record.key = entry.key;
    record.watches.resize(manifest.captures.size(), unread);
    survey(manifest, record, tasks, stop);
  };
  for (const JobId& job : started_jobs(parts_.ledger)) {
    if (stop.stop_requested()) return {};
    parts_.ledger.scan(job_keys::checkpoints(job), visit, kManifestsPerPage);
  }
  records_ = std::move(seen);
  return tasks;
}

void CheckpointCare::survey(const Manifest& manifest, Record& record, std::vector<Task>& tasks,
                            std::stop_token stop) {
  const auto live = live_.snapshot();
  const Placement placement(*live);
  const std::vector<ShardStates> states =
      parts_.captures.look_for_shards(manifest.id, manifest.captures, answering(*live), stop);
  if (adopt_strays(manifest, states, record, stop)) return;
  Bytes size = 0;
  for (const CapturePlacement& capture : manifest.captures) size += capture.size;
  const bool may_move = !is_being_superseded(parts_.ledger, manifest, *live);
  bool whole = true;
  for (Rank rank = 0; rank < states.size(); ++rank) {
    const CapturePlacement& capture = manifest.captures[rank];
    const Watch& watch = record.watches[rank];
    const std::size_t missing = count_missing(capture, states[rank]);
    whole &=
        health_of(states[rank]) == CaptureHealth::kWhole && !watch.suspect && !watch.failed_with;
    const bool misplaced = may_move && placement.should_move_shards(capture.holders);
    const bool worn = missing > 0 || watch.suspect || misplaced;
    // A repair that has failed must not wait behind an endless stream of moves.
    const bool tries_again = missing > 0 && is_readable(states[rank]) && watch.due <= Clock::now();
    const bool urgent =
        (worn || manifest.lost_capture == rank) && (watch.failed_with != missing || tries_again);
    if (urgent && worn && size >= kLeastCheckpointToHandOut &&
        watch.failed_rebuilds < schedule::kAttempts &&
        hand_out({0, manifest.id, rank, capture, misplaced}, states[rank], missing, *live)) {
      // A shard may be rebuilt on the node that lost it, and then there is nothing to commit.
      record.mended |= missing > 0;
      continue;
    }
    if (urgent || watch.due <= Clock::now()) {
      const bool lost = health_of(states[rank]) == CaptureHealth::kLost;
      tasks.push_back({manifest.id, rank, missing, lost, urgent, watch.due});
    }
  }
  if (whole && std::exchange(record.mended, false)) {
    spdlog::info("job {}: its checkpoint at step {} is protected again", manifest.id.job,
                 manifest.step);
  }
}

// A rebuilder or a repairer may have ended between making shards and getting them recorded. True if
// the manifest now names such shards.
bool CheckpointCare::adopt_strays(const Manifest& manifest, const std::vector<ShardStates>& states,
                                  Record& record, std::stop_token stop) {
  std::vector<Rank> unreadable;
  for (Rank rank = 0; rank < states.size(); ++rank) {
    if (health_of(states[rank]) >= CaptureHealth::kOutOfReach) unreadable.push_back(rank);
  }
  if (unreadable.empty() || Clock::now() < record.search_after) return false;
  const auto found = parts_.captures.search_for_shards(
      manifest.id, manifest.captures, unreadable, answering(*live_.snapshot()), std::move(stop));
  if (found.empty()) {
    record.search_after =
        after_rest({}, kIntervalScaling.stretch(kScrubPeriod, parts_.cluster_size()));
    return false;
  }
  const std::optional<Entry> entry = parts_.ledger.get(record.key);
  std::optional<Manifest> now = decode_entry<Manifest>(entry);
  if (!now || now->id != manifest.id || now->captures != manifest.captures) return false;
  for (const auto& [rank, placement] : found) {
    now->captures[rank] = placement;
    record.watches[rank] = {};
  }
  if (!parts_.ledger.commit_or_throw(rewriting(*entry, *now)).committed()) return false;
  spdlog::info("job {}: further shards of its checkpoint at step {} have been found",
               manifest.id.job, manifest.step);
  record.mended = true;
  return true;
}

// A holder that is silent in one round may only be busy. It is not asked again in that round.
std::size_t CheckpointCare::count_missing(const CapturePlacement& placement,
                                          const ShardStates& states) {
  std::size_t missing = 0;
  for (std::size_t shard = 0; shard < states.size(); ++shard) {
    const NodeId& holder = placement.holders[shard];
    if (states[shard] == ShardState::kSilent) silent_.insert(holder);
    const bool may_be_busy = silent_.contains(holder) && !silent_before_.contains(holder);
    missing += states[shard] != ShardState::kThere && !may_be_busy;
  }
  return missing;
}

// Whether one of its holders is to rebuild it.
bool CheckpointCare::hand_out(const store::WornCapture& worn, const ShardStates& states,
                              std::size_t missing, const LiveNodes::Snapshot& live) {
  if (!is_readable(states)) return rebuilds_.keep(worn);
  const auto self = parts_.self();
  std::vector<Peer> rebuilders;
  for (std::size_t shard = 0; shard < states.size(); ++shard) {
    const NodeId& holder = worn.placement.holders[shard];
    if (states[shard] != ShardState::kThere || (self && holder == self->profile.id)) continue;
    rebuilders.push_back(peer_of(live.at(holder).profile));
  }
  if (rebuilders.empty()) return false;
  rebuilds_.want(worn, missing, rebuilders);
  return true;
}

void CheckpointCare::collect_rebuilds(std::stop_token stop) {
  const std::vector<Peer> peers = answering(*live_.snapshot());
  std::map<CheckpointId, std::vector<Rebuilds::Outcome>> mended;
  for (const Rebuilds::Outcome& outcome : rebuilds_.ask(parts_.client, peers, stop)) {
    const auto record = records_->find(outcome.worn.checkpoint);
    if (record == records_->end()) continue;
    if (outcome.mended) {
      mended[record->first].push_back(outcome);
    } else {
      give_up(outcome, record->second);
    }
  }
  for (const auto& [checkpoint, outcomes] : mended) {
    hang_detection::beat();
    commit_rebuilds(checkpoint, outcomes, peers);
  }
}

void CheckpointCare::give_up(const Rebuilds::Outcome& outcome, Record& record) {
  if (std::ranges::none_of(record.watches, &Watch::failed_rebuilds)) {
    spdlog::info("job {}: a holder has not rebuilt capture {} of a checkpoint",
                 outcome.worn.checkpoint.job, outcome.worn.rank);
  }
  ++record.watches[outcome.worn.rank].failed_rebuilds;
  rebuilds_.settle(outcome.worn);
}

// If the manifest has changed meanwhile, the next round tries again.
void CheckpointCare::commit_rebuilds(const CheckpointId& checkpoint,
                                     const std::vector<Rebuilds::Outcome>& mended,
                                     const std::vector<Peer>& peers) {
  Record& record = records_->at(checkpoint);
  const std::optional<Entry> entry = parts_.ledger.get(record.key);
  std::optional<Manifest> manifest = decode_entry<Manifest>(entry);
  if (!manifest || manifest->id != checkpoint) return;
  std::vector<NodeId> holders;
  for (const auto& [worn, placement] : mended) {
    if (manifest->captures[worn.rank] != worn.placement) return;
    manifest->captures[worn.rank] = *placement;
    if (manifest->lost_capture == worn.rank) manifest->lost_capture.reset();
    std::ranges::copy(placement->holders, std::back_inserter(holders));
  }
  Transaction change = rewriting(*entry, *manifest);
  try {
    change.conditions.push_back(no_drain_begins(parts_.ledger, holders, {}));
  } catch (const DrainedMeanwhile&) {
    for (const Rebuilds::Outcome& outcome : mended) give_up(outcome, record);
    return;
  }
  if (!parts_.ledger.commit_or_throw(change).committed()) return;
  record.mended = true;
  const auto live = live_.snapshot();
  const Placement rule(*live);
  for (const auto& [worn, placement] : mended) {
    Watch& watch = record.watches[worn.rank] = {.due = after_rest({}, kCheckpointScrubPeriod)};
    // The better places may be full or out of reach, so it is not moved again at once.
    if (worn.misplaced && rule.should_move_shards(placement->holders)) watch.failed_with = 0;
    rebuilds_.settle(worn);
    if (placement->holders.size() == worn.placement.holders.size()) continue;
    hang_detection::beat();
    parts_.captures.remove_wider(among(peers, worn.placement.holders), checkpoint, worn.rank,
                                 *placement);
  }
}

void CheckpointCare::carry_out(const Task& task, std::stop_token stop) {
  Record& record = records_->at(task.checkpoint);
  std::optional<Entry> entry = parts_.ledger.get(record.key);
  std::optional<Manifest> manifest = decode_entry<Manifest>(entry);
  if (!manifest || manifest->id != task.checkpoint) return;
  Watch& watch = record.watches[task.rank];
  try {
    if (renew(task, *entry, std::move(*manifest), stop)) {
      watch = {.due = after_rest({}, kCheckpointScrubPeriod)};
      return;
    }
  } catch (const DrainedMeanwhile& error) {
    return spdlog::info("job {}: a checkpoint is repaired anew: {}", task.checkpoint.job,
                        error.what());
  } catch (const Error& error) {
    // Most often the checkpoint has just been superseded, and its shards removed.
    const auto now = parts_.ledger.get(record.key);
    if (!now || now->modified != entry->modified || stop.stop_requested()) return;
    if (std::ranges::none_of(record.watches,
                             [](auto& one) { return one.failed_with.has_value(); })) {
      spdlog::warn("job {}: cannot yet repair a checkpoint: {}", task.checkpoint.job, error.what());
    }
    failed_ = true;
  }
  watch = {.due = after_rest({}, kScrubPeriod), .failed_with = task.missing};
}

// Whether the capture is whole and well placed by then.
bool CheckpointCare::renew(const Task& task, Entry& entry, Manifest manifest,
                           std::stop_token stop) {
  const auto live = live_.snapshot();
  const std::vector<Peer> peers = answering(*live);
  CapturePlacement& capture = manifest.captures[task.rank];
  const auto well_placed = [&] { return !Placement(*live).should_move_shards(capture.holders); };
  if (task.missing > store::kParityShards) {
    if (task.lost) record_loss(entry, manifest, task.rank, true);
    throw Unavailable("{} shards of capture {} are missing", task.missing, task.rank);
  }
  const ShardStates states =
      parts_.captures.check_shards(manifest.id, task.rank, capture, peers, stop);
  if (health_of(states) == CaptureHealth::kLost) record_loss(entry, manifest, task.rank, true);
  if (is_readable(states)) record_loss(entry, manifest, task.rank, false);
  if (health_of(states) == CaptureHealth::kWhole && well_placed()) return true;
  if (!is_readable(states)) {
    throw Unavailable("only {} of the {} shards of capture {} are in reach",
                      std::ranges::count(states, ShardState::kThere), states.size(), task.rank);
  }
  Record& record = records_->at(task.checkpoint);
  if (task.missing == 0 && std::ranges::count(states, ShardState::kLacking) > 0 &&
      !record.watches[task.rank].suspect) {
    for (Watch& other : record.watches) other.suspect = true;
  }
  const std::vector<NodeId> before = capture.holders;
  capture = parts_.captures.mend(manifest.id, task.rank, capture, states, peers, stop);
  Transaction change = rewriting(entry, manifest);
  change.conditions.push_back(no_drain_begins(parts_.ledger, capture.holders, peers));
  if (!parts_.ledger.commit_or_throw(change).committed()) throw Unavailable("it has changed");
  record.mended = true;
  // Or they would take the room of the checkpoint's successor.
  if (capture.holders.size() < before.size()) {
    parts_.captures.remove_wider(among(peers, before), manifest.id, task.rank, capture);
  }
  return well_placed();
}

// One lost capture makes the whole checkpoint useless, so only the first is recorded.
void CheckpointCare::record_loss(Entry& entry, Manifest& manifest, Rank rank, bool lost) {
  const bool is_news = lost ? !manifest.lost_capture : manifest.lost_capture == rank;
  if (!is_news) return;
  manifest.lost_capture = lost ? std::optional(rank) : std::nullopt;
  const Outcome outcome = parts_.ledger.commit_or_throw(rewriting(entry, manifest));
  if (!outcome.committed()) throw Unavailable("it has changed");
  entry.modified = outcome.revision;
}

std::vector<Peer> CheckpointCare::answering(const LiveNodes::Snapshot& live) const {
  std::vector<Peer> peers = peers_of(live);
  std::erase_if(peers, [&](const Peer& peer) {
    return silent_.contains(peer.id) || live.at(peer.id).profile.standing == Standing::kUnreachable;
  });
  return peers;
}

}  // namespace harrow
