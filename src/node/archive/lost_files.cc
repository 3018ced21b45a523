#include "node/archive/lost_files.h"

#include <algorithm>

#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "node/archive/writer.h"
#include "node/tunables.h"

namespace harrow::archive {
namespace {

// Each with only the holders that say now that they have it.
std::vector<StoredBlob> with_present_holders(const NodeParts& parts,
                                             std::vector<StoredBlob> files) {
  std::set<NodeId> holders;
  for (const StoredBlob& file : files) holders.insert(file.holders.begin(), file.holders.end());
  const std::vector<Peer> live = peers_of(find_live_nodes(parts.ledger, holders));
  MissingCopies missing = parts.blobs.look_for_copies(files, live);
  for (StoredBlob& file : files) {
    std::erase_if(file.holders, [&](const NodeId& holder) {
      return std::ranges::count(live, holder, &Peer::id) == 0 || missing.silent.contains(holder) ||
             missing.blobs[file.blob].contains(holder);
    });
  }
  return files;
}

}  // namespace

LostFiles find_lost_files(const NodeParts& parts, const std::string& after) {
  const std::vector<BlobEntry> page = read_blobs_after(parts.ledger, after, kBlobsPerPage);
  if (page.empty()) return {};
  std::vector<StoredBlob> files;
  for (const BlobEntry& entry : page) {
    // Sums are computed again, and the archive is written again.
    if (entry.key.starts_with(job_keys::sum_blobs(entry.job)) || entry.key == blob_key(entry.job)) {
      continue;
    }
    files.push_back(stored_blob(entry.job, entry.blob));
  }
  LostFiles lost{.last_key = page.back().key};
  for (const StoredBlob& file : with_present_holders(parts, std::move(files))) {
    if (file.holders.empty()) lost.jobs.insert(file.blob.job);
  }
  return lost;
}

}  // namespace harrow::archive
