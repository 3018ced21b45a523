#include "node/care/repair/mover.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hang_detection/watched_thread.h"
#include "base/random.h"
#include "base/rest.h"
#include "ledger/entries.h"
#include "ledger/nodes/keys.h"
#include "node/tunables.h"
#include "store/tunables.h"

namespace harrow::repair {

Mover::Mover(const NodeParts& parts, Condition in_office)
    : parts_(parts),
      in_office_(std::move(in_office)),
      calls_(parts.client),
      absences_(parts.client),
      copying_([this](const std::stop_token& stop) { keep_copying(stop); }),
      recording_([this](const std::stop_token& stop) { keep_recording(stop); }) {}

Mover::Intake Mover::take(Listing listing, Health health) {
  const std::lock_guard lock(mutex_);
  backlog_.set_health(std::move(health));
  Intake intake;
  for (const FileState& file : listing.files) {
    intake.needs.push_back(backlog_.planner().need_of(file));
  }
  intake.had_room = backlog_.take(std::move(listing));
  start_moves();
  if (!unsent_.empty()) calls_.wake();
  return intake;
}

void Mover::keep_copying(const std::stop_token& stop) {
  const hang_detection::WatchedThread watched;
  const std::stop_callback wake(stop, [&] { calls_.wake(); });
  while (!stop.stop_requested()) {
    hang_detection::beat();
    try {
      {
        const std::lock_guard lock(mutex_);
        start_moves();
        for (; !unsent_.empty(); unsent_.pop_back()) send(unsent_.back());
      }
      collect_copies();
    } catch (const std::exception& error) {
      spdlog::error("repair failed: {}", error.what());
      rest(kRepairPeriod, stop);
    }
  }
}

// Under the lock.
void Mover::start_moves() {
  std::vector<Batch> batches = backlog_.start_moves(Clock::now(), random_word());
  std::ranges::move(batches, std::back_inserter(unsent_));
}

void Mover::send(Batch batch) {
  const Peer& target = batch.front().to;
  TakeCopies order{target.id};
  Bytes bytes = 0;
  for (const Move& move : batch) {
    order.copies.push_back(
        {stored_blob(move.entry.job, move.entry.blob).blob, move.sources, move.beyond_budget});
    bytes += move.entry.blob.size;
  }
  const Seconds timeout = 2 * (store::kGiveUpAfter + store::disk_time(bytes)) +
                          Seconds(static_cast<double>(bytes) / store::kTrickleRate);
  calls_.start(++next_tag_, make_call(target.address, order, timeout));
  sent_.emplace(next_tag_, std::move(batch));
}

// Waits a moment for a batch to end.
void Mover::collect_copies() {
  for (auto call = calls_.next(kRetryStep); call; call = calls_.next(Seconds{})) {
    settle(call->tag, call->result);
  }
  std::vector<HttpBatch::Tag> unanswered;
  for (const auto& [tag, batch] : sent_) {
    if (absences_.of(batch.front().to, calls_.silence(tag)) >= store::kOutOfReachAfter) {
      unanswered.push_back(tag);
    }
  }
  for (const HttpBatch::Tag tag : unanswered) {
    calls_.cancel(tag);
    settle(tag, {.failure = std::make_exception_ptr(Unavailable("it is absent"))});
  }
}

void Mover::settle(HttpBatch::Tag tag, const HttpResult& result) {
  Batch batch = std::move(sent_.extract(tag).mapped());
  TakeCopies::Reply errors;
  try {
    errors = read_reply<TakeCopies>(result);
  } catch (const Error& error) {
    errors.assign(batch.size(), fmt::format("it took no copy: {}", error.what()));
  }
  const std::lock_guard lock(mutex_);
  backlog_.end_batch(batch.front().to.id);
  for (std::size_t i = 0; i < batch.size(); ++i) {
    Move& move = batch[i];
    if (i >= errors.size()) {
      backlog_.not_begun(move);
    } else if (errors[i].empty()) {
      unrecorded_.push_back(std::move(move));
      copied_.notify_one();
    } else if (backlog_.failed(move, Clock::now()) == kFailuresToLowerDemands) {
      spdlog::warn("job {}: cannot yet repair {}: node {}: {}", move.entry.job, move.entry.key,
                   move.to.id, errors[i]);
    }
  }
}

void Mover::keep_recording(const std::stop_token& stop) {
  const hang_detection::WatchedThread watched;
  while (!stop.stop_requested()) {
    std::vector<Move> copied;
    {
      const hang_detection::Waiting waiting;
      std::unique_lock lock(mutex_);
      copied_.wait(lock, stop, [&] { return !unrecorded_.empty(); });
      copied.swap(unrecorded_);
    }
    try {
      while (!copied.empty()) commit(copied);
    } catch (const std::exception& error) {
      spdlog::debug("new copies are not recorded: {}", error.what());
      drop(copied, [](const Move&) { return true; });
    }
  }
}

// Takes all moves out of `copied`, or those that stand in the others' way. A drain knows nothing of
// a new holder until it is recorded, so none may have begun since the marks were read.
void Mover::commit(std::vector<Move>& copied) {
  hang_detection::beat();
  Ledger& ledger = parts_.ledger;
  const Condition no_drain_begins = unchanged(kDrainsKey, ledger.get(kDrainsKey));
  std::set<NodeId> targets;
  for (const Move& move : copied) targets.insert(move.to.id);
  for (const NodeProfile& node : find_known_nodes(ledger, targets)) {
    if (!node.draining) continue;
    spdlog::info(
        "node {} was drained while the repair was under way, so what it took is repaired anew",
        node.id);
    drop(copied, [&](const Move& move) { return move.to.id == node.id; });
  }

  const std::size_t count = std::min(copied.size(), kMovesPerCommit);
  if (count == 0) return;
  Transaction change{.conditions = {in_office_, no_drain_begins}};
  for (const Move& move : std::span(copied).last(count)) {
    add_new_holders(change, move.entry, move.holders);
  }
  if (const Outcome outcome = ledger.commit_or_throw(change); outcome.committed()) {
    const std::lock_guard lock(mutex_);
    for (const Move& move : std::span(copied).last(count)) {
      backlog_.recorded(move, outcome.revision);
      spdlog::info("job {}: {} is now held by {}", move.entry.job, move.entry.key,
                   fmt::join(move.holders, ", "));
    }
    copied.resize(copied.size() - count);
    progress_ = true;
    return;
  }

  std::vector<std::string> keys;
  for (const Put& put : change.puts) keys.push_back(put.key);
  const Reads entries = ledger.get_all(keys);
  std::set<std::string> changed;
  for (std::size_t i = 0; i < count; ++i) {
    const BlobEntry& planned = std::span(copied).last(count)[i].entry;
    if (revision_of(entries[i]) != planned.modified) changed.insert(planned.key);
  }
  if (changed.empty()) throw Unavailable("a drain has begun, or another node repairs by now");
  drop(copied, [&](const Move& move) { return changed.contains(move.entry.key); });
}

void Mover::drop(std::vector<Move>& moves, const std::function<bool(const Move&)>& is_dropped) {
  const std::lock_guard lock(mutex_);
  std::erase_if(moves, [&](const Move& move) {
    if (!is_dropped(move)) return false;
    backlog_.dropped(move);
    return true;
  });
}

}  // namespace harrow::repair
