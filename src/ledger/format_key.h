// The key that names the format of all the ledger's records. Every node checks it before it writes
// anything else, and writes it if it is the first. So does a node of an earlier release, and that
// may reach a new ledger before its founders' nodes do. The key is therefore final only with the
// first roster: until then the membership manager, whose member holds the ledger, overrules it.
#pragma once

#include "ledger/ledger.h"
#include "ledger/tunables.h"

namespace harrow {

inline constexpr char kFormatKey[] = "ledger/format";

// Throws Incompatible.
void require_own_format(const Entry& entry);

// For a node that is about to register. Throws Incompatible, or Unavailable.
void agree_on_format(Ledger& ledger);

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
