#include "schedule/passing_on.h"

#include "ledger/jobs/keys.h"

namespace harrow::schedule {

Transaction passing_on(Ledger& ledger, const JobId& job, const Digest& plan, const Heirs& heirs) {
  Transaction change;
  ledger.scan(job_keys::checkpoints(job), [&](const Entry& entry) {
    auto manifest = decode<Manifest>(entry.value);
    const auto found = heirs.find(manifest.id);
    if (found == heirs.end()) throw Unavailable("a checkpoint has come since planning began");
    change.conditions.push_back(modified_at(entry.key, entry.modified));
    const std::optional<Heir>& heir = found->second;
    if (!heir) return change.deletes.push_back(entry.key);
    manifest.plan = plan;
    manifest.position = heir->position;
    manifest.step = heir->step;
    manifest.inheritance = heir->inheritance;
    change.puts.push_back({entry.key, encode(manifest)});
  });
  return change;
}

}  // namespace harrow::schedule
