// A member's transport, with what scheduling adds to it: it notes when the member waits, which is
// how a stalled gang is seen, and it carries the gang's own talk between two assignments.
#pragma once

#include <memory>
#include <mutex>

#include "wire/transport.h"
#include "worker/mailbox.h"
#include "worker/wait_tally.h"

namespace harrow::schedule {

class GangLink : public Transport {
 public:
  GangLink(std::unique_ptr<Transport> transport, Mailbox& mailbox);
  ~GangLink() override;

  Rank rank() const override { return transport_->rank(); }
  Rank size() const override { return transport_->size(); }
  void send(Rank to, Buffers buffers, Ticket ticket) override;
  void receive(Rank from, Buffers buffers, Ticket ticket) override;
  std::vector<Ticket> poll() override;
  std::vector<Ticket> wait() override;
  bool is_within_host(Rank peer) const override { return transport_->is_within_host(peer); }
  Clock::time_point heard_at(Rank peer) const override { return transport_->heard_at(peer); }
  void abort() override { transport_->abort(); }

  // For any thread: see WaitTally.
  std::vector<Rank> most_awaited(std::size_t count, Seconds ongoing) const;

  // These are for when the executor has no transfer under way.
  void announce(const Assignment& assignment);  // On rank 0,
  Assignment listen();                          // and on the others.
  bool as_on_rank_0(bool own);
  // Gives rank 0 everyone's, by rank.
  std::vector<JobCosts> gather(JobCosts own);

 private:
  void complete(std::size_t transfers);

  std::unique_ptr<Transport> transport_;
  Mailbox& mailbox_;
  mutable std::mutex tally_mutex_;  // To change it, or to read it from another thread.
  WaitTally tally_;
  Clock::time_point tally_sent_at_;
  bool is_voting_ = false;  // The last message that it asked for is a single byte.
};

}  // namespace harrow::schedule
