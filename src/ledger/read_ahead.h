// A view of the ledger for one request, which pays one round trip for many small reads. Keys that
// were fetched, or that it has written itself, are served from memory. All else is passed on.
//
// What it serves was true at some moment since it was made, so it must not outlive its request. A
// transaction that does not commit makes it forget everything, so a loop that retries sees afresh.
#pragma once

#include <map>

#include "ledger/ledger.h"

namespace harrow {

// For one thread.
class ReadAhead : public Ledger {
 public:
  explicit ReadAhead(Ledger& ledger) : ledger_(ledger) {}

  // In place of all that it knew. Throws Unavailable.
  void fetch(const std::vector<std::string>& keys);
  // No key has this random name in it yet, so such keys need not be fetched.
  void presume_unused(std::string name) { unused_name_ = std::move(name); }
  void forget();

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override { return ledger_.read_page(request); }
  void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
             std::stop_token stop) override {
    ledger_.watch(prefix, after, visit, std::move(stop));
  }
  LeaseId grant_lease(std::chrono::seconds lifetime) override {
    return ledger_.grant_lease(lifetime);
  }
  bool renew_lease(LeaseId lease) override { return ledger_.renew_lease(lease); }
  void revoke_lease(LeaseId lease) override { ledger_.revoke_lease(lease); }

 private:
  bool knows(const std::string& key) const;
  void apply(const Transaction& transaction);

  Ledger& ledger_;
  std::map<std::string, std::optional<Entry>> known_;
  std::string unused_name_;
  Revision revision_ = 0;
};

}  // namespace harrow
