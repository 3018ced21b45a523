// The ledger as three members agree on it. Raft makes the members' logs equal, but each applies its
// log to its own database. One that judges a condition on a damaged record takes the other branch,
// and from then on serves a history of its own: keys are missing, writes that the others rejected
// have committed, and every entry passes its checksum. Another skips every write, and serves the
// past as its present. Two disks may be damaged, and alike. So no answer counts until three
// members, the *witnesses*, have given it: one of any three is sound, and three are left with two
// down.
//
// - A read is the present of three members. Its revision is the highest of theirs.
// - A page is also what three members hold at its revision, so a scan may go on from there.
// - A write leaves a receipt, whether it commits or is rejected, and three members show that.
//
// Not confirmed, since they can cost only time: glances, watches and leases. What is done on their
// word is a write with conditions, which each member judges for itself.
#pragma once

#include <atomic>

#include "ledger/etcd/etcd_ledger.h"

namespace harrow {

class WitnessedLedger : public Ledger {
 public:
  explicit WitnessedLedger(EtcdLedger& members) : members_(members) {}

  // Whether the last answer went unconfirmed because too few members could be reached.
  bool lacks_witness() const { return lacks_witness_; }

  // How many members must agree. It is under three only while the ledger has under four voters.
  std::size_t witnesses_needed() const;

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;
  Reads glance(const std::vector<std::string>& keys) override { return members_.glance(keys); }
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override;
  LeaseId grant_lease(std::chrono::seconds lifetime) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

 private:
  using Route = EtcdLedger::Route;

  // Whether two answers must also be of the same revision to count as one.
  enum class Revisions { kMayDiffer, kMustMatch };

  Outcome write(const Transaction& transaction);
  // `ask(revision, route)` gives an answer with a `revision`; 0 asks for the present.
  template <typename Ask>
  auto read(Revisions revisions, Ask ask);
  // Asks further members than `witnesses`, until enough of them agree or enough differ.
  bool confirm(std::vector<Address> witnesses, const std::function<bool(Route&)>& agrees);
  template <typename Ask>
  auto hear_witness(Ask ask);

  EtcdLedger& members_;
  std::atomic<bool> lacks_witness_ = false;
};

}  // namespace harrow
