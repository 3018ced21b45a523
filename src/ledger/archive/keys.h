// Where the archive's bookkeeping lies in the ledger: docs/formats/archive.md.
#pragma once

#include <string>

#include "ledger/transaction.h"

namespace harrow::archive {

// What a client is told about: a job, a token or a user's quota. It is a kind, and then a name.
using Subject = std::string;

inline constexpr char kJobKind[] = "job/";
inline constexpr char kQuotaKind[] = "quota/";
inline constexpr char kTokenKind[] = "token/";
// Names nothing, and sorts after all others.
inline constexpr char kLastSubject[] = "~";

inline Subject subject_of(const JobId& job) {
  return kJobKind + job.value;
}

// Then a subject, whose last change is in no archive file.
inline constexpr char kDue[] = "archive/due/";
// Then a subject, whose volume must be written again.
inline constexpr char kStale[] = "archive/stale/";
// Then the last subject of a volume. The value is the last subject of the volume before.
inline constexpr char kVolumes[] = "archive/volume/";

// Then a subject: the Claims of the latest calls that made or changed it (ledger/calls.h).
inline constexpr char kCalls[] = "archive/calls/";

// Written with everything that is put back from the archive.
inline constexpr char kRestoredKey[] = "archive/restored";
// Then a node, which has put back all that it holds since the last recovery.
inline constexpr char kHeard[] = "archive/heard/";

// For every transaction that changes what a client would be told of `subject`.
inline Put due_mark(const Subject& subject) {
  return {kDue + subject, ""};
}

}  // namespace harrow::archive
