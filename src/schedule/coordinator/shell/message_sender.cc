#include "schedule/coordinator/shell/message_sender.h"

#include <spdlog/spdlog.h>

#include "base/start_thread.h"
#include "schedule/eviction.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// The threads start at first use: most nodes of a large cluster never coordinate.
MessageSender::MessageSender(const NodeParts& parts,
                             std::function<void(const Message&, SendFailure)> on_failure)
    : parts_(parts), on_failure_(std::move(on_failure)), batch_(parts.client) {}

void MessageSender::send(std::vector<Message> messages) {
  if (messages.empty()) return;
  std::lock_guard lock(mutex_);
  for (Message& message : messages) outbox_.add(std::move(message));
  batch_.wake();
  if (!deliverer_.joinable()) deliverer_ = start_thread([this](auto stop) { deliver(stop); });
}

void MessageSender::discard(std::vector<Discard> discards) {
  for (Discard& discard : discards) {
    add_chore([this, discard = std::move(discard)] {
      const auto holders = peers_of(find_live_nodes(parts_.ledger, discard.holders));
      parts_.captures.remove_from(holders, discard.checkpoint);
    });
  }
}

void MessageSender::deliver(std::stop_token stop) {
  const std::stop_callback wake_to_stop(stop, [&] { batch_.wake(); });
  std::map<HttpBatch::Tag, Message> under_way;
  HttpBatch::Tag next_tag = 0;
  while (!stop.stop_requested()) {
    try {
      const Seconds timeout = kTimeoutScaling.stretch(kCallTimeout, parts_.cluster_size());
      while (std::optional<Message> message = next_message()) {
        const Address address = Address::parse(message->to.address);
        batch_.start(next_tag, make_call(address, message->join_request, timeout));
        under_way[next_tag++] = std::move(*message);
      }
      const auto finished = batch_.next(std::chrono::minutes(1));
      if (!finished) continue;
      const auto message = under_way.extract(finished->tag);
      if (!finished->result.ok()) failed(message.mapped(), finished->result);
    } catch (const Error& error) {
      spdlog::debug("sending messages: {}", error.what());
    }
  }
}

// A message is taken only when it can be sent at once. Until then it stays in the outbox, where a
// more urgent one can overtake it, or a newer one replace it.
std::optional<Message> MessageSender::next_message() {
  std::lock_guard lock(mutex_);
  if (outbox_.empty() || !batch_.has_room()) return std::nullopt;
  return outbox_.take();
}

void MessageSender::failed(const Message& message, const HttpResult& result) {
  try {
    result.check();
  } catch (const ConnectionRefused&) {
    on_failure_(message, SendFailure::kRefused);
    if (message.has_reported) {
      add_chore([this, node = message.to.node] { evict_dead(parts_.ledger, node); });
    }
  } catch (const Error&) {
    on_failure_(message, SendFailure::kUnanswered);
  }
}

// A chore that fails is dropped: leases and the collection of old data do the same, more slowly.
void MessageSender::add_chore(std::function<void()> chore) {
  chores_.post({}, [chore = std::move(chore)] {
    try {
      chore();
    } catch (const std::exception& error) {
      spdlog::debug("a coordinator's chore failed: {}", error.what());
    }
  });
}

}  // namespace harrow::schedule
