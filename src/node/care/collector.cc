#include "node/care/collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/roster.h"
#include "ledger/tunables.h"
#include "node/archive/writer.h"
#include "node/care/older_garbage.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/scheduler.h"

namespace harrow {

Collector::Collector(const NodeParts& parts, NodeId self, std::stop_token stop)
    : parts_(parts), self_(std::move(self)), stop_(std::move(stop)) {}

void Collector::collect() {
  const auto began = Clock::now();
  const Seconds gap = std::max(kFirstCollectionAge, parts_.cluster_size() * kCollectionGapPerNode);
  if (began - last_try_ < gap) return;
  last_try_ = began;
  silent_.clear();

  collect_blobs();
  collect_checkpoints();
  last_round_ = began;
}

// The last round read the file's age no sooner than it began, and this one no later than now.
bool Collector::is_due(Seconds age) const {
  return collection_is_due(age, last_round_ ? Clock::now() - *last_round_ : kLongestCollectionGap);
}

void Collector::collect_blobs() {
  Copies due;
  for (const JobId& job : parts_.blobs.jobs()) {
    std::vector<LocalBlob> copies;
    try {
      copies = parts_.blobs.list(job);
    } catch (const Unavailable& error) {
      spdlog::debug("job {}: its files are not collected: {}", job, error.what());
      continue;
    }
    // A job is as old as its youngest file. Otherwise a job that still adds files would be asked
    // about in every round.
    const auto youngest = std::ranges::min_element(copies, {}, &LocalBlob::age);
    // A folder without copies has no age; the node's own clock spaces the questions then.
    const Seconds age = copies.empty() ? Clock::now().time_since_epoch() : youngest->age;
    if (is_due(age)) due[job] = std::move(copies);
    if (due.size() == kJobsPerCollectionRead) ask_about(std::exchange(due, {}));
  }
  if (!due.empty()) ask_about(due);
}

void Collector::collect_checkpoints() {
  const Seconds least_age =
      kIntervalScaling.stretch(kCheckpointCollectionAge, parts_.cluster_size());
  for (const LocalCheckpoint& checkpoint : parts_.captures.list()) {
    const JobId& job = checkpoint.id.job;
    if (checkpoint.age >= least_age && is_due(checkpoint.age) &&
        !checkpoint_is_needed(parts_.ledger, checkpoint.id) &&
        is_accounted_for(job, read_blob_needs(parts_.ledger, {job}).front())) {
      require_durable(parts_.ledger);
      parts_.captures.remove(checkpoint.id);
    }
  }
}

// Keeping files is always safe, so a glance will do for that.
bool Collector::all_seem_to_go_on(const Copies& due) {
  std::vector<std::string> keys;
  for (const auto& [job, copies] : due) {
    if (!unfinished_.contains(job)) return false;
    keys.push_back(job_keys::plan_hash(job));
  }
  return std::ranges::all_of(parts_.ledger.glance(keys), &std::optional<Entry>::has_value);
}

// A new plan may make a sum with the very same bytes, whose copy is then young.
void Collector::remove_dropped_sums(const Copies& due) {
  std::vector<std::string> keys;
  for (const auto& [job, copies] : due) keys.push_back(job_keys::dropped_sums(job));
  const Reads lists = parts_.ledger.glance(keys);
  auto list = lists.begin();
  for (const auto& [job, copies] : due) {
    if (!*list++) continue;
    std::set<Digest> files;
    for (const LocalBlob& copy : copies) files.insert(copy.blob.digest);
    const auto began = Clock::now();
    const std::set<Digest> dropped = dropped_sum_files(parts_.ledger, job, files);
    if (!dropped.empty()) require_durable(parts_.ledger);
    for (const LocalBlob& copy : copies) {
      if (dropped.contains(copy.blob.digest))
        parts_.blobs.remove_if_older(copy.blob, kFirstCollectionAge + (Clock::now() - began));
    }
  }
}

void Collector::ask_about(const Copies& due) {
  remove_dropped_sums(due);
  if (all_seem_to_go_on(due)) return;
  std::vector<JobId> jobs;
  for (const auto& [job, copies] : due) jobs.push_back(job);
  const std::vector<BlobNeed> needs = read_blob_needs(parts_.ledger, jobs);
  require_durable(parts_.ledger);
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    const std::vector<LocalBlob>& copies = due.at(jobs[i]);
    unfinished_.erase(jobs[i]);
    if (needs[i].is_unfinished) unfinished_.insert(jobs[i]);
    if (is_accounted_for(jobs[i], needs[i]) && !disk_knows_better(jobs[i], needs[i])) {
      remove_unneeded(jobs[i], copies, needs[i]);
    }
  }
}

