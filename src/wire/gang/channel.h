// One direction of a link: a queue of messages, moved between the caller's memory and the socket.
//
// On the wire a message is its length (8 bytes), its content, and a seal (8 bytes) on both.
// Nothing is read until a receive is posted, so TCP's own window holds the sender back, and nothing
// is ever written outside the posted buffers.
#pragma once

#include <atomic>
#include <deque>

#include "wire/gang/seal.h"
#include "wire/socket.h"
#include "wire/transport.h"

namespace harrow::wire {

// For one thread at a time. Must not move.
class Channel {
 public:
  Channel(Direction direction, const SealKey& key) : direction_(direction), seal_(key) {}

  bool idle() const { return queue_.empty(); }
  Bytes next_size() const { return queue_.front().content_size; }  // Unless idle.
  void post(Transport::Buffers buffers, Transport::Ticket ticket);

  // Moves about one turn's bytes, or as many as the socket allows. Adds the tickets of finished
  // messages to `completed`. Throws Unavailable or Corrupt.
  void advance(Socket& socket, std::vector<Transport::Ticket>& completed);

  // When bytes last moved. From any thread.
  Clock::time_point moved_at() const { return moved_at_.load(std::memory_order_relaxed); }

  void clear() { queue_.clear(); }

 private:
  struct Message {
    Transport::Buffers frame;  // The length, the caller's buffers, the seal.
    Bytes content_size = 0;
    Transport::Ticket ticket = 0;
  };

  // A place in the front message's frame.
  struct Cursor {
    std::size_t stretch = 0;
    std::size_t within = 0;
    Bytes offset = 0;

    // Calls `visit` with each piece from here to `end`, and moves there.
    template <typename Visit>
    void walk(const Transport::Buffers& frame, Bytes end, Visit visit);
  };

  void begin_message();
  Bytes move_some(Socket& socket);
  void seal_up_to(Bytes offset);
  void check_received() const;

  const Direction direction_;
  Seal seal_;
  std::deque<Message> queue_;
  std::atomic<Clock::time_point> moved_at_{};

  // Of the front message, once begun.
  bool begun_ = false;
  Cursor moved_;   // Through the socket.
  Cursor sealed_;  // Into the seal.
  std::uint64_t length_field_ = 0;
  std::uint64_t seal_field_ = 0;
  std::uint64_t expected_seal_ = 0;  // When receiving.
};

}  // namespace harrow::wire
