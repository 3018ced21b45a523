#include "schedule/member/wait_tally.h"

#include <algorithm>

namespace harrow::schedule {

WaitTally::WaitTally(Rank gang_size)
    : sends_(gang_size), receives_(gang_size), seconds_for_(gang_size) {}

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
  for (std::size_t peer = 0; peer < awaited.size(); ++peer) {
    if (awaited[peer] > 0) seconds_for_[peer] += time.count() / peers;
  }
  seconds_ += time.count();
  peer_seconds_ += peers * time.count();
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
