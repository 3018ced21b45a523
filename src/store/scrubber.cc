#include "store/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/hang_detection/watched_thread.h"
#include "store/tunables.h"

namespace harrow::store {

bool Scrubber::distrusts(FileTime written) const {
  const std::lock_guard lock(mutex_);
  return written < distrusted_before_;
}

void Scrubber::read_soon(const Blob& blob) {
  const std::lock_guard lock(mutex_);
  const auto failure = failed_.find(blob);
  const bool rests =
      failure != failed_.end() && Clock::now() - failure->second < scrub_interval(blob.size);
  if (rests || waiting_.size() >= kMostWaitingScrubs) return;
  if (waiting_.empty()) thread_ = std::jthread([this](std::stop_token stop) { work(stop); });
  waiting_.insert(blob);
}

bool Scrubber::failed_last_read(const Blob& blob) const {
  const std::lock_guard lock(mutex_);
  return failed_.contains(blob);
}

void Scrubber::forget(const Blob& blob) {
  const std::lock_guard lock(mutex_);
  failed_.erase(blob);
}

void Scrubber::work(std::stop_token stop) {
  const hang_detection::WatchedThread watched;
  std::unique_lock lock(mutex_);
  while (!waiting_.empty() && !stop.stop_requested()) {
    const Blob blob = *waiting_.begin();
    lock.unlock();
    const bool good = read(blob);
    hang_detection::beat();
    lock.lock();
    waiting_.erase(blob);
    if (good) {
      failed_.erase(blob);
    } else if (failed_.insert_or_assign(blob, Clock::now()).second) {
      distrusted_before_ = FileTime::clock::now();
    }
  }
}

bool Scrubber::read(const Blob& blob) const try {
  return is_good_(blob);
} catch (const std::exception& error) {
  spdlog::warn("job {}: a copy cannot be read: {}", blob.job, error.what());
  return false;
}

}  // namespace harrow::store
