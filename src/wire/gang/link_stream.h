// One TCP connection of a link between two members, with the stripes that wait for it.
//
// Any thread may move its bytes, one at a time. Posting a stripe never waits for that thread, since
// the poster's workers would all stand idle meanwhile.
#pragma once

#include <mutex>

#include "wire/gang/channel.h"
#include "wire/gang/formation.h"
#include "wire/gang/readiness.h"

namespace harrow::wire {

// Stripes that are not finished are either watched by the epoll set, or left for the transport's
// caller to read. All methods but close() may throw Unavailable or Corrupt.
class LinkStream {
 public:
  struct Outcome {
    std::vector<Transport::Ticket> completed;
    bool passed_to_caller = false;  // It has just become the caller's to read.
  };

  // The epoll set knows it as `number`. Stripes of up to `callers_limit` are the caller's to read.
  LinkStream(ProvenStream proven, Epoll& epoll, std::uint32_t number, Bytes callers_limit);

  // With `at_once`, the calling thread also moves what it can, unless the stripe must wait anyway.
  Outcome post(Direction direction, Stripe stripe, bool at_once);
  // For a thread that the epoll set has alerted.
  Outcome serve(Directions ready);
  // For the caller, once the descriptor can be read.
  Outcome read();
  // When it returns, no buffer will be touched again.
  void close();

  int descriptor() const { return descriptor_; }
  bool caller_reads() const { return caller_reads_; }
  Clock::time_point heard_at() const { return in_.moved_at(); }

 private:
  Channel& channel(Direction direction) { return direction == Direction::kIn ? in_ : out_; }
  Outcome move(Directions directions, Bytes most, bool alerted);
  bool hand_on();

  Epoll& epoll_;
  const std::uint32_t number_;
  const int descriptor_;
  const Bytes callers_limit_;
  std::atomic<bool> caller_reads_ = false;

  std::mutex moving_;  // Held whenever the caller's buffers are touched. Taken before the other.
  Socket socket_;

  // Guards the rest; but while `busy_`, the channels belong to the thread that is moving.
  std::mutex posting_;
  bool busy_ = false;
  bool closed_ = false;
  Channel in_;
  Channel out_;
  std::vector<std::pair<Direction, Stripe>> posted_;  // While it was busy.
  Directions watched_;
};

}  // namespace harrow::wire
