#include "schedule/notice_cost.h"

#include <algorithm>

#include "ledger/durable_ledger.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"

namespace harrow::schedule {
namespace {

// While its backup is being written the closure has a lease, and may yet end with all gangs intact.
bool is_closed_for_good(Ledger& ledger) {
  const std::optional<Entry> closure = ledger.get(kClosedKey);
  return closure && closure->lease == LeaseId{};
}

}  // namespace

// A coordinator records a loss no later than it gives the nodes back, so the loans are read first.
std::set<JobId> NoticeCost::follow_work(Ledger& ledger) {
  std::set<JobId> working;
  ledger.scan(job_keys::kLoans, [&](const Entry& entry) {
    const auto loan = decode<Loan>(entry.value);
    if (loan.nodes_out().contains(node_) || (loan.coordinator && loan.coordinator->id == node_))
      working.insert(job_keys::job_in(entry.key, job_keys::kLoans));
  });
  closed_throughout_ = closed_throughout_ && is_closed_for_good(ledger);
  std::set<JobId> jobs = working;
  for (const auto& [job, losses] : followed_) jobs.insert(job);
  for (const JobId& job : jobs) {
    const auto progress =
        decode_entry<Progress>(ledger.get(job_keys::progress(job))).value_or(Progress{});
    const Losses now{progress.recoveries, progress.lost_to_recalls};
    const Losses before = std::exchange(followed_.try_emplace(job, now).first->second, now);
    if (now.recoveries > before.recoveries || now.to_recalls > before.to_recalls)
      set_back_.insert(job);
    if (working.contains(job)) continue;
    // Its gang has ended with its coordinator, which could record nothing.
    if (!closed_throughout_ && is_in_a_listed_gang(ledger, job)) set_back_.insert(job);
    followed_.erase(job);
  }
  return working;
}

bool NoticeCost::is_in_a_listed_gang(Ledger& ledger, const JobId& job) const {
  const auto gangs = decode_entry<std::vector<GangStatus>>(ledger.get(job_keys::gangs(job)));
  return gangs && std::ranges::any_of(*gangs, [&](const GangStatus& gang) {
           return !gang.duplicate && std::ranges::count(gang.members, node_) > 0;
         });
}

}  // namespace harrow::schedule
