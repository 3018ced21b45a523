#include "worker/wait_tally.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "schedule/tunables.h"

namespace harrow::schedule {

WaitTally::WaitTally(Rank gang_size)
    : sends_(gang_size), receives_(gang_size), seconds_for_(gang_size), lately_for_(gang_size) {}

void WaitTally::note(Transport::Ticket ticket, std::uint32_t& count) {
  ++count;
  counted_in_.emplace(ticket, &count);
}

void WaitTally::completed(const std::vector<Transport::Ticket>& tickets) {
  for (const Transport::Ticket ticket : tickets) {
    if (const auto transfer = counted_in_.extract(ticket)) --*transfer.mapped();
  }
}

void WaitTally::waited(Seconds time) {
  const auto any = [](std::uint32_t count) { return count > 0; };
  const auto& awaited = std::ranges::any_of(receives_, any) ? receives_ : sends_;
  const double peers = std::ranges::count_if(awaited, any);
  const double fading = std::exp(-time / kPaceWindow);
  for (std::size_t peer = 0; peer < awaited.size(); ++peer) {
    const double share = awaited[peer] > 0 ? time.count() / peers : 0;
    seconds_for_[peer] += share;
    lately_for_[peer] = fading * lately_for_[peer] + share;
  }
  seconds_ += time.count();
  peer_seconds_ += peers * time.count();
}

// Equals come in a random order, so that one call after another gets to them all.
std::vector<Rank> WaitTally::most_awaited(std::size_t count, Seconds ongoing) const {
  std::vector<Rank> peers(lately_for_.size());
  std::iota(peers.begin(), peers.end(), 0);
  std::ranges::shuffle(peers, std::minstd_rand(std::random_device()()));
  std::ranges::stable_sort(peers, std::greater(), [&](Rank peer) {
    return lately_for_[peer] + ongoing.count() * ((receives_[peer] > 0) + (sends_[peer] > 0));
  });
  peers.resize(std::min(count, peers.size()));
  return peers;
}

bool WaitTally::is_sending() const {
  return std::ranges::any_of(sends_, [](std::uint32_t count) { return count > 0; });
}

Waits WaitTally::summary() const {
  if (seconds_ == 0) return {};
  const auto most = std::ranges::max_element(seconds_for_);
  return {.seconds = static_cast<float>(seconds_),
          .peers = static_cast<float>(peer_seconds_ / seconds_),
          .mostly_for = static_cast<Rank>(most - seconds_for_.begin()),
          .seconds_for_it = static_cast<float>(*most)};
}

}  // namespace harrow::schedule
