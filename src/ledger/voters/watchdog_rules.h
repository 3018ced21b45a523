// Whether a node's own member, or the leader that it follows, is alive but useless. Pure.
//
// A member is judged only against the others, never against the clock alone: when the host or the
// network slows them all, or most of them, nobody is to blame.
#pragma once

#include <vector>

#include "base/units.h"
#include "ledger/etcd/member_client.h"
#include "ledger/tunables.h"

namespace harrow {

// What one round has found of one member.
struct Observation {
  Probe probe;
  std::optional<Seconds> sync;  // How long a sync of its log has lately taken, if that is known.
  Seconds took{};               // The probe.
  bool should_lead = false;     // As this node's member has it. Its probe is a large one.
  bool lost_echo = false;       // It answered that, but not a large call to its port for peers.
};

class Lateness {
 public:
  explicit Lateness(std::size_t quorum) : quorum_(quorum) {}

  // One round of probes, of this node's member and of the other voters, `elapsed` after the last.
  // A member is prompt if it answers, and has applied all that any had applied in the last round.
  // A leader on a slow disk holds the others back with it, so there the syncs are compared as well.
  void note(const Observation& own, const std::vector<Observation>& others, Seconds elapsed);

  // Whether the member should be stopped, provided that the ledger can go on or restart.
  bool useless() const;

  // Whether the others were a quorum by themselves in the last round.
  bool dispensable() const { return prompt_others_ >= quorum_; }

 private:
  std::size_t quorum_;
  LogIndex most_applied_ = 0;
  std::size_t prompt_others_ = 0;
  bool to_blame_ = false;  // In the last round.
  Seconds late_time_{};    // Rises while the member is to blame, and falls otherwise.
};

// Raft keeps a leader as long as one heartbeat a second gets through. But every read and write of
// every node waits for that leader's links, so one that loses packets slows the whole cluster.
//
// The fault may also be everybody's, such as a disk that all share. Only another leader can show
// that, so each move of the lead that does not help makes the next one wait twice as long.
class SlowReads {
 public:
  explicit SlowReads(std::size_t quorum) : quorum_(quorum) {}

  // The same round, in which a read from this node's member, which asks the leader, took `read`.
  void note(const Observation& own, const std::vector<Observation>& others, Seconds read,
            Seconds elapsed);

  bool are_due_to(MemberId leader) const { return leader == leader_ && delay_ >= allowance_; }

 private:
  std::size_t quorum_;
  MemberId leader_;
  Seconds delay_{};  // Rises while calls are held up, and falls otherwise.
  Seconds quick_for_{};
  Seconds allowance_ = kLeastDelayAllowance;
};

}  // namespace harrow
