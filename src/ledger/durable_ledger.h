// The ledger as all of a node but `ledger/` itself sees it: a write that commits is on three disks.
//
// That takes four voters. A ledger that fewer have founded, or that an operator has recovered, has
// to grow first, and holds kGrowingKey until it has. Every write made here is conditional on that
// key's absence, so it does not matter what the writing node believes about the voters. Reads are
// always served. What the voters need in order to grow, such as registrations, bypasses this.
//
// In the same way, every change of a job, a token or a quota is conditional on the cluster being
// open. Such a transaction is known by its due mark (archive/keys.h), or by writing progress.
#pragma once

#include <atomic>

#include "ledger/ledger.h"
#include "ledger/tunables.h"

namespace harrow {

// The fewest voters whose quorum is three.
inline constexpr std::size_t kDurableVoters = kFullSet - 1;

// Only while there are fewer: their number. A recovery writes it before anybody else can reach the
// ledger. From then on it is written and deleted with the roster.
inline constexpr char kGrowingKey[] = "ledger/growing";

// From a recovery until the live nodes have put back what their disks hold (docs/archive.md). The
// ledger counts as growing meanwhile, however many vote.
inline constexpr char kRestoringKey[] = "ledger/restoring";
inline constexpr char kRestoringNotice[] =
    "the ledger has been recovered, and its jobs are being restored from the nodes' disks";

// While the cluster is closed: from before its last backup reads anything (docs/backup.md).
inline constexpr char kClosedKey[] = "backup/closed";
// Once it has been opened. Nodes that were started closed wait for this.
inline constexpr char kOpenedKey[] = "backup/opened";

// Throws Unavailable while the ledger is growing. For whoever confirms a change, or deletes a file,
// on the strength of a read alone: a write from before a recovery may be on one disk.
void require_durable(Ledger& ledger);

class DurableLedger : public Ledger {
 public:
  DurableLedger(Ledger& ledger, std::size_t founders)
      : ledger_(ledger), key_is_kept_(founders >= kDurableVoters) {}

  // While the ledger is growing, a write is "not sent". So is a change while the cluster is closed.
  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override { return ledger_.read_page(request); }
  Reads glance(const std::vector<std::string>& keys) override { return ledger_.glance(keys); }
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
  Ledger& ledger_;
  // A ledger of too few founders lacks the key until its first roster is written.
  std::atomic<bool> key_is_kept_;
};

}  // namespace harrow
