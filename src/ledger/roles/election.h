// Leader election, for roles that one node holds at a time, such as the allocator's. A role is a
// key under its holder's lease, so it falls vacant when that lease ends. A *tenure* is one holder's
// time in the role. A holder that was deposed may not know it yet, so its writes are safe only if
// they carry its *fence*: a condition that fails once the tenure has ended.
#pragma once

#include <optional>
#include <string>

#include "ledger/nodes/membership.h"

namespace harrow {

struct Tenure {
  std::string role;
  Epoch epoch;  // Greater than that of every earlier holder.
  NodeId holder;
  Incarnation incarnation;
  std::string address;
};

// Takes the role if it is vacant, and returns whoever holds it now. It is one read when the role is
// taken, so a few candidates (the voters, say) can call it every second, and again after a failure.
// A node that is being drained gets Unavailable, unless it votes and all voters are being drained.
// Then it is a *stand-in*, from which the first candidate that stays takes the role.
Tenure campaign(Ledger& ledger, const std::string& role, const LiveNode& candidate);

// By a glance: whether another node has the role, and is no stand-in.
bool seems_taken(Ledger& ledger, const std::string& role, const LiveNode& candidate);

std::optional<Tenure> find_tenure(Ledger& ledger, const std::string& role);
std::vector<Tenure> read_tenures(Ledger& ledger);

void resign(Ledger& ledger, const Tenure& tenure);

// Holds until the tenure ends, and never again.
Condition fence(const Tenure& tenure);

}  // namespace harrow
