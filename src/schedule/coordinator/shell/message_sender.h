// Carries out what coordinators need not wait for: messages, evictions, and the removal of old
// checkpoints. Many messages are under way at once, so a peer that does not answer holds up none.
#pragma once

#include <mutex>
#include <thread>

#include "schedule/coordinator/shell/outbox.h"
#include "schedule/node_parts.h"
#include "wire/server/thread_lane.h"

namespace harrow::schedule {

class MessageSender {
 public:
  // `on_failure` runs on this object's thread.
  MessageSender(const NodeParts& parts,
                std::function<void(const Message&, SendFailure)> on_failure);

  void send(std::vector<Message> messages);
  void discard(std::vector<Discard> discards);

 private:
  void deliver(std::stop_token stop);
  std::optional<Message> next_message();
  void failed(const Message& message, const HttpResult& result);
  void add_chore(std::function<void()> chore);

  const NodeParts& parts_;
  const std::function<void(const Message&, SendFailure)> on_failure_;
  std::mutex mutex_;
  Outbox outbox_;
  HttpBatch batch_;  // The deliverer's; others only wake it.
  wire::ThreadLane chores_{"discards", 1};
  std::jthread deliverer_;
};

}  // namespace harrow::schedule
