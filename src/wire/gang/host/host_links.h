// All of a member's links to the others on its host. They have no thread of their own: a copy costs
// the same whenever it is made, and the sender has no part in it. So the caller pulls, when it
// posts, polls or waits, helped by as many threads as compute.
#pragma once

#include <mutex>

#include "wire/gang/formation.h"
#include "wire/gang/host/host_link.h"
#include "wire/gang/readiness.h"

namespace boost::asio {
class thread_pool;
}

namespace harrow::wire {

// For the transport's caller, except where it says otherwise. Its methods throw GangBroken.
class HostLinks {
 public:
  using Tickets = std::vector<Transport::Ticket>;

  HostLinks(const GangSpec& spec, std::unique_ptr<HostPresence> presence);
  ~HostLinks();

  // It must lead to a neighbour. Throws Unavailable.
  void add(Rank peer, ProvenStream stream);

  // These return the transfers that they have completed.
  Tickets post(Direction direction, Rank peer, Transport::Buffers buffers,
               Transport::Ticket ticket);
  struct News {
    bool notes = false;
    bool alerts = false;
  };
  Tickets advance(News news);

  // Each becomes readable when there is such news.
  int notes_descriptor() const { return presence_->inbox(); }
  int alerts_descriptor() const { return alerts_.descriptor(); }
  bool can_advance_without_news() const { return !due_.empty(); }

  // From any thread. When `close` returns, no buffer is touched or believed any more.
  Clock::time_point heard_at(Rank peer) const { return entries_[peer].heard_at; }
  void close();

 private:
  struct Entry {
    std::unique_ptr<HostLink> link;
    std::vector<Note> early;  // From a peer that had its end of the link first.
    std::atomic<Clock::time_point> heard_at{};
    bool is_due = false;
    Directions socket_watched;
    Directions pipe_watched;
  };

  void mark_due(Rank peer);
  std::vector<Rank> take_alerts();
  void read_notes();
  Tickets serve_due();
  void make_pulls(const std::vector<Pull>& pulls);
  void watch(Rank peer);
  template <typename Action>
  void on_link(Rank peer, Action action);

  const GangSpec& spec_;
  const std::unique_ptr<HostPresence> presence_;
  Epoll alerts_;  // For what is rare: a late beat, a full pipe, a peer that leaves.
  std::unique_ptr<boost::asio::thread_pool> helpers_;
  std::vector<Rank> due_;  // The links that may be able to advance.

  std::atomic<bool> closed_ = false;
  std::mutex mutex_;            // Held whenever a link or a buffer is touched.
  std::vector<Entry> entries_;  // By rank.
};

}  // namespace harrow::wire