bool Collector::is_accounted_for(const JobId& job, const BlobNeed& need) {
  if (!need.is_unknown()) return true;
  const Path& store = parts_.disk.folder();
  if (is_older_garbage(parts_.ledger, parts_.blobs, store, job)) return true;
  if (reported_.insert(job).second) {
    spdlog::warn(
        "job {0}: the ledger does not know it, so its files stay in {1}/*/{0}* until it does, or "
        "you remove them",
        job, store.string());
  }
  return false;
}

// Only a ledger that has gone back can call a job abandoned that was accepted. And a recovery can
// make a finished job unfinished, which may then be cancelled before the archive brings back its
// first end. Its files then stay until it is deleted.
bool Collector::disk_knows_better(const JobId& job, const BlobNeed& need) {
  if (need.all || need.result || need.result_was_deleted) return false;
  const bool had_result = parts_.blobs.was_sent_result(job);
  if (need.was_abandoned) return had_result || parts_.blobs.was_told_of_acceptance(job);
  return had_result &&
         decode_entry<Roster>(parts_.ledger.get(kRosterKey)).value_or(Roster{}).era > 0;
}

void Collector::remove_unneeded(const JobId& job, const std::vector<LocalBlob>& copies,
                                const BlobNeed& need) {
  if (!need.all && !need.result) {
    const bool lacks_room =
        need.result_was_deleted && need.is_due && !archive::keep_deletion(parts_, job);
    parts_.blobs.remove_job(job);
    remove_older_notes(parts_.disk.folder(), job);
    if (lacks_room) archive::keep_deletion(parts_, job);
    return;
  }
  if (need.result) {
    const Blob result = stored_blob(job, *need.result).blob;
    if (!need.all) parts_.blobs.remove_damaged_except(result);
    if (parts_.blobs.has_damaged(result) && holders_confirm(job, *need.result)) {
      parts_.blobs.remove_damaged(result);
    }
  }
  for (const LocalBlob& copy : copies) {
    if (!is_garbage(copy, need, self_)) continue;
    // A repair may have made this node a holder of the result since the ledger was read.
    if (copy.blob.digest == need.result->digest) {
      if (holders_confirm(job, *need.result))
        parts_.blobs.remove_if_older(copy.blob, kSurplusCopyAge);
    } else {
      parts_.blobs.remove(copy.blob);
    }
  }
}

bool Collector::holders_confirm(const JobId& job, const BlobRecord& result) {
  std::set<NodeId> holders(result.holders.begin(), result.holders.end());
  std::erase_if(holders, [&](const NodeId& holder) { return silent_.contains(holder); });
  const std::vector<Peer> live = peers_of(find_live_nodes(parts_.ledger, holders));
  if (live.size() < kBlobCopies) return false;
  const HoldersWord word = parts_.blobs.ask_holders(stored_blob(job, result), live, stop_);
  for (const Peer& holder : word.confirmed) holders.erase(holder.id);
  for (const NodeId& holder : word.lacking) holders.erase(holder);
  silent_.merge(holders);
  return word.confirmed.size() >= kBlobCopies && !parts_.blobs.is_alone_off_voters(word.confirmed);
}

}  // namespace harrow
