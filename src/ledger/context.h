// What a node's ledger threads share. LedgerService owns all of it.
#pragma once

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
};

}  // namespace harrow
