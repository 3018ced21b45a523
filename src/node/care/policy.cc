#include "node/care/policy.h"

#include <algorithm>
#include <cmath>

#include "node/tunables.h"

namespace harrow {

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

bool is_garbage(const LocalBlob& copy, const BlobNeed& need, const NodeId& self) {
  if (need.all) return false;
  if (!need.result || need.result->digest != copy.blob.digest) return true;
  return std::ranges::count(need.result->holders, self) == 0 && copy.age > kSurplusCopyAge;
}

}  // namespace harrow
