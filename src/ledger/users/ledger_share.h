// Keeps one user from filling the ledger, which would leave no room for anybody's submission. Each
// job has records there until it is deleted, and each call that submitted one has a key for good.
//
// A user may hold at most as much as is still free. Nobody can hold more while half of the ledger
// is free. So the membership manager says how much is only once that is less, and until then
// nothing is counted.
#pragma once

#include <string>

#include "ledger/ledger.h"

namespace harrow {

inline constexpr char kLedgerShareKey[] = "ledger/share";

// What kLedgerShareKey should hold, or 0 while it is not needed. A full ledger still gives a
// little.
Bytes share_of_ledger(Bytes in_use, Bytes limit);

// Both throw Refused if the user may have no more of them.
void require_share_for_job(Ledger& ledger, const std::string& user);
// For a call that is answered with an earlier job. The user's jobs do not count against that.
void require_share_for_call(Ledger& ledger, const std::string& user);

}  // namespace harrow
