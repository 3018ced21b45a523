#include "store/disk_queue.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/error.h"
#include "base/host_memory.h"
#include "base/rest.h"

namespace harrow::store {
namespace {

std::uint32_t milliseconds() {
  return static_cast<std::uint32_t>(Clock::now().time_since_epoch() / std::chrono::milliseconds(1));
}

}  // namespace

DiskQueue& DiskQueue::of(std::string_view name, const Path& folder) {
  static std::mutex mutex;
  static std::map<std::string, DiskQueue*> known;
  static std::map<std::string, DiskQueue> unshared;
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0) status.st_dev = 0;
  const std::string key = fmt::format("{}-{:x}", name, status.st_dev);
  const std::lock_guard lock(mutex);
  DiskQueue*& queue = known[key];
  if (!queue) queue = static_cast<DiskQueue*>(map_host_memory(key, sizeof(DiskQueue)));
  if (!queue) queue = &unshared[key];
  return *queue;
}

Bytes DiskQueue::window(const DiskPace& pace) const {
  return std::clamp(window_.load(), pace.least_window, pace.most_window);
}

DiskQueue::Turn::Turn(DiskQueue& queue, const DiskPace& pace, Bytes size,
                      const std::stop_token& stop)
    : queue_(queue),
      pace_(pace),
      kibibytes_(divide_up(std::min(size, pace.most_window), KiB)),
      ticket_(queue.next_ticket_++) {
  const Clock::time_point came = Clock::now();
  while (true) {
    renew();
    const Bytes window = queue.window(pace);
    under_way_ = bytes_ahead() + std::min<Bytes>(kibibytes_ * KiB, window / 2);
    began_ = Clock::now();
    if (under_way_ <= window) return;
    has_waited_ = true;
    // It looks several times in the wait that it expects, but a disk may be far faster than that.
    const Seconds expected = pace.target * (static_cast<double>(under_way_) / window - 1);
    const Seconds pause = std::min({expected, Seconds(began_ - came), pace.lapse}) / 16;
    if (!rest(pause + pace.target / 1000, stop)) {
      queue.places_[ticket_ % kPlaces] = Place{};
      throw Unavailable("it was stopped while it waited for the disk");
    }
  }
}

DiskQueue::Turn::~Turn() {
  queue_.places_[ticket_ % kPlaces] = Place{};
}

void DiskQueue::Turn::renew() {
  queue_.places_[ticket_ % kPlaces] = Place{milliseconds(), kibibytes_};
}

// By Little's law, the disk's rate is what was under way over the time that this took.
void DiskQueue::Turn::finish(Seconds excused) {
  const auto window = static_cast<double>(queue_.window(pace_));
  const Seconds took = std::max<Seconds>(Clock::now() - began_, Clock::duration{1});
  const double fitting = std::min(under_way_ * (pace_.target / took), 2 * window);
  // The disk was given too little to tell, or was not what took the time.
  if (fitting < window && took - excused < pace_.target) return;
  queue_.window_ = static_cast<Bytes>(window + (fitting - window) / 4);
}

Bytes DiskQueue::Turn::bytes_ahead() const {
  const Bytes most_of_one = queue_.window(pace_) / 2;
  const std::uint32_t now = milliseconds();
  Bytes ahead = 0;
  for (std::uint32_t back = 1; back < kPlaces / 2; ++back) {
    const Place place = queue_.places_[(ticket_ - back) % kPlaces].load(std::memory_order_relaxed);
    if (place.kibibytes == 0) continue;
    const std::chrono::milliseconds age(static_cast<std::int32_t>(now - place.renewed_at));
    if (abs(age) < pace_.lapse) ahead += std::min<Bytes>(place.kibibytes * KiB, most_of_one);
  }
  return ahead;
}

}  // namespace harrow::store
