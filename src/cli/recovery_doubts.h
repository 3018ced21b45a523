// Whether `harrow recover` has brought back all that was confirmed: docs/archive.md.
#pragma once

#include "ledger/voters/recovery.h"
#include "node/archive/testimony.h"

namespace harrow {

using Testimonies = std::map<Address, archive::Testimony>;

// Ask before the recovery, since the nodes then learn of the new ledger.
Testimonies ask_for_testimonies(HttpClient& client, const RecoveryPlan& plan);

// Why the recovered cluster is not known to be whole. Empty if it is.
std::vector<std::string> doubts_after(HttpClient& client, const RecoveryPlan& plan,
                                      const Testimonies& before);

}  // namespace harrow
