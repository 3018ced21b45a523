// How many changes of each kind the archive holds. Every node keeps the latest counts on its disk,
// so a recovery can tell what it has not found, even if no copy of that is left (docs/archive.md).
//
// Each count only grows, since a deleted job leaves its name. All throw Unavailable.
#pragma once

#include "ledger/archive/keys.h"
#include "ledger/ledger.h"

namespace harrow::archive {

// The Counts, as last taken.
inline constexpr char kCountsKey[] = "archive/counts";
// What the last recovery did not find, in words. Empty if it found all.
inline constexpr char kMissingKey[] = "archive/missing";
// The list of Counts by which it was judged. Nodes that start later may put more back.
inline constexpr char kExpectedKey[] = "archive/expected";

struct Numbers {
  std::uint64_t jobs = 0;
  std::uint64_t ends = 0;  // Of jobs, deleted or not.
  std::uint64_t deletions = 0;
  std::uint64_t tokens = 0;
  std::uint64_t revocations = 0;
  std::uint64_t quota_versions = 0;  // Their sum, which each change of a quota raises.

  bool operator==(const Numbers&) const = default;
};

struct Counts {
  JobId below;  // Only jobs with lower ids count, so that newer ones cannot stand in for lost ones.
  Numbers at_least;
};

// Leaves out whatever may not be archived yet, since no client has been told of that.
Counts count_archived(Ledger& ledger);

// What the ledger lacks, by the highest of `earlier`. Empty if nothing.
std::string describe_missing(Ledger& ledger, const std::vector<Counts>& earlier);

}  // namespace harrow::archive
