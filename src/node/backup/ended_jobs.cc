#include "node/backup/ended_jobs.h"

#include <algorithm>
#include <array>

#include "ledger/archive/keys.h"
#include "ledger/jobs/keys.h"
#include "node/backup/tunables.h"

namespace harrow::backup {
namespace {

std::array<std::string, 3> changing_keys_of(const JobId& job) {
  return {job_keys::end(job), job_keys::idempotency_of(job),
          archive::kCalls + archive::subject_of(job)};
}

Checksum checksum_of_entry(const std::string& key, const std::string& value) {
  return checksum(bytes_of(encode(std::pair(key, value))));
}

}  // namespace

EndedJobs::EndedJobs(Ledger& ledger) {
  for (const std::string& prefix : changing_keys_of({})) {
    // Ledger::scan() keeps to one revision, which a large ledger would not keep for long enough.
    for (PageRequest request{.prefix = prefix, .limit = kEndsPerPage};;) {
      const Page page = ledger.read_page(request);
      for (const Entry& entry : page.entries) {
        entries_.emplace_back(checksum(bytes_of(entry.key.substr(prefix.size()))),
                              checksum_of_entry(entry.key, entry.value));
      }
      if (!page.more) break;
      request.from = page.entries.back().key + '\0';
    }
  }
  std::ranges::sort(entries_);
}

bool EndedJobs::have_unchanged(const Item& saved) const {
  const std::optional<JobId> job = saved.job();
  if (!job || saved.snapshot.stage != archive::kEnded || !saved.lost.empty()) return false;
  const Checksum id = checksum(bytes_of(job->value));
  std::vector<std::pair<Checksum, Checksum>> had;
  for (const std::string& key : changing_keys_of(*job)) {
    const auto entry = saved.snapshot.entries.find(key);
    if (entry != saved.snapshot.entries.end())
      had.emplace_back(id, checksum_of_entry(key, entry->second));
  }
  std::ranges::sort(had);
  return std::ranges::equal(
      had, std::ranges::equal_range(entries_, id, {}, &std::pair<Checksum, Checksum>::first));
}

}  // namespace harrow::backup
