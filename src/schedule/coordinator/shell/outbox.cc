#include "schedule/coordinator/shell/outbox.h"

namespace harrow::schedule {

void Outbox::add(Message message) {
  Line& line = line_of(message);
  const auto [place, is_new] = places_.try_emplace({message.join_request.job, message.to.node});
  if (is_new) {
    place->second = line.insert(line.end(), std::move(message));
    return;
  }
  Message& older = *place->second;
  if (&line_of(older) != &line) line.splice(line.end(), line_of(older), place->second);
  message.has_reported |= older.has_reported;
  older = std::move(message);
}

Message Outbox::take() {
  HARROW_CHECK(!empty());
  Line& line = joins_.empty() ? others_ : joins_;
  Message message = std::move(line.front());
  line.pop_front();
  places_.erase({message.join_request.job, message.to.node});
  return message;
}

Outbox::Line& Outbox::line_of(const Message& message) {
  return message.join_request.purpose == JoinRequest::Purpose::kJoin ? joins_ : others_;
}

}  // namespace harrow::schedule
