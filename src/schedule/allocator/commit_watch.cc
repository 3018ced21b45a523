#include "schedule/allocator/commit_watch.h"

#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

constexpr std::size_t kJobsPerRead = 64;

}  // namespace

std::set<JobId> CommitWatch::look(Ledger& ledger, const Loans& loans, Seconds now) {
  // Gangs are stopped unsaved for a closure, so it must not be taken to last.
  if (closed_ || !read_at_ || now - *read_at_ >= kLookAtCommitsInterval) {
    // After a longer gap, the ledger or this node has stood still.
    read(ledger, loans, std::min(now - read_at_.value_or(now), 2 * kLookAtCommitsInterval));
    read_at_ = now;
  }
  std::set<JobId> silent;
  for (const auto& [job, watched] : jobs_) {
    const auto loan = loans.find(job);
    if (loan == loans.end() || loan->second.placement != watched.placement) continue;
    // A job that has never committed loses nothing by the change, unless all nodes are that slow.
    const bool is_new = watched.progress == 0 && loan->second.deposed.size() < kFaultyNodes;
    if (watched.silence >= kLedgerStallLimit / (is_new ? 2 : 1)) silent.insert(job);
  }
  return silent;
}

// The queue's entries are read too, only to show that they can be. The allocator gets them from a
// watch, which over a bad link would stand still without a word.
void CommitWatch::read(Ledger& ledger, const Loans& loans, Seconds elapsed) {
  const bool was_closed = std::exchange(closed_, !loans.empty() && ledger.get(kClosedKey));
  if (was_closed && !closed_) jobs_.clear();
  std::vector<JobId> coordinated;
  for (const auto& [job, loan] : loans) {
    if (loan.coordinator) coordinated.push_back(job);
  }
  std::map<JobId, Watched> seen;
  for (std::span<const JobId> rest = coordinated; !rest.empty();) {
    const std::span<const JobId> some = rest.first(std::min(kJobsPerRead, rest.size()));
    rest = rest.subspan(some.size());
    std::vector<std::string> keys;
    for (const JobId& job : some)
      keys.insert(keys.end(), {job_keys::progress(job), job_keys::queue(job)});
    const std::vector<std::optional<Entry>> entries = ledger.get_all(std::move(keys));
    for (std::size_t i = 0; i < some.size(); ++i) {
      Watched now{loans.at(some[i]).placement, entries[2 * i] ? entries[2 * i]->modified : 0};
      const auto before = jobs_.find(some[i]);
      if (before != jobs_.end() && before->second.placement == now.placement &&
          before->second.progress == now.progress) {
        now.silence = before->second.silence + elapsed;
      }
      seen[some[i]] = now;
    }
  }
  jobs_ = std::move(seen);
}

}  // namespace harrow::schedule
