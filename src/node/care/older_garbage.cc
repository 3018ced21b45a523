#include "node/care/older_garbage.h"

#include <set>

#include "ledger/jobs/keys.h"
#include "ledger/roster.h"
#include "store/folders.h"

namespace harrow {
namespace {

// The jobs that the last recovery which an earlier release saw had lost.
struct Forgotten {
  Era era = 0;
  std::set<JobId> jobs;
};

Path note_of_result(const Path& store, const JobId& job) {
  return store / "results" / store::checked_name(job);
}

}  // namespace

bool is_older_garbage(Ledger& ledger, const BlobStore& blobs, const Path& store,
                      const JobId& job) try {
  const Reads entries = ledger.get_all({job_keys::kRecordedFrom, kRosterKey});
  if (!entries[0] || job.value >= entries[0]->value) return false;
  const Path list = store / "forgotten";
  const auto forgotten = file_exists(list) ? decode<Forgotten>(read_file(list)) : Forgotten{};
  // A later recovery may have lost jobs of which there is no note.
  return forgotten.era == decode_entry<Roster>(entries[1]).value_or(Roster{}).era &&
         !forgotten.jobs.contains(job) && !blobs.was_sent_result(job) &&
         !blobs.was_told_of_acceptance(job) && !file_exists(note_of_result(store, job));
} catch (const Corrupt&) {
  return false;
}

void remove_older_notes(const Path& store, const JobId& job) {
  store::discard(note_of_result(store, job));
}

}  // namespace harrow
