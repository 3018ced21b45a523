#include "node/care/older_garbage.h"

#include <algorithm>
#include <array>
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

std::array<Path, 2> notes_on(const Path& store, const JobId& job) {
  const std::string name = store::checked_name(job);
  return {store / "results" / name, store / "accepted" / name};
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
         std::ranges::none_of(notes_on(store, job), file_exists);
} catch (const Corrupt&) {
  return false;
}

void remove_older_notes(const Path& store, const JobId& job) {
  for (const Path& note : notes_on(store, job)) store::discard(note);
}

}  // namespace harrow
