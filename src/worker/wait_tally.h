// Whom a member waits for. A wait is put down to the peers from which a message is expected, or if
// there are none, to those that have yet to take one of ours.
#pragma once

#include <unordered_map>
#include <vector>

#include "ledger/jobs/records.h"
#include "wire/transport.h"

namespace harrow::schedule {

class WaitTally {
 public:
  explicit WaitTally(Rank gang_size);

  void sending(Rank to, Transport::Ticket ticket) { note(ticket, sends_[to]); }
  void receiving(Rank from, Transport::Ticket ticket) { note(ticket, receives_[from]); }
  void completed(const std::vector<Transport::Ticket>& tickets);

  // Before `completed` is told of the transfers that ended the wait.
  void waited(Seconds time);

  bool is_sending() const;
  Waits summary() const;
  // Up to `count` peers, those that it has waited for most of late. A wait of `ongoing` is under
  // way.
  std::vector<Rank> most_awaited(std::size_t count, Seconds ongoing) const;

 private:
  void note(Transport::Ticket ticket, std::uint32_t& count);

  std::vector<std::uint32_t> sends_, receives_;  // Under way, by peer.
  std::unordered_multimap<Transport::Ticket, std::uint32_t*> counted_in_;
  std::vector<double> seconds_for_;  // By peer.
  std::vector<double> lately_for_;   // Likewise, but earlier waits fade.
  double seconds_ = 0;
  double peer_seconds_ = 0;
};

}  // namespace harrow::schedule
