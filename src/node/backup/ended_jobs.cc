#include "node/backup/ended_jobs.h"

#include <algorithm>

#include "ledger/archive/keys.h"
#include "ledger/jobs/keys.h"
#include "node/backup/tunables.h"

namespace harrow::backup {
namespace {

void add_unchanged(Ledger& ledger, std::span<const Item> saved, std::set<archive::Subject>& found) {
  std::vector<std::string> keys;
  std::vector<const archive::Snapshot*> owners;
  for (const Item& item : saved) {
    const std::optional<JobId> job = item.job();
    if (!job || item.snapshot.stage != archive::kEnded || !item.lost.empty()) continue;
    keys.insert(keys.end(),
                {job_keys::record(*job), job_keys::end(*job), job_keys::idempotency_of(*job),
                 archive::kCalls + item.snapshot.subject});
    owners.resize(keys.size(), &item.snapshot);
    found.insert(item.snapshot.subject);
  }
  if (keys.empty()) return;
  const Reads present = ledger.get_all(keys);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const std::optional<Entry>& now = present[i];
    const auto had = owners[i]->entries.find(keys[i]);
    const bool is_same = had == owners[i]->entries.end() ? !now : now && now->value == had->second;
    if (!is_same) found.erase(owners[i]->subject);
  }
}

}  // namespace

std::set<archive::Subject> unchanged_among(Ledger& ledger, std::span<const Item> saved) {
  std::set<archive::Subject> found;
  for (std::size_t first = 0; first < saved.size(); first += kEndsPerRead)
    add_unchanged(ledger, saved.subspan(first, std::min(kEndsPerRead, saved.size() - first)),
                  found);
  return found;
}

}  // namespace harrow::backup
