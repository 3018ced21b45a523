// A ledger in one process's memory, for simulations. It has no clock: leases end only when revoked.
// It never fails; a simulation adds faults by wrapping it.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "ledger/ledger.h"

namespace harrow {

class MemoryLedger : public Ledger {
 public:
  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override;
  LeaseId grant_lease(std::chrono::seconds lifetime) override;
  bool renew_lease(LeaseId lease) override;
  void revoke_lease(LeaseId lease) override;

  // Forgets the past, which watches and reads of an earlier revision need.
  void compact();

 private:
  using Entries = std::map<std::string, Entry>;

  const Entry* find(const std::string& key) const;
  bool holds(const Condition& condition) const;
  void apply(const Transaction& transaction);
  Entries entries_at(Revision revision) const;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Entries entries_;
  std::vector<Change> history_;
  std::set<LeaseId> leases_;
  LeaseId last_lease_;
  Revision revision_ = 1;
};

}  // namespace harrow
