// The jobs of which this disk has a copy that the ledger once named as their result. A ledger that
// has been restored from a backup may know such a job as unfinished, or not at all, and the copies
// are then all that is left of it. So they go only when the ledger says that they were deleted.
//
// A copy that is too new for that was noted as it came. It stays if the ledger knows nothing at all
// of its job. So do the files of a job that is known to have been accepted, which the archive will
// bring back.
#pragma once

#include <set>

#include "ledger/jobs/blobs.h"
#include "store/blob_store.h"

namespace harrow {

// Durably, if this store has files of the job. Throws Unavailable.
void note_accepted(const Path& store, const JobId& job);

// For one thread. It keeps a file for each job in store/results, or store/accepted.
class KnownResults {
 public:
  KnownResults(const BlobStore& blobs, Path store) : blobs_(blobs), store_(std::move(store)) {}

  // Takes note of what the ledger says. True if it has lost their job, or a result among them.
  bool is_lost_from_ledger(const JobId& job, const std::vector<LocalBlob>& copies,
                           const BlobNeed& need);

 private:
  bool was_accepted_and_is_unknown(const JobId& job, const BlobNeed& need) const;
  void report(const JobId& job, const Path& kept);

  const BlobStore& blobs_;
  const Path store_;
  std::set<JobId> reported_;
};

}  // namespace harrow
