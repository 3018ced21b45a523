// Keeps a few idle objects that are costly to make, such as sets of open connections. libcurl
// cannot share a connection between threads, so each caller takes a whole set and gives it back.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace harrow::wire {

// For any number of threads.
template <typename T>
class IdlePool {
 public:
  explicit IdlePool(std::size_t most_kept) : most_kept_(most_kept) {}

  // The one that was given back last, or else a new one made of `arguments`.
  template <typename... Arguments>
  std::unique_ptr<T> take(const Arguments&... arguments) {
    std::unique_lock lock(mutex_);
    if (idle_.empty()) {
      lock.unlock();
      return std::make_unique<T>(arguments...);
    }
    std::unique_ptr<T> taken = std::move(idle_.back());
    idle_.pop_back();
    return taken;
  }

  void give_back(std::unique_ptr<T> object) {
    const std::lock_guard lock(mutex_);
    if (idle_.size() < most_kept_) idle_.push_back(std::move(object));
  }

 private:
  const std::size_t most_kept_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<T>> idle_;
};

}  // namespace harrow::wire
