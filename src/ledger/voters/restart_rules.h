// When the ledger has no quorum: whether members may start from their disks, and which. Pure.
//
// An acknowledged write is on three disks, and at most two disks are old, empty or damaged. So once
// every voter has been heard, the newest log holds every such write. We start that member and only
// as many more as make a quorum. Every election then needs its vote, and Raft gives that vote to no
// log behind its own. docs/ledger.md has the whole argument.
//
// For example, write 100 is acknowledged on A, B and C, and then the power fails. B and C come back
// with old disks, so the five logs end at 100, 80, 80, 95 and 95. If all five were started, the
// last four could elect a leader among themselves, and write 100 would be lost. With only A and two
// others running, no leader is elected without A's vote, and so only A can win.
#pragma once

#include <set>

#include "ledger/voters/calls.h"

namespace harrow {

struct Restart {
  enum class Kind { kWait, kFound, kResume };

  Kind kind = Kind::kWait;
  std::string reason;  // For clients: why the ledger does not serve now.
  Era era = 0;
  Address convener;            // The one node that should act, so that none gets in another's way.
  std::set<Address> stopping;  // All of these must be stopped at one moment,
  std::set<Address> starting;  // and then these are started.
};

Restart decide_restart(const VoterReports& reports, const std::vector<Address>& founders);

// Every node that some report takes for a member.
std::set<Address> members_mentioned(const VoterReports& reports);

Era newest_era(const VoterReports& reports);

// Whether some member of the newest era has a leader.
bool has_quorum(const VoterReports& reports);

}  // namespace harrow
