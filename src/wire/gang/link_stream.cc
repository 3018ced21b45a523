#include "wire/gang/link_stream.h"

#include "wire/tunables.h"

namespace harrow::wire {

LinkStream::LinkStream(ProvenStream proven, Epoll& epoll, std::uint32_t number, Bytes callers_limit)
    : epoll_(epoll),
      number_(number),
      descriptor_(proven.socket.descriptor()),
      callers_limit_(callers_limit),
      socket_(std::move(proven.socket)),
      in_(Direction::kIn, proven.receive_key),
      out_(Direction::kOut, proven.send_key) {}

LinkStream::Outcome LinkStream::post(Direction direction, Stripe stripe, bool at_once) {
  const bool in = direction == Direction::kIn;
  {
    const std::lock_guard lock(posting_);
    if (closed_) return {};
    if (busy_) {
      posted_.emplace_back(direction, std::move(stripe));
      return {};
    }
    at_once &= channel(direction).idle() && !(in && stripe.size <= callers_limit_);
    channel(direction).post(std::move(stripe));
    if (!at_once) return {.passed_to_caller = hand_on()};
  }
  return move({.in = in, .out = !in}, kLinkTurn, false);
}

LinkStream::Outcome LinkStream::serve(Directions ready) {
  return move(ready, kThreadTurn, true);
}

LinkStream::Outcome LinkStream::read() {
  return move({.in = true}, kLinkTurn, false);
}

void LinkStream::close() {
  const std::lock_guard moving(moving_);
  const std::lock_guard posting(posting_);
  closed_ = true;
  caller_reads_ = false;
  socket_ = {};
  in_.clear();
  out_.clear();
  posted_.clear();
}

// If this throws, the stream stays busy until it is closed.
LinkStream::Outcome LinkStream::move(Directions directions, Bytes most, bool alerted) {
  const std::lock_guard moving(moving_);
  std::unique_lock posting(posting_);
  if (closed_ || busy_) return {};
  if (alerted) watched_ = {};  // The epoll set alerts only once.
  busy_ = true;
  posting.unlock();

  Outcome outcome;
  if (directions.in) in_.advance(socket_, most, outcome.completed);
  if (directions.out) out_.advance(socket_, most, outcome.completed);

  posting.lock();
  busy_ = false;
  for (auto& [direction, stripe] : posted_) channel(direction).post(std::move(stripe));
  posted_.clear();
  outcome.passed_to_caller = hand_on();
  return outcome;
}

// Decides who moves what is left. Returns whether reading has passed to the caller.
bool LinkStream::hand_on() {
  const bool callers = !in_.idle() && in_.next_size() <= callers_limit_;
  const Directions wanted{.in = !in_.idle() && !callers, .out = !out_.idle()};
  if (std::exchange(watched_, wanted) != wanted) epoll_.watch(number_, descriptor_, wanted);
  return !caller_reads_.exchange(callers) && callers;
}

}  // namespace harrow::wire
