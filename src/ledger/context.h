// What a node's ledger threads share. LedgerService owns all of it.
#pragma once

#include <atomic>

#include "ledger/etcd/witnessed_ledger.h"
#include "ledger/roster.h"
#include "wire/http_client.h"

namespace harrow {

struct LedgerContext {
  Address node;
  std::vector<Address> founders;  // As many as there should be voters.
  HttpClient& peers;
  Gateway& gateway;
  EtcdLedger& ledger;  // Has no witness, so it works while only one member is up.
  WitnessedLedger& witnessed;
  RosterKeeper& rosters;
  std::atomic<MemberId>& missed_leader;  // From the watchdog, for the other voters' watchdogs.
};

}  // namespace harrow
