// Carries out what coordinators need not wait for: letters, evictions, and the removal of old
// checkpoints. Many letters are under way at once, so a peer that does not answer holds up none.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "schedule/coordinator/shell/outbox.h"
#include "schedule/node_parts.h"

namespace harrow::schedule {

class Courier {
 public:
  // `on_failure` runs on this object's thread.
  Courier(const NodeParts& parts, std::function<void(const Letter&, LetterFailure)> on_failure);

  void post(std::vector<Letter> letters);
  void discard(std::vector<Discard> discards);

 private:
  void deliver(std::stop_token stop);
  std::optional<Letter> next_letter();
  void failed(const Letter& letter, const HttpResult& result);
  void add_chore(std::function<void()> chore);
  void do_chores(std::stop_token stop);

  const NodeParts& parts_;
  const std::function<void(const Letter&, LetterFailure)> on_failure_;
  std::mutex mutex_;
  std::condition_variable_any chore_added_;
  Outbox outbox_;
  std::deque<std::function<void()>> chores_;
  HttpBatch batch_;  // The deliverer's; others only wake it.
  std::jthread chore_thread_;
  std::jthread deliverer_;
};

}  // namespace harrow::schedule
