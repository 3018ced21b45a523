// The ledger as two members agree on it. Raft makes the members' logs equal, but each applies its
// log to its own database. One that judges a condition on a damaged record takes the other branch,
// and from then on serves a history of its own: keys are missing, writes that the others rejected
// have committed, and every entry passes its checksum. So no answer counts until a second member,
// the *witness*, has given the same.
//
// Not confirmed, since they can cost only time: watches, leases, and the verdict of a transaction
// that changed nothing.
#pragma once

#include <atomic>

#include "ledger/etcd/etcd_ledger.h"

namespace harrow {

class WitnessedLedger : public Ledger {
 public:
  explicit WitnessedLedger(EtcdLedger& members) : members_(members) {}

  // Whether the last answer went unconfirmed because no other member could be reached.
  bool lacks_witness() const { return lacks_witness_; }

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override;
  LeaseId grant_lease(std::chrono::seconds lifetime) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  using Route = EtcdLedger::Route;

  Outcome write(const Transaction& transaction);
  // `ask(revision, route)` gives an answer with a `revision`; 0 asks for the present.
  template <typename Ask>
  auto read(Ask ask);
  template <typename Ask>
  auto hear_witness(Ask ask);
  bool alone();

  EtcdLedger& members_;
  std::atomic<bool> lacks_witness_ = false;
};

}  // namespace harrow
