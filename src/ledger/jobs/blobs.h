// Who holds each blob that a job still needs: its leaf file, plan and large sums until it ends,
// and then its result alone. All throw Unavailable.
#pragma once

#include <functional>

#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow {

struct BlobEntry {
  JobId job;
  BlobRecord blob;
  std::string key;
  Revision modified = 0;
};

using BlobVisitor = std::function<void(BlobEntry)>;

void scan_blobs(Ledger& ledger, const BlobVisitor& visit);
void scan_blobs_of(Ledger& ledger, const JobId& job, const BlobVisitor& visit);

// False, with nothing changed, if the entry has changed or gone since it was read.
bool replace_holders(Ledger& ledger, const BlobEntry& entry, std::vector<NodeId> holders);

}  // namespace harrow
