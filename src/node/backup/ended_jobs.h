// Tells which of a backup's ended jobs the ledger still has just so, without reading each of them.
//
// An ended job changes only in its end, its idempotency key and the calls that claim it. Deleting
// it removes the end. Its result's holders change too, but a restore ignores those.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "node/backup/folder.h"

namespace harrow::backup {

class EndedJobs {
 public:
  EndedJobs() = default;
  // Scans those three kinds of entry. Throws Unavailable.
  explicit EndedJobs(Ledger& ledger);

  bool have_unchanged(const Item& saved) const;

 private:
  std::vector<std::pair<Checksum, Checksum>> entries_;  // Of a job's id, and of an entry. Sorted.
};

}  // namespace harrow::backup
