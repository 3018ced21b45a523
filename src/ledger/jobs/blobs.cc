#include "ledger/jobs/blobs.h"

#include "ledger/archive/keys.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

constexpr char kFileCountsKey[] = "care/files";

BlobEntry blob_entry_of(const Entry& entry) {
  return {.job = job_keys::job_in(entry.key, job_keys::kBlobs),
          .blob = decode<BlobRecord>(entry.value),
          .key = entry.key,
          .modified = entry.modified};
}

// So that the list of the most sums that a job can have fits a transaction.
std::uint64_t short_name_of(const Digest& digest) {
  return checksum(bytes_of(digest.hex()));
}

}  // namespace

std::vector<BlobEntry> read_blobs_after(Ledger& ledger, const std::string& key, std::size_t limit) {
  const std::string from = key.empty() ? key : key + '\0';
  std::vector<BlobEntry> blobs;
  for (const Entry& entry : ledger.read_page({job_keys::kBlobs, from, limit}).entries) {
    blobs.push_back(blob_entry_of(entry));
  }
  return blobs;
}

std::optional<BlobEntry> read_blob(Ledger& ledger, const std::string& key) {
  const std::optional<Entry> entry = ledger.get(key);
  return entry ? std::optional(blob_entry_of(*entry)) : std::nullopt;
}

std::vector<BlobEntry> read_blobs_of(Ledger& ledger, const JobId& job) {
  std::vector<BlobEntry> blobs;
  ledger.scan(job_keys::kBlobs + job.value + "/",
              [&](const Entry& entry) { blobs.push_back(blob_entry_of(entry)); });
  return blobs;
}

std::vector<BlobNeed> read_blob_needs(Ledger& ledger, const std::vector<JobId>& jobs) {
  enum Part {
    kAccepting,
    kPlanHash,
    kResultBlob,
    kDeletedResult,
    kEnd,
    kDue,
    kUnfinished,
    kUnaccepted,
    kParts
  };
  std::vector<std::string> keys;
  for (const JobId& job : jobs) {
    keys.insert(keys.end(), {job_keys::accepting(job), job_keys::plan_hash(job),
                             job_keys::result_blob(job), job_keys::deleted(job), job_keys::end(job),
                             archive::kDue + archive::subject_of(job), job_keys::unfinished(job),
                             job_keys::unaccepted(job)});
  }
  const auto entries = ledger.get_all(std::move(keys));
  std::vector<BlobNeed> needs;
  for (auto parts = entries.begin(); parts != entries.end(); parts += kParts) {
    needs.push_back({.all = parts[kAccepting] || parts[kPlanHash] || parts[kUnfinished] ||
                            (parts[kEnd] && parts[kDue]),
                     .result = decode_entry<BlobRecord>(parts[kResultBlob]),
                     .result_was_deleted = parts[kDeletedResult].has_value(),
                     .has_ended = parts[kEnd].has_value(),
                     .is_unfinished = parts[kPlanHash].has_value(),
                     .is_due = parts[kDue].has_value(),
                     .was_abandoned = parts[kUnaccepted] && !parts[kAccepting]});
  }
  return needs;
}

Put listing_sum_files(Ledger& ledger, const JobId& job) {
  std::set<std::uint64_t> names;
  ledger.scan(job_keys::sum_blobs(job), [&](const Entry& entry) {
    names.insert(short_name_of(decode<BlobRecord>(entry.value).digest));
  });
  return {job_keys::dropped_sums(job), encode(names)};
}

std::set<Digest> dropped_sum_files(Ledger& ledger, const JobId& job,
                                   const std::set<Digest>& files) {
  const auto listed =
      decode_entry<std::set<std::uint64_t>>(ledger.get(job_keys::dropped_sums(job)));
  std::set<Digest> dropped;
  for (const Digest& file : files) {
    if (listed && listed->contains(short_name_of(file))) dropped.insert(file);
  }
  if (dropped.empty()) return {};
  ledger.scan(job_keys::kBlobs + job.value + "/",
              [&](const Entry& entry) { dropped.erase(decode<BlobRecord>(entry.value).digest); });
  return dropped;
}

void trim_abandoned_jobs(Ledger& ledger, std::size_t most) {
  while (true) {
    const std::size_t total = ledger.read_page({.prefix = job_keys::kUnaccepted, .limit = 1}).total;
    if (total <= most) return;
    const std::size_t excess = std::min(total - most, kMaxOperations / 4);
    Transaction trim;
    for (Entry& entry :
         ledger.read_page({.prefix = job_keys::kUnaccepted, .limit = excess}).entries) {
      trim.deletes.push_back(std::move(entry.key));
    }
    ledger.commit_or_throw(trim);
  }
}

std::vector<std::string> records_of_jobs_being_accepted(Ledger& ledger) {
  std::vector<std::string> keys;
  ledger.scan(job_keys::kAccepting, [&](const Entry& mark) {
    keys.push_back(job_keys::unaccepted(job_keys::job_in(mark.key, job_keys::kAccepting)));
  });
  return keys;
}

bool replace_holders(Ledger& ledger, const BlobEntry& entry, std::vector<NodeId> holders,
                     std::vector<Condition> fences) {
  Transaction change{.conditions = std::move(fences)};
  add_new_holders(change, entry, std::move(holders));
  return ledger.commit_or_throw(change).committed();
}

void add_new_holders(Transaction& change, const BlobEntry& entry, std::vector<NodeId> holders) {
  const BlobRecord record{entry.blob.digest, entry.blob.size, std::move(holders)};
  change.conditions.push_back(modified_at(entry.key, entry.modified));
  change.puts.push_back({entry.key, encode(record)});
}

// A cluster that has never lacked a copy has no such key.
void publish_file_counts(Ledger& ledger, const FileCounts& counts, const Condition& in_office) {
  if (read_file_counts(ledger) == counts) return;
  ledger.commit_or_throw({.conditions = {in_office}, .puts = {{kFileCountsKey, encode(counts)}}});
}

FileCounts read_file_counts(Ledger& ledger) {
  return decode_entry<FileCounts>(ledger.get(kFileCountsKey)).value_or(FileCounts{});
}

}  // namespace harrow
