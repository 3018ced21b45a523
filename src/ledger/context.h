// What a node's ledger threads share. LedgerService owns all of it.
#pragma once

#include <atomic>

#include "ledger/etcd/witnessed_ledger.h"
#include "ledger/relocations.h"
#include "ledger/roster.h"
#include "ledger/tunables.h"
#include "wire/http_client.h"

namespace harrow {

struct LedgerContext {
  Address node;
  std::vector<Address> founders;
  HttpClient& peers;
  Gateway& gateway;
  EtcdLedger& ledger;  // Has no witness, so it works while only one member is up.
  WitnessedLedger& witnessed;
  RosterKeeper& rosters;
  Relocations& relocations;
  std::atomic<MemberId>& missed_leader;  // From the watchdog, for the other voters' watchdogs.

  // How many voters there should be. A ledger that fewer have founded grows as nodes join.
  std::size_t full_set() const { return std::max(kFullSet, founders.size()); }
};

}  // namespace harrow
