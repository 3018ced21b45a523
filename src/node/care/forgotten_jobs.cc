#include "node/care/forgotten_jobs.h"

#include <spdlog/spdlog.h>

#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"

namespace harrow {
namespace {

bool has_heard_of(Ledger& ledger, const JobId& job) {
  const Reads entries = ledger.get_all({job_keys::record(job), job_keys::deleted(job)});
  return entries[0] || entries[1];
}

}  // namespace

ForgottenJobs::ForgottenJobs(Ledger& ledger, const BlobStore& blobs, const Path& store)
    : ledger_(ledger), blobs_(blobs), file_(store / "forgotten") {
  try {
    list_ = decode<List>(read_file(file_));
  } catch (const Error& error) {
    spdlog::debug("this disk has seen no recovery: {}", error.what());
  }
}

void ForgottenJobs::note_era(Era era) {
  if (era <= list_.era) return;
  require_durable(ledger_);  // By then it has been restored.
  List list{era};
  for (const JobId& job : blobs_.jobs()) {
    if (!has_heard_of(ledger_, job)) list.jobs.insert(job);
  }
  for (const JobId& job : list.jobs) {
    spdlog::warn(
        "job {}: the recovered ledger does not know it, so its files stay in {} until you "
        "remove them",
        job, (file_.parent_path() / "blobs" / job.value).string());
  }
  keep(std::move(list));
}

bool ForgottenJobs::keeps(const JobId& job) {
  if (!list_.jobs.contains(job)) return false;
  if (!has_heard_of(ledger_, job)) return true;
  List list = list_;
  list.jobs.erase(job);
  keep(std::move(list));
  return false;
}

void ForgottenJobs::keep(List list) {
  list_ = std::move(list);
  try {
    write_file_durably(file_, encode(list_));
  } catch (const Unavailable& error) {
    spdlog::warn("the jobs that the ledger has forgotten are not recorded: {}", error.what());
  }
}

}  // namespace harrow
