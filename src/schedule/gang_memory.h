// The part of a node's cap that is set aside for its gang. While no gang is using it, it may be
// lent, to plan a network too large for the rest. A gang that arrives recalls it, and waits.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <stop_token>

namespace harrow {

class GangMemory {
 public:
  // The sole right to the memory, until it is dropped.
  using Hold = std::unique_ptr<GangMemory, void (*)(GangMemory*)>;

  // For the gang. Null if stopped first.
  Hold take(std::stop_token stop);

  // Null if the memory is held or wanted. `recall` is stopped when a gang wants it back.
  Hold borrow(std::stop_source recall);

  // Whether a gang has the memory, or waits for it.
  bool has_gang();

 private:
  static void give_back(GangMemory* memory);

  std::mutex mutex_;
  std::condition_variable_any freed_;
  bool held_ = false;
  bool lent_ = false;  // Held, but not by a gang.
  bool wanted_ = false;
  std::stop_source recall_{std::nostopstate};
};

}  // namespace harrow
