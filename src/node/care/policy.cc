#include "node/care/policy.h"

#include <algorithm>
#include <cmath>

#include "node/tunables.h"
#include "store/tunables.h"

namespace harrow {

bool all_trusted(const std::vector<NodeId>& holders, const LiveNodes::Snapshot& live,
                 Incarnation trusted) {
  return std::ranges::all_of(holders, [&](const NodeId& holder) {
    const auto node = live.find(holder);
    return node != live.end() && node->second.incarnation <= trusted;
  });
}

std::size_t count_live(const std::vector<NodeId>& holders, const LiveNodes::Snapshot& live) {
  return std::ranges::count_if(holders,
                               [&](const NodeId& holder) { return live.contains(holder); });
}

Incarnation newest_incarnation(const LiveNodes::Snapshot& live) {
  Incarnation newest;
  for (const auto& [id, node] : live) newest = std::max(newest, node.incarnation);
  return newest;
}

bool needs_repair(const BlobRecord& blob, const LiveNodes::Snapshot& live, Incarnation trusted) {
  return blob.holders.size() < kBlobCopies || !all_trusted(blob.holders, live, trusted);
}

bool collection_is_due(Seconds age, Seconds elapsed) {
  if (age < kFirstCollectionAge) return false;
  const Seconds last_due =
      age >= kLongestCollectionGap
          ? kLongestCollectionGap * std::floor(age / kLongestCollectionGap)
          : kFirstCollectionAge * std::exp2(std::floor(std::log2(age / kFirstCollectionAge)));
  return age - last_due <= elapsed;
}

Clock::time_point after_rest(Seconds spent, Seconds least) {
  const Seconds rest = std::max(least, spent / kCareTimeShare - spent);
  return Clock::now() + std::chrono::duration_cast<Clock::duration>(rest);
}

Seconds scrub_cost(Seconds took, Bytes checked) {
  return std::min(took, kRepairPeriod + store::disk_time(checked));
}

Bytes scrub_weight(const BlobRecord& blob) {
  return blob.size + kScrubWeightOfAFile;
}

Seconds scrub_rest(Seconds cost, Bytes weight, Bytes total) {
  const double share = static_cast<double>(weight) / std::max({weight, total, Bytes{1}});
  return std::min(cost / kCareTimeShare - cost, kLongestScrubRest * share);
}

bool is_garbage(const LocalBlob& copy, const BlobNeed& need, const NodeId& self) {
  if (need.all) return false;
  if (!need.result || need.result->digest != copy.blob.digest) return true;
  return std::ranges::count(need.result->holders, self) == 0 && copy.age > kSurplusCopyAge;
}

}  // namespace harrow
