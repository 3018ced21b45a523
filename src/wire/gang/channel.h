// One direction of a stream: a queue of stripes, moved between the caller's memory and the socket.
//
// A stripe travels as *records*, which are small enough to be sealed and opened in cache. Each is
// the whole message's length, and its own content in *segments* that each end with a tag. Nothing
// is read until a receive is posted, so TCP's own window holds the sender back, and nothing is ever
// written outside the posted buffers.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "wire/gang/message.h"
#include "wire/gang/seal.h"
#include "wire/socket.h"
#include "wire/transport.h"

namespace harrow::wire {

// For one thread at a time. Must not move.
class Channel {
 public:
  Channel(Direction direction, const SealKey& key) : direction_(direction), seal_(key) {}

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
  struct Segment {
    Transport::Buffers content;
    Bytes size = 0;
    Tag tag{};
  };

  Bytes record_size() const {
    return sizeof head_ + content_size_ + segments_.size() * sizeof(Tag);
  }
  void begin_record();
  // These return whether the socket may take, or have, more at once.
  bool send_some(Socket& socket);
  bool receive_some(Socket& socket);
  void end_record(std::vector<Transport::Ticket>& completed);

  const Direction direction_;
  Seal seal_;
  std::deque<Stripe> queue_;            // The first one's size is what remains of it.
  std::optional<BufferCursor> cursor_;  // In the first one, after its present record.
  std::atomic<Clock::time_point> moved_at_{};

  // Of the present record, once begun.
  bool begun_ = false;
  std::uint64_t head_ = 0;
  std::vector<Segment> segments_;
  Bytes content_size_ = 0;
  Bytes moved_ = 0;  // Through the socket.
};

}  // namespace harrow::wire
