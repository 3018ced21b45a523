#include "wire/pacing/send_windows.h"

#include <algorithm>
#include <utility>

#include "wire/tunables.h"

namespace harrow::wire {

SendWindows::SendWindows(std::size_t links, Bytes largest) : largest_(largest) {
  while (windows_.size() < links) add_link();
}

void SendWindows::add_link() {
  capacity_ += kFirstSendWindow / kTimeInFlight.count();
  last_.emplace_back();
  windows_.push_back(std::min(kFirstSendWindow, largest_));
}

void SendWindows::update(std::span<const Delivery> totals, Seconds elapsed) {
  std::vector<double> rates;
  double all = 0;
  double queued_bytes = 0;  // By Little's law.
  bool lost = false;
  Seconds busy{};
  for (std::size_t link = 0; link < totals.size(); ++link) {
    Delivery now = totals[link];
    const Delivery& before = last_[link];
    // A queue that has stood for minutes raises even the least round trip. It must not be mistaken
    // for the length of the path, or the window would grow and make the queue longer still.
    if (before.least_round_trip > Seconds{0}) {
      now.least_round_trip = std::min(now.least_round_trip, before.least_round_trip);
    }
    const double rate = (std::max(now.bytes, before.bytes) - before.bytes) / elapsed.count();
    rates.push_back(rate);
    all += rate;
    queued_bytes += rate * (now.round_trip - now.least_round_trip).count();
    lost |= now.packets_lost > before.packets_lost;
    busy = std::max(busy, now.busy - before.busy);
    last_[link] = now;
  }
  const bool congested = lost || queued_bytes > all * kTimeInFlight.count();
  if (busy == Seconds{0}) busy = elapsed;  // The kernel may not say.
  if (congested) capacity_ = std::min(capacity_, all * (elapsed / busy));
  capacity_ = std::max(all, capacity_);
  for (std::size_t link = 0; link < totals.size(); ++link) {
    windows_[link] = window_for(rates[link], last_[link].least_round_trip);
  }
}

// A link has its equal share of the sender's rate even while it is idle, so that it starts at once.
// One that carries more has more, since some exchanges go to only a few peers. The time that the
// distance itself takes is no queue, and comes on top.
Bytes SendWindows::window_for(double link_rate, Seconds round_trip) const {
  const double rate = std::max(link_rate, capacity_ / last_.size());
  const Bytes window = rate * (kTimeInFlight + 2 * round_trip).count();
  return std::min(std::max(window, kLeastSendWindow), largest_);
}

}  // namespace harrow::wire
