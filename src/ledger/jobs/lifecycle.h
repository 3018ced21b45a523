// A job's beginning and end. Each is one transaction, and safe to repeat. All throw Unavailable if
// the ledger does not say what became of it.
#pragma once

#include "base/error.h"
#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow {

struct StoredPlan {
  JobRecord record;
  BlobRecord leaves;  // Both are already synced on their holders.
  BlobRecord plan;
};

// What a job was submitted as. It is kept with the job's idempotency key.
struct Fingerprints {
  Checksum upload = 0;   // Of its very bytes.
  Checksum request = 0;  // Of their meaning: see node/accept/fingerprint.h.
};

struct KeyOfJob {
  static constexpr std::size_t kFirstFields = 2;

  std::string key;  // In the ledger.
  Fingerprints fingerprints;
  // An id that was drawn after the key was last freed, as the job's own need not have been. Of the
  // jobs that have had the key, the last has the greatest. Empty in format 7.
  JobId turn;
};

struct JobFinish {
  Progress progress;
  JobEnd end;  // Its result is in the ledger itself.
};

struct NewJob {
  JobRecord record;
  BlobRecord leaves;  // As in StoredPlan.
  BlobRecord plan;
  BlobRecord submission;               // If its record has one.
  std::optional<StoredPlan> fallback;  // Only if it has none.
  std::string idempotency_key;         // Empty for none. Each owner has keys of their own.
  Fingerprints fingerprints;
  // Empty for none. Shared by the attempts of one call of a client, and never used again.
  std::string call;
  Bytes storage = 0;  // Of one copy of each of its files, and its result: see users/storage.h.
  std::optional<JobFinish> finish;  // If it is done already. It then has no files.
};

// Ids rise with the ledger's revision, so a job that is submitted after another has been accepted
// has the greater id, whatever the nodes' clocks say. Keys, and so lists, are in that order.
JobId new_job_id(Ledger& ledger);
bool is_job_id(const JobId& job);
// Keeps that so for a job from a ledger whose revisions had come further.
void keep_new_ids_above(Ledger& ledger, const JobId& job);
// No job is then created with an id that was taken before. Its submission is Unavailable.
void withdraw_unused_ids(Ledger& ledger);
// For a recovery: new jobs also come after those that it has missed, and that may yet be put back.
void begin_ids_of_era(Ledger& ledger, std::uint32_t era);

// Returns the job's id, or that of the job that the key or the call already made.
// `with` is the caller's part
// of the transaction; if only its conditions fail, this throws Unavailable.
JobId create_job(Ledger& ledger, const NewJob& job, Transaction with = {});
// The same, but it then returns nothing.
std::optional<JobId> try_to_create_job(Ledger& ledger, const NewJob& job, Transaction with);
Unavailable not_accepted(const JobId& job);

std::optional<JobId> find_job_by_key(Ledger& ledger, const std::string& owner,
                                     const std::string& idempotency_key);

// Nothing if the job has no key, or has been deleted.
std::optional<Fingerprints> read_fingerprints(Ledger& ledger, const JobId& job);

// The job that a call was answered with, even if that has been deleted since.
std::optional<JobId> find_job_by_call(Ledger& ledger, const std::string& owner,
                                      const std::string& call);
// For a call that did not create its job, but found it by its key.
void note_call(Ledger& ledger, const std::string& owner, const std::string& call, const JobId& job);

// Does nothing to a job that has ended, or is unknown.
void cancel_job(Ledger& ledger, const JobId& job);

// Forgets a job, its result and its key. False, with nothing changed, unless it has ended.
bool delete_job(Ledger& ledger, const JobId& job);

// Ends a job that has not ended, and drops all that only served to run it. No coordinator can
// write after this.
Transaction ending(const JobId& job, const JobEnd& end);

// The parts of creating, ending and deleting a job that restoring one shares: ledger/archive/.
QueueEntry queue_entry_of(const JobRecord& record);
std::vector<Put> queueing(const JobRecord& record);
Transaction dropping_work(const JobId& job);
std::vector<std::string> lasting_keys_of(const JobId& job, const std::string& owner,
                                         const std::optional<KeyOfJob>& key);

}  // namespace harrow
