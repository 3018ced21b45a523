// Who holds each blob that a job still needs: its submission, leaves, plans and large sums until it
// ends, and then its result alone. All throw Unavailable.
#pragma once

#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow {

struct BlobEntry {
  JobId job;
  BlobRecord blob;
  std::string key;
  Revision modified = 0;
};

// Up to `limit` entries whose keys follow `key`, as they are now. The empty key precedes all.
std::vector<BlobEntry> read_blobs_after(Ledger& ledger, const std::string& key, std::size_t limit);

std::optional<BlobEntry> read_blob(Ledger& ledger, const std::string& key);

std::vector<BlobEntry> read_blobs_of(Ledger& ledger, const JobId& job);

// What may still be asked of a job's blobs. Once `all` is false, it stays so.
struct BlobNeed {
  bool all = false;  // The job is being accepted, or has not ended as far as the archive knows.
  std::optional<BlobRecord> result;
  bool result_was_deleted = false;
  bool has_ended = false;      // And has not been deleted.
  bool is_unfinished = false;  // And has been accepted.
  bool is_due = false;         // Its last change is not yet archived.
  bool was_abandoned = false;  // Its files were stored, but it was never accepted.

  // The ledger has no record of the job. It may have lost it, so this says nothing about the files.
  bool is_unknown() const {
    return !all && !result && !result_was_deleted && !has_ended && !was_abandoned;
  }
};

// For jobs of which some blob has been seen, in their order and in one read.
std::vector<BlobNeed> read_blob_needs(Ledger& ledger, const std::vector<JobId>& jobs);

// For the transaction that drops a plan's sums: it lists the files of all the job's sums, as they
// are now. Nothing else tells a file that was dropped from one that is about to be committed.
Put listing_sum_files(Ledger& ledger, const JobId& job);

// Those of an unfinished job's `files` that are in that list, and that no record names any more.
std::set<Digest> dropped_sum_files(Ledger& ledger, const JobId& job, const std::set<Digest>& files);

// Keeps the records of the `most` newest abandoned jobs.
void trim_abandoned_jobs(Ledger& ledger, std::size_t most);

// The keys that a recovery must delete. Its log ends while these jobs were being accepted, so they
// may have been, and must not come to look abandoned.
std::vector<std::string> records_of_jobs_being_accepted(Ledger& ledger);

// False, with nothing changed, if the entry has changed or gone since it was read, or if one of the
// `fences` does not hold: copies that a repair made before a long pause may have been collected.
bool replace_holders(Ledger& ledger, const BlobEntry& entry, std::vector<NodeId> holders,
                     std::vector<Condition> fences);

// The same for several entries at once: `change` then holds only while this one is unchanged.
void add_new_holders(Transaction& change, const BlobEntry& entry, std::vector<NodeId> holders);

// What the repairer found in its last inventory.
struct FileCounts {
  std::uint64_t under_copied = 0;  // They have one or two good copies on live nodes.
  std::uint64_t lost = 0;          // They have none.
  std::uint64_t misplaced = 0;     // They have three, which could be further apart.

  bool operator==(const FileCounts&) const = default;
};

void publish_file_counts(Ledger& ledger, const FileCounts& counts, const Condition& in_office);
FileCounts read_file_counts(Ledger& ledger);

}  // namespace harrow
