// How many bytes a sender may have in flight on each of its links. No I/O.
//
// Bytes in flight wait in a queue before the slowest point of the network, and reports, leases and
// the ledger's votes wait behind them. So a sender keeps only kTimeInFlight's worth in flight, at
// the rate that the network has been seen to carry. For example, at 50 MB/s to 23 peers that is 2.5
// MB in all, or 109 kB on each link, and a report is delayed by 0.05 s. With a full buffer of 4 MiB
// on each link it would wait for 1.9 s, or be dropped from an overflowing queue.
//
// The rule corrects itself. A link delivers one window in a round trip, so while round trips are
// shorter than kTimeInFlight, a window that holds the rate back is followed by a larger one. Once
// the network is full the rate stays, and so does the window. A lower rate is believed only if
// the round trips or lost packets show a queue, since otherwise the sender merely had less to send.
// Even then the rate is taken only over the time in which it had something to send. See
// journal/decisions/bulk-and-control.md.
#pragma once

#include <span>
#include <vector>

#include "base/units.h"

namespace harrow::wire {

// What TCP knows of a connection's outgoing bytes.
struct Delivery {
  Bytes bytes = 0;                 // That the other end has acknowledged, in all.
  Seconds round_trip{};            // Of the latest of them.
  Seconds least_round_trip{};      // Of the last few minutes.
  std::uint64_t packets_lost = 0;  // In all.
  Seconds busy{};  // In all: while it had bytes to send, and the other end had room for them.
};

class SendWindows {
 public:
  // No window exceeds `largest`.
  SendWindows(std::size_t links, Bytes largest);

  void add_link();
  Bytes of(std::size_t link) const { return windows_[link]; }

  // Takes each link's totals, `elapsed` after the last ones.
  void update(std::span<const Delivery> totals, Seconds elapsed);

 private:
  Bytes window_for(double link_rate, Seconds round_trip) const;

  const Bytes largest_;
  double capacity_ = 0;  // Bytes a second, of all links together.
  std::vector<Delivery> last_;
  std::vector<Bytes> windows_;
};

}  // namespace harrow::wire
