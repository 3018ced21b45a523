#include "node/accept/planning_mark.h"

#include "ledger/jobs/keys.h"
#include "node/tunables.h"

namespace harrow {
namespace {

std::size_t count_keys(Ledger& ledger, const std::string& prefix) {
  return ledger.read_page({.prefix = prefix, .limit = 1}).total;
}

}  // namespace

std::size_t count_unfinished_jobs(Ledger& ledger) {
  return count_keys(ledger, job_keys::kQueue);
}

std::size_t count_rivals(Ledger& ledger) {
  const std::size_t unfinished = count_unfinished_jobs(ledger);
  if (unfinished >= kManyJobs) return unfinished;
  return unfinished + std::max<std::size_t>(count_keys(ledger, job_keys::kPlanning), 1) - 1;
}

// A node writes before it reads, so of two that begin together at least one sees the other.
PlanningMark::PlanningMark(Marks& marks, const std::optional<LiveNode>& self, const Caller& caller)
    : marks_(marks), ledger_(marks.ledger()), caller_(caller) {
  if (!self) return;
  self_ = self->profile.id;
  key_ = job_keys::planning(self_);
  marks.set(*self, *key_, caller.administrator ? "" : caller.owner);
}

PlanningMark::~PlanningMark() {
  if (key_) marks_.remove(self_, *key_);
}

void PlanningMark::require_fair_share(std::size_t live_nodes) const {
  if (caller_.administrator) return;
  const std::size_t open_to_all = live_nodes - divide_up(live_nodes, kNodesPerReservedPlanner);
  if (count_keys(ledger_, job_keys::kPlanning) <= open_to_all) return;
  std::size_t others_of_caller = 0;
  ledger_.scan(job_keys::kPlanning, [&](const Entry& mark) {
    if (mark.value == caller_.owner && mark.key != key_) ++others_of_caller;
  });
  if (others_of_caller == 0) return;
  throw HttpError(429,
                  "{} nodes are planning jobs of {}, and those that are free are kept for other "
                  "users; try again shortly",
                  others_of_caller, caller_.owner);
}

}  // namespace harrow
