// One direction of a stream: a queue of stripes, moved between the caller's memory and the socket.
//
// A *stripe* is a message, or one of the consecutive parts into which a large one is cut to travel
// on several streams at once. On the wire it is the whole message's length (8 bytes), its own
// content, and a MAC (8 bytes) on both. Nothing is read until a receive is posted, so TCP's own
// window holds the sender back, and nothing is ever written outside the posted buffers.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "wire/gang/mac.h"
#include "wire/socket.h"
#include "wire/transport.h"

namespace harrow::wire {

struct Message {
  Transport::Buffers buffers;
  Transport::Ticket ticket = 0;
  Bytes size = 0;
  std::atomic<std::size_t> stripes_left = 0;
};

struct Stripe {
  std::shared_ptr<Message> message;
  Bytes begin = 0;  // Within the message.
  Bytes size = 0;
};

// For one thread at a time. Must not move.
class Channel {
 public:
  Channel(Direction direction, const MacKey& key) : direction_(direction), mac_(key) {}

  bool idle() const { return queue_.empty(); }
  Bytes next_size() const { return queue_.front().size; }  // Unless idle.
  void post(Stripe stripe) { queue_.push_back(std::move(stripe)); }

  // Moves about `most` bytes, or as many as the socket allows. Adds the tickets of the messages
  // whose last stripe it finishes to `completed`. Throws Unavailable or Corrupt.
  void advance(Socket& socket, Bytes most, std::vector<Transport::Ticket>& completed);

  // When bytes last moved. From any thread.
  Clock::time_point moved_at() const { return moved_at_.load(std::memory_order_relaxed); }

  void clear() { queue_.clear(); }

 private:
  // A place in the front stripe's frame.
  struct Cursor {
    Bytes offset = 0;
    std::size_t buffer = 0;  // Of the message, in which the content goes on,
    std::size_t within = 0;  // and where.
  };

  // Calls `visit` with each stretch of the frame from `cursor` to `end`, and moves it there.
  template <typename Visit>
  void walk(Cursor& cursor, Bytes end, Visit visit);

  void begin_stripe();
  Bytes move_some(Socket& socket);
  void authenticate_up_to(Bytes offset);
  void check_received() const;

  const Direction direction_;
  Mac mac_;
  std::deque<Stripe> queue_;
  std::atomic<Clock::time_point> moved_at_{};

  // Of the front stripe, once begun.
  bool begun_ = false;
  Cursor moved_;          // Through the socket.
  Cursor authenticated_;  // Into the MAC.
  std::uint64_t length_field_ = 0;
  std::uint64_t mac_field_ = 0;
  std::uint64_t expected_mac_ = 0;  // When receiving.
};

}  // namespace harrow::wire
