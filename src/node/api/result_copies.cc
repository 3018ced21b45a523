#include "node/api/result_copies.h"

#include <algorithm>

#include "base/error.h"
#include "node/tunables.h"

namespace harrow {

Path ResultCopies::fetch(const std::string& user, const Blob& result,
                         const std::vector<Peer>& holders, std::stop_token stop) {
  if (is_here(result)) return blobs_.fetch(result, holders, {}, stop);
  {
    const std::lock_guard lock(mutex_);
    require_room(by_user_[user], result.size);
  }
  Path path = blobs_.fetch(result, holders, {}, stop);
  const std::lock_guard lock(mutex_);
  by_user_[user].push_back({result, Clock::now()});
  return path;
}

bool ResultCopies::is_here(const Blob& blob) const {
  return std::ranges::count(blobs_.list(blob.job), blob, &LocalBlob::blob) > 0;
}

void ResultCopies::require_room(std::deque<Copy>& copies, Bytes size) const {
  // One that is still here by then has become a holder's, or stands in for one.
  const auto oldest = Clock::now() - (kSurplusCopyAge + kLongestCollectionGap);
  while (!copies.empty() && copies.front().fetched_at < oldest) copies.pop_front();
  const auto has_room = [&] {
    Bytes held = size;
    for (const Copy& copy : copies) held += copy.blob.size;
    return copies.empty() || !disk_.available_if_below(held + size);
  };
  if (has_room()) return;
  std::erase_if(copies, [&](const Copy& copy) { return !is_here(copy.blob); });
  if (has_room()) return;
  throw Unavailable(
      "this node has no room for a copy of another of your results; try another node, or again in "
      "{:.0f} minutes",
      kSurplusCopyAge.count() / 60);
}

}  // namespace harrow
