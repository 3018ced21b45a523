// Thin wrappers of eventfd, poll and epoll, with which a thread sleeps until some sockets are
// ready. An Asio loop would listen to every socket all the time. Here a packet wakes a thread only
// if that thread has asked for it.
#pragma once

#include <poll.h>

#include <optional>
#include <vector>

#include "base/units.h"

namespace harrow::wire {

using StreamNumber = std::uint32_t;  // Among all of a member's streams.

// Ends a sleep from another thread. It stays readable until it is reset.
class EventFd {
 public:
  EventFd();  // Throws Unavailable.
  EventFd(const EventFd&) = delete;
  ~EventFd();

  int descriptor() const { return descriptor_; }
  void notify();
  void reset();

 private:
  const int descriptor_;
};

// Finds which of a few streams can be read. For one thread, though any may interrupt it.
class PollSet {
 public:
  enum class Patience { kNone, kUntilReady };

  void add(StreamNumber stream, int descriptor);
  // Forgets the streams that were added. One that has failed counts as ready.
  std::vector<StreamNumber> take_ready(Patience patience);
  // Ends the present sleep, or else the next.
  void interrupt() { wakeup_.notify(); }

 private:
  EventFd wakeup_;
  std::vector<StreamNumber> streams_;
  std::vector<pollfd> entries_;
};

struct Directions {
  bool in = false;
  bool out = false;
  bool end = false;  // The other end's closing, even behind unread bytes.

  bool operator==(const Directions&) const = default;
};

// Watches streams for threads that sleep. For any thread.
class Epoll {
 public:
  struct Alert {
    StreamNumber stream = 0;
    Directions ready;  // Both, if the stream has failed.
  };

  static constexpr std::size_t kMostAlerts = 64;

  Epoll();  // Throws Unavailable.
  Epoll(const Epoll&) = delete;
  ~Epoll();

  // Reports the stream once, when it is ready in one of those directions or has failed. Throws
  // Unavailable.
  void watch(StreamNumber stream, int descriptor, Directions wanted);
  // Returns nothing once dismissed, and no alerts if `patience` runs out.
  std::optional<std::vector<Alert>> sleep(std::size_t most_alerts, std::optional<Seconds> patience);
  void dismiss() { wakeup_.notify(); }
  // It can be read while there are alerts.
  int descriptor() const { return descriptor_; }

 private:
  EventFd wakeup_;
  const int descriptor_;
};

}  // namespace harrow::wire
