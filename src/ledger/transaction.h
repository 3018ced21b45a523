// A change to the ledger, as a plain value: if every condition holds, all of it happens at one
// revision; otherwise none of it does. Keys and values are any bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace harrow {

// The ledger's clock. Every transaction that changes something raises it by one.
using Revision = std::uint64_t;

// Keys put under a lease vanish when it ends. The default is no lease.
using LeaseId = Id<struct LeaseTag, std::int64_t>;

struct Entry {
  std::string key;
  std::string value;
  Revision created = 0;
  Revision modified = 0;
  LeaseId lease;

  bool operator==(const Entry&) const = default;
};

struct Condition {
  enum class Kind { kCreatedAt, kModifiedAt, kValueIs };

  Kind kind = Kind::kCreatedAt;
  std::string key;
  Revision revision = 0;  // An absent key counts as created and modified at 0.
  std::string value;      // An absent key has no value, not even the empty one.
};

inline Condition created_at(std::string key, Revision revision) {
  return {Condition::Kind::kCreatedAt, std::move(key), revision};
}

inline Condition modified_at(std::string key, Revision revision) {
  return {Condition::Kind::kModifiedAt, std::move(key), revision};
}

inline Condition absent(std::string key) {
  return created_at(std::move(key), 0);
}

inline Condition value_is(std::string key, std::string value) {
  return {Condition::Kind::kValueIs, std::move(key), 0, std::move(value)};
}

struct Put {
  std::string key;
  std::string value;
  LeaseId lease;
};

// No key may be put twice, or both put and deleted. At most kMaxOperations conditions, as many
// other operations, and kMaxTransactionBytes (ledger/tunables.h).
struct Transaction {
  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deletes;
  std::vector<std::string> prefix_deletes;
  // Read at the same revision, after the changes, and also when a condition fails.
  std::vector<std::string> reads;

  bool only_reads() const { return puts.empty() && deletes.empty() && prefix_deletes.empty(); }
};

enum class Verdict {
  kCommitted,
  kRejected,  // A condition failed, or a put named a lease that has ended. Nothing changed.
  kNotSent,   // No member took it. Nothing changed, and nothing will.
  kUnknown,   // It may have committed, and it may yet, at any later time while its conditions hold.
};

using Reads = std::vector<std::optional<Entry>>;

struct Outcome {
  Verdict verdict = Verdict::kUnknown;
  Revision revision = 0;  // Only when committed, or rejected by a condition.
  Reads reads;            // Likewise; one for each of Transaction::reads.
  std::string reason;     // Why it was not sent, or is unknown.

  bool committed() const { return verdict == Verdict::kCommitted; }
  bool decided() const { return committed() || verdict == Verdict::kRejected; }
};

}  // namespace harrow
