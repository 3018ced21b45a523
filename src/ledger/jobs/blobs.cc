#include "ledger/jobs/blobs.h"

#include "ledger/jobs/keys.h"

namespace harrow {

std::vector<BlobEntry> read_blobs_after(Ledger& ledger, const std::string& key, std::size_t limit) {
  const std::string from = key.empty() ? key : key + '\0';
  std::vector<BlobEntry> blobs;
  for (const Entry& entry : ledger.read_page({job_keys::kBlobs, from, limit}).entries) {
    blobs.push_back({.job = job_keys::job_in(entry.key, job_keys::kBlobs),
                     .blob = decode<BlobRecord>(entry.value),
                     .key = entry.key,
                     .modified = entry.modified});
  }
  return blobs;
}

BlobNeed read_blob_need(Ledger& ledger, const JobId& job) {
  const auto entries = ledger.get_all(
      {job_keys::accepting(job), job_keys::plan_hash(job), job_keys::result_blob(job)});
  return {.all = entries[0] || entries[1], .result = decode_entry<BlobRecord>(entries[2])};
}

bool replace_holders(Ledger& ledger, const BlobEntry& entry, std::vector<NodeId> holders,
                     const Condition& fence) {
  const BlobRecord record{entry.blob.digest, entry.blob.size, std::move(holders)};
  return ledger
      .commit_or_throw({.conditions = {modified_at(entry.key, entry.modified), fence},
                        .puts = {{entry.key, encode(record)}}})
      .committed();
}

}  // namespace harrow
