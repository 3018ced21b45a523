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

struct NewJob {
  JobRecord record;
  BlobRecord leaves;  // As in StoredPlan.
  BlobRecord plan;
  std::optional<StoredPlan> fallback;
  std::string idempotency_key;  // Empty for none. Each owner has keys of their own.
};

// Returns the job's id, or that of the job that the key already made. `with` is the caller's part
// of the transaction; if only its conditions fail, this throws Unavailable.
JobId create_job(Ledger& ledger, const NewJob& job, Transaction with = {});
// The same, but it then returns nothing.
std::optional<JobId> try_to_create_job(Ledger& ledger, const NewJob& job, Transaction with);
Unavailable not_accepted(const JobId& job);

std::optional<JobId> find_job_by_key(Ledger& ledger, const std::string& owner,
                                     const std::string& idempotency_key);

// Does nothing to a job that has ended, or is unknown.
void cancel_job(Ledger& ledger, const JobId& job);

// Forgets a job, its result and its key. False, with nothing changed, unless it has ended.
bool delete_job(Ledger& ledger, const JobId& job);

// Gives a job its second plan, and drops the sums and checkpoints of the first. It has no
// conditions, and leaves the job's progress to the caller. No coordinator of the first plan can
// write after this.
Transaction falling_back(const Fallback& fallback);

// Ends a job that has not ended, and drops all that only served to run it. No coordinator can
// write after this.
Transaction ending(const JobId& job, const JobEnd& end);

}  // namespace harrow
