// The archive is a second home for jobs, tokens and quotas, on other disks than the voters'
// (docs/archive.md). This is what it holds of each, and how that leaves and re-enters the ledger.
//
// A subject only moves forward, and a snapshot is taken only of what has committed. So a snapshot
// that is ahead of the ledger proves that the ledger has gone back, and snapshots may be put back
// in any order, by anybody, any number of times. All that use the ledger throw Unavailable.
#pragma once

#include <map>

#include "base/codec.h"
#include "ledger/archive/keys.h"
#include "ledger/ledger.h"

namespace harrow::archive {

// How far a subject has come. A quota's is its version.
using Stage = std::uint64_t;
inline constexpr Stage kUnknown = 0;
inline constexpr Stage kCreated = 1;  // A job is accepted, or a token issued.
inline constexpr Stage kEnded = 2;    // A job is done, failed or cancelled, or a token revoked.
inline constexpr Stage kDeleted = 3;

struct Snapshot {
  Subject subject;
  Stage stage = kUnknown;
  std::map<std::string, std::string> entries;  // The ledger's keys and values.
};

template <typename Record>
std::optional<Record> record_at(const Snapshot& snapshot, const std::string& key) {
  const auto entry = snapshot.entries.find(key);
  if (entry == snapshot.entries.end()) return std::nullopt;
  return decode<Record>(entry->second);
}

// Whether `snapshot` is to take the place of the ledger's. A job that a ledger which had gone back
// has ended a second time gets back its first result or cancellation.
bool is_ahead(const Snapshot& snapshot, const Snapshot& present);

// A subject as the ledger has it.
struct Standing {
  Snapshot snapshot;
  Revision due = 0;  // When these marks were set. Zero without them.
  Revision stale = 0;
};

struct ArchiveFile {
  // The ledger takes up the file only while this key is unchanged. Once it has changed, a file that
  // the ledger does not name never will be named.
  std::string guard;
  Revision guard_revision = 0;
  std::vector<Snapshot> snapshots;
};

// In the order of `subjects`.
std::vector<Standing> read_standings(Ledger& ledger, const std::vector<Subject>& subjects);

// All that this reads of one subject, unless that is an unfinished job.
std::vector<std::string> keys_of_standing(const Subject& subject);

// The first `limit` of those that follow `after`, in order. Deleted jobs are among them.
std::vector<Subject> list_subjects(Ledger& ledger, const Subject& after, std::size_t limit);

// Brings the ledger up to `snapshot`. False if it had come that far already. An unfinished job
// starts from its beginning. Blobs get the holders that they had then.
bool put_back(Ledger& ledger, const Snapshot& snapshot);
void put_back_all(Ledger& ledger, std::span<const Snapshot> snapshots);
// One try, in one transaction with `with`, whose puts replace any of the same keys. False if a
// condition failed. No two of the jobs may have the same idempotency key.
bool try_to_put_back(Ledger& ledger, std::span<const Snapshot> snapshots, const Transaction& with);

// The ledger's key that the job's idempotency key stands for, if it has one.
std::optional<std::string> idempotency_key_in(const Snapshot& snapshot);

// For one from outside the cluster. Throws Corrupt unless it has the keys of its subject, and no
// others.
void check_snapshot(const Snapshot& snapshot);

}  // namespace harrow::archive
