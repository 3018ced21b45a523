#include "ledger/users/storage.h"

#include <map>

#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/users/tunables.h"

namespace harrow {
namespace {

// Reads a key of each job, a few at a time, and visits those that exist.
template <typename Record, typename Jobs, typename Visit>
void visit_each(Ledger& ledger, const Jobs& jobs, std::string (*key_of)(const JobId&),
                Visit visit) {
  for (auto next = jobs.begin(); next != jobs.end();) {
    auto job = next;
    std::vector<std::string> keys;
    for (; next != jobs.end() && keys.size() < kJobsPerStorageRead; ++next) {
      keys.push_back(key_of(next->first));
    }
    for (const std::optional<Entry>& entry : ledger.get_all(std::move(keys))) {
      if (entry) visit(*job, decode<Record>(entry->value));
      ++job;
    }
  }
}

// By user. The unfinished jobs come first, so that one which ends meanwhile is not missed.
std::map<std::string, Bytes> count_holdings(Ledger& ledger) {
  std::map<std::string, Bytes> held;
  std::set<JobId> counted;
  visit_each<Bytes>(ledger, read_unfinished_jobs(ledger), job_keys::storage,
                    [&](const auto& job, Bytes bytes) {
                      held[job.second] += bytes;
                      counted.insert(job.first);
                    });
  std::map<JobId, Bytes> results;
  const auto add_results = [&] {
    visit_each<JobRecord>(
        ledger, std::exchange(results, {}), job_keys::record,
        [&](const auto& job, const JobRecord& record) { held[record.owner] += job.second; });
  };
  ledger.scan(job_keys::kBlobs, [&](const Entry& entry) {
    const JobId job = job_keys::job_in(entry.key, job_keys::kBlobs);
    if (entry.key != job_keys::result_blob(job) || counted.contains(job)) return;
    results[job] = decode<BlobRecord>(entry.value).size;
    if (results.size() == kJobsPerStorageRead) add_results();
  });
  add_results();
  return held;
}

std::string bound_key(const std::string& user) {
  return "users/storage/" + user;
}

}  // namespace

Put recounting_storage(const std::string& user) {
  return {bound_key(user), encode(std::numeric_limits<Bytes>::max() / 2)};
}

Put claim_storage(Ledger& ledger, const NewJob& job, Bytes capacity) {
  const std::string& user = job.record.owner;
  const std::string key = bound_key(user);
  const Bytes bound = decode_entry<Bytes>(ledger.get(key)).value_or(0) + job.storage;
  if (bound <= capacity / kUsersOfUncountedStorage) return {key, encode(bound)};

  Bytes own = 0, left = capacity;
  for (const auto& [owner, bytes] : count_holdings(ledger)) {
    if (owner == user) {
      own = bytes;
    } else {
      left -= std::min(left, bytes);
    }
  }
  if (own == 0 || own + job.storage <= left / 2) return {key, encode(own + job.storage)};
  throw Refused(
      "the results and unfinished jobs of {} take {}, and this job would add {}, but one user may "
      "have only half of the {} that the others leave of the disks; delete some jobs, or submit "
      "again when some have ended",
      user, format_bytes(own), format_bytes(job.storage), format_bytes(left));
}

}  // namespace harrow
