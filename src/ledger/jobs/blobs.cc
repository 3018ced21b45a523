#include "ledger/jobs/blobs.h"

#include "ledger/jobs/keys.h"

namespace harrow {
namespace {

void scan_under(Ledger& ledger, const std::string& prefix, const BlobVisitor& visit) {
  ledger.scan(prefix, [&](Entry entry) {
    visit({.job = job_keys::job_in(entry.key, job_keys::kBlobs),
           .blob = decode<BlobRecord>(entry.value),
           .key = entry.key,
           .modified = entry.modified});
  });
}

}  // namespace

void scan_blobs(Ledger& ledger, const BlobVisitor& visit) {
  scan_under(ledger, job_keys::kBlobs, visit);
}

void scan_blobs_of(Ledger& ledger, const JobId& job, const BlobVisitor& visit) {
  scan_under(ledger, job_keys::kBlobs + job.value + "/", visit);
}

bool replace_holders(Ledger& ledger, const BlobEntry& entry, std::vector<NodeId> holders) {
  const BlobRecord record{entry.blob.digest, entry.blob.size, std::move(holders)};
  return ledger
      .commit_or_throw({.conditions = {modified_at(entry.key, entry.modified)},
                        .puts = {{entry.key, encode(record)}}})
      .committed();
}

}  // namespace harrow
