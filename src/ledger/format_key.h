// The key that names the cluster's active format (base/version.h). No live node has an older one:
// a node registers only while the key is unchanged, and the key rises only while none registers.
//
// Every node checks the key before it writes anything else, and writes it if it is the first. So
// does a node of another release, and that may reach a new ledger before its founders' nodes do.
// Until the first roster, the membership manager, whose member holds the ledger, overrules it.
//
// A ledger that a recovery has begun anew gets the format that the nodes remember as active. That
// stays while it is being restored, since it does not yet know all the nodes.
#pragma once

#include "base/version.h"
#include "ledger/ledger.h"
#include "ledger/tunables.h"

namespace harrow {

inline constexpr char kFormatKey[] = "ledger/format";
// Each registration writes it.
inline constexpr char kArrivalKey[] = "ledger/arrival";

// This build's version if the format is its own. Otherwise its release is not known.
Version version_of(std::uint32_t format);

// Throws Incompatible, unless this build can run beside the nodes of a cluster with that key.
void require_peer_format(const Entry& entry);

// For a node that is about to register: returns what its registration must include. Takes over the
// ledger of an earlier release once that has stopped. Throws Incompatible, or Unavailable.
Transaction agree_on_format(Ledger& ledger);

// Makes `own` the cluster's format if every node has it, but for drained ones that have stopped.
// Returns the cluster's format.
std::uint32_t advance_format(Ledger& ledger, const Version& own);

// The membership manager's part. For one thread.
class FormatClaim {
 public:
  // A stranger that has passed the check may still register, or write before it ends. So the ledger
  // is held back until none has for `quiet_time`.
  explicit FormatClaim(Seconds quiet_time = kLeaseLifetime) : quiet_time_(quiet_time) {}

  // Returns whether a roster may be written. Call it until then.
  bool settle(Ledger& ledger);

 private:
  const Seconds quiet_time_;
  std::optional<Clock::time_point> quiet_since_;
};

}  // namespace harrow
