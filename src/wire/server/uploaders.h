// The users who are sending this server an upload. Each may send one at a time, so that a user with
// many stalled connections holds no more of its memory and disk than a user with one.
#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>

namespace harrow::wire {

// For any number of threads. It must outlive its places.
class Uploaders {
 public:
  // Held while the user's body arrives.
  using Place = std::shared_ptr<const std::string>;

  // Null if the user has a place already.
  Place enter(const std::string& user) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = users_.insert(user);
    if (!is_new) return nullptr;
    return Place(&*entry, [this, entry](const std::string*) {
      const std::lock_guard lock(mutex_);
      users_.erase(entry);
    });
  }

 private:
  std::mutex mutex_;
  std::set<std::string> users_;
};

}  // namespace harrow::wire
