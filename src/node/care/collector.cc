#include "node/care/collector.h"

#include <algorithm>

#include "node/care/policy.h"
#include "node/tunables.h"
#include "schedule/scheduler.h"

namespace harrow {

Collector::Collector(const NodeParts& parts, NodeId self) : parts_(parts), self_(std::move(self)) {}

void Collector::collect() {
  const auto began = Clock::now();
  const Seconds elapsed = last_round_ ? began - *last_round_ : kLongestCollectionGap;
  const Seconds gap = std::max(kFirstCollectionAge, parts_.cluster_size() * kCollectionGapPerNode);
  if (began - last_try_ < gap) return;
  last_try_ = began;

  for (const JobId& job : parts_.blobs.jobs()) collect_blobs(job, elapsed);
  for (const LocalCheckpoint& checkpoint : parts_.captures.list()) {
    if (checkpoint.age >= kCheckpointCollectionAge && collection_is_due(checkpoint.age, elapsed) &&
        !checkpoint_is_needed(parts_.ledger, checkpoint.id)) {
      parts_.captures.remove(checkpoint.id);
    }
  }
  last_round_ = began;
}

void Collector::collect_blobs(const JobId& job, Seconds elapsed) {
  const std::vector<LocalBlob> copies = parts_.blobs.list(job);
  // By the youngest, since a job that still adds files would otherwise be asked about all the time.
  const auto youngest = std::ranges::min_element(copies, {}, &LocalBlob::age);
  // A folder without copies has no age; the node's own clock spaces the questions then.
  const Seconds age = copies.empty() ? Clock::now().time_since_epoch() : youngest->age;
  if (!collection_is_due(age, elapsed)) return;

  const BlobNeed need = read_blob_need(parts_.ledger, job);
  if (!need.all && !need.result) return parts_.blobs.remove_job(job);
  for (const LocalBlob& copy : copies) {
    if (!is_garbage(copy, need, self_)) continue;
    // A repair may have made this node a holder of the result since the ledger was read.
    const bool is_result = copy.blob.digest == need.result->digest;
    is_result ? parts_.blobs.remove_if_older(copy.blob, kSurplusCopyAge)
              : parts_.blobs.remove(copy.blob);
  }
}

}  // namespace harrow
