// The cluster's agreed state: ordered keys, transactions, leases. EtcdLedger is the real one, and
// MemoryLedger serves simulations; one test holds both to the same behaviour.
//
// Every read but a glance is linearizable: it sees all that committed before it began, or throws
// Unavailable.
// All of it may be called from any thread, and returns within a small multiple of kLedgerPatience.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/units.h"
#include "ledger/transaction.h"

namespace harrow {

struct PageRequest {
  std::string prefix;
  std::string from;  // The first key to consider; empty for the start of the prefix.
  std::size_t limit = 0;
  Revision revision = 0;  // 0 for the present. Old revisions stay readable for about a minute.
};

struct Page {
  std::vector<Entry> entries;  // In key order.
  bool more = false;
  Revision revision = 0;
  std::size_t total = 0;  // These entries, and all that follow them.
};

struct Change {
  enum class Kind { kPut, kDelete };

  Kind kind = Kind::kPut;
  Entry entry;  // Of a deletion, only `key` and `modified`.
};

class Ledger {
 public:
  using EntryVisitor = std::function<void(Entry)>;
  using ChangeVisitor = std::function<void(std::vector<Change>)>;

  virtual ~Ledger() = default;

  // Does not throw Unavailable: the verdict tells a failure from an unknown outcome.
  virtual Outcome commit(const Transaction& transaction) = 0;

  virtual Page read_page(const PageRequest& request) = 0;

  // The keys as one member has them, at a tenth of the cost of a read. That may be out of date, or
  // the word of a damaged member, so it must decide nothing but where to look, or to look no
  // further for now. Throws Unavailable.
  virtual Reads glance(const std::vector<std::string>& keys) { return get_all(keys); }

  // Passes on the changes under `prefix` later than `after`, in order, as they happen, and an
  // empty list now and then while there are none. It is one member's word, and a damaged member, or
  // one that lags at a compaction, may leave some out. Returns when stopped, and at any other time
  // it likes: read afresh and watch again.
  virtual void watch(const std::string& prefix, Revision after, const ChangeVisitor& visit,
                     std::stop_token stop) = 0;

  // A lease ends when revoked, or once it has gone unrenewed for its lifetime.
  virtual LeaseId grant_lease(std::chrono::seconds lifetime) = 0;
  // False if it has ended.
  virtual bool renew_lease(LeaseId lease) = 0;
  virtual void revoke_lease(LeaseId lease) = 0;

  std::optional<Entry> get(const std::string& key);

  // Several keys at one revision.
  std::vector<std::optional<Entry>> get_all(std::vector<std::string> keys);

  // A glance, for keys that should exist. Only their absence is confirmed.
  Reads glance_unless_absent(const std::vector<std::string>& keys);

  // Visits the keys under `prefix` in order, as they were at the revision returned. Holds only
  // `page_size` of them at a time; choose it so that a page stays under about 256 KiB.
  Revision scan(const std::string& prefix, const EntryVisitor& visit, std::size_t page_size = 128);

  // For callers who treat all trouble alike: the outcome is decided, or this throws Unavailable,
  // and then the transaction may or may not commit.
  Outcome commit_or_throw(const Transaction& transaction);
};

}  // namespace harrow
