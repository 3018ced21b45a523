// Two ways for a thread to sleep until some sockets are ready. In neither does a packet wake a
// thread that has not asked for it, as it would in an Asio loop, which listens to every socket.
#pragma once

#include <poll.h>

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace harrow::wire {

// Ends a sleep from another thread. It stays rung until it is silenced.
class Bell {
 public:
  Bell();  // Throws Unavailable.
  Bell(const Bell&) = delete;
  ~Bell();

  int descriptor() const { return descriptor_; }
  void ring();
  void silence();

 private:
  const int descriptor_;
};

// Finds which of a few links can be read. For one thread, though any may interrupt it.
class Glance {
 public:
  enum class Patience { kNone, kUntilReady };

  void add(Rank peer, int descriptor);
  // Forgets the links that were added. A link that has failed counts as ready.
  std::vector<Rank> take_ready(Patience patience);
  // Ends the present sleep, or else the next.
  void interrupt() { bell_.ring(); }

 private:
  Bell bell_;
  std::vector<Rank> peers_;
  std::vector<pollfd> entries_;
};

struct Directions {
  bool in = false;
  bool out = false;

  bool operator==(const Directions&) const = default;
};

// Watches links for one thread, which sleeps. Any thread may call the rest.
class Sentry {
 public:
  struct Alert {
    Rank peer = 0;
    Directions ready;  // Both, if the link has failed.
  };

  Sentry();  // Throws Unavailable.
  Sentry(const Sentry&) = delete;
  ~Sentry();

  // Reports the link once, when it is ready in one of those directions or has failed. Throws
  // Unavailable.
  void watch(Rank peer, int descriptor, Directions wanted);
  // Returns nothing once dismissed, and no alerts if `patience` runs out.
  std::optional<std::vector<Alert>> sleep(std::optional<Seconds> patience);
  void dismiss() { bell_.ring(); }

 private:
  Bell bell_;
  const int epoll_;
};

}  // namespace harrow::wire
