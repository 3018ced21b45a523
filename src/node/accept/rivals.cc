#include "node/accept/rivals.h"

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

// It writes before it reads, so of two that begin together at least one sees the other.
Rivals::Rivals(Ledger& ledger, const std::optional<LiveNode>& self)
    : ledger_(ledger), count_(count_unfinished_jobs(ledger)) {
  if (count_ >= kManyJobs || !self) return;
  mark_ = job_keys::planning(self->profile.id);
  if (!ledger.commit({.puts = {{*mark_, "", self->lease}}}).committed()) return;
  count_ += std::max<std::size_t>(count_keys(ledger, job_keys::kPlanning), 1) - 1;
}

Rivals::~Rivals() {
  if (mark_) ledger_.commit({.deletes = {*mark_}});
}

}  // namespace harrow
