#include "node/care/checkpoint_care.h"

#include <spdlog/spdlog.h>

#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"
#include "node/care/placement.h"
#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/peers.h"

namespace harrow {

using schedule::Manifest;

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

// A checkpoint is only noted at first sight, since many are superseded before the second.
void CheckpointCare::tend_all(std::stop_token stop) {
  const hang_detection::WatchedThread watched;
  std::map<CheckpointId, Inspection> seen;
  const auto visit = [&](Entry entry) {
    const auto manifest = decode<Manifest>(entry.value);
    const auto last = inspections_.find(manifest.id);
    seen[manifest.id] = last == inspections_.end()
                            ? Inspection{Incarnation{entry.modified}, Clock::now()}
                            : tend(entry, manifest, last->second, stop);
  };
  for (const JobId& job : started_jobs(parts_.ledger)) {
    if (stop.stop_requested()) return;
    parts_.ledger.scan(job_keys::checkpoints(job), visit, kManifestsPerPage);
  }
  inspections_ = std::move(seen);
}

CheckpointCare::Inspection CheckpointCare::tend(const Entry& entry, Manifest manifest,
                                                Inspection last, std::stop_token stop) {
  const auto live = live_.snapshot();
  const bool read_through = Clock::now() - last.at > kCheckpointScrubPeriod;
  const Placement placement(*live);
  const auto began = Clock::now();
  bool stuck = false;  // Some shards could not be moved to where they should be.
  Revision version = entry.modified;
  for (Rank rank = 0; rank < manifest.captures.size(); ++rank) {
    const std::vector<NodeId>& holders = manifest.captures[rank].holders;
    const bool move = !stuck && began >= last.next_move && placement.should_move_shards(holders);
    if (!move && !read_through && all_trusted(holders, *live, last.trusted)) continue;
    try {
      const bool renewed = renew(manifest, rank, *live, stop);
      stuck |= move && placement.should_move_shards(holders);
      if (!renewed) continue;
    } catch (const Error& error) {
      // Most often the checkpoint has just been superseded, and its shards removed.
      const auto now = parts_.ledger.get(entry.key);
      if (!now || now->modified != version || stop.stop_requested()) return last;
      spdlog::warn("job {}: cannot yet repair a checkpoint: {}", manifest.id.job, error.what());
      failed_ = true;
      return last;
    }
    const Outcome outcome = parts_.ledger.commit(
        {.conditions = {modified_at(entry.key, version)}, .puts = {{entry.key, encode(manifest)}}});
    if (!outcome.committed()) return last;
    version = outcome.revision;
  }
  if (version != entry.modified) {
    spdlog::info("job {}: its checkpoint at step {} is protected again", manifest.id.job,
                 manifest.step);
  }
  return {newest_incarnation(*live), read_through ? Clock::now() : last.at,
          stuck ? after_rest(Clock::now() - began, kScrubPeriod) : last.next_move};
}

// False if the capture is whole and well placed, or beyond repair.
bool CheckpointCare::renew(Manifest& manifest, Rank rank, const LiveNodes::Snapshot& nodes,
                           std::stop_token stop) {
  const std::vector<Peer> live = peers_of(nodes);
  CapturePlacement& placement = manifest.captures[rank];
  const CaptureHealth health = parts_.captures.examine(manifest.id, rank, placement, live, stop);
  if (health == CaptureHealth::kLost || health == CaptureHealth::kOutOfReach) return false;
  if (health == CaptureHealth::kWhole && !Placement(nodes).should_move_shards(placement.holders)) {
    return false;
  }
  placement = parts_.captures.protect_again(manifest.id, rank, placement, live, stop);
  return true;
}

}  // namespace harrow
