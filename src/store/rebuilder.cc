#include "store/rebuilder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/tunables.h"

namespace harrow::store {

RebuildCaptures::Reply Rebuilder::answer(const RebuildCaptures& request) {
  const std::lock_guard lock(mutex_);
  request_ = request;
  asked_at_ = Clock::now();
  std::erase_if(finished_, [&](const auto& one) {
    return std::ranges::count(request.captures, one.first, &WornCapture::ticket) == 0;
  });
  if (!working_ && next()) {
    thread_ = std::jthread([this](std::stop_token stop) { work(stop); });
    working_ = true;
  }
  return finished_;
}

void Rebuilder::work(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  while (const std::optional<WornCapture> worn = next()) {
    if (stop.stop_requested()) break;
    const std::vector<Peer> live = request_.live;
    lock.unlock();
    std::optional<CapturePlacement> placement = rebuild(*worn, live, stop);
    lock.lock();
    finished_[worn->ticket] = std::move(placement);
  }
  request_ = {};
  working_ = false;
}

std::optional<WornCapture> Rebuilder::next() const {
  if (Clock::now() - asked_at_ > kRebuildRequestLife) return std::nullopt;
  for (const WornCapture& worn : request_.captures) {
    if (!finished_.contains(worn.ticket)) return worn;
  }
  return std::nullopt;
}

std::optional<CapturePlacement> Rebuilder::rebuild(const WornCapture& worn,
                                                   const std::vector<Peer>& live,
                                                   std::stop_token stop) try {
  const auto& [ticket, checkpoint, rank, placement, misplaced] = worn;
  const ShardStates states = store_.check_shards(checkpoint, rank, placement, live, stop);
  if (health_of(states) == CaptureHealth::kWhole && !misplaced) return placement;
  if (!is_readable(states)) return std::nullopt;
  return store_.mend(checkpoint, rank, placement, states, live, stop);
} catch (const std::exception& error) {
  // Most often the checkpoint has just been superseded. If not, the repairer will try, and say so.
  spdlog::debug("job {}: cannot rebuild a capture: {}", worn.checkpoint.job, error.what());
  return std::nullopt;
}

}  // namespace harrow::store
