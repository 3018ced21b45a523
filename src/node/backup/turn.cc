#include "node/backup/turn.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/rest.h"
#include "base/start_thread.h"
#include "ledger/tunables.h"

namespace harrow::backup {
namespace {

constexpr char kTurnKey[] = "backup/turn";

void keep_renewing(Ledger& ledger, LeaseId lease, const std::stop_token& done,
                   const std::stop_token& stop) {
  while (rest(kRenewalInterval, done) && !stop.stop_requested()) {
    try {
      ledger.renew_lease(lease);
    } catch (const Error& error) {
      spdlog::debug("a backup's lease is not renewed: {}", error.what());
    }
  }
}

}  // namespace

Turn::Turn(Ledger& ledger, const std::stop_token& stop)
    : ledger_(ledger),
      lease_(ledger.grant_lease(kLeaseLifetime)),
      renewer_(start_thread([this, stop](const std::stop_token& done) {
        keep_renewing(ledger_, lease_, done, stop);
      })) {
  const Transaction claim{.conditions = {absent(kTurnKey)}, .puts = {{kTurnKey, "", lease_}}};
  do {
    if (const Outcome outcome = ledger.commit_or_throw(claim); outcome.committed()) {
      began_ = outcome.revision;
      return;
    }
  } while (ledger.renew_lease(lease_) && rest(kRetryInterval, stop));
  throw Unavailable("another backup or restore is under way");
}

Turn::~Turn() {
  renewer_ = {};
  try {
    ledger_.revoke_lease(lease_);
  } catch (const Error& error) {
    spdlog::debug("a backup's lease is left to run out: {}", error.what());
  }
}

Condition Turn::held() const {
  return created_at(kTurnKey, began_);
}

Condition Turn::held_by_nobody() {
  return absent(kTurnKey);
}

void Turn::commit(Transaction change) const {
  change.conditions.push_back(held());
  change.puts.push_back({kTurnKey, "", lease_});
  if (!ledger_.commit_or_throw(change).committed()) {
    throw Unavailable("this node was cut off from the ledger for too long; try again");
  }
}

}  // namespace harrow::backup
