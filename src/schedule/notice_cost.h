// Whether a node's leaving has cost a job work. A gang that breaks frees its nodes just as one that
// has saved does, so that the node has no work left is no evidence of a save.
//
// It goes by the ledger alone, and errs on one side only: a loss that another failure causes to the
// same job at the same time is counted too. But a cluster that its last backup has closed commits
// no save, and stops its gangs with or without a notice. That is the closure's cost.
#pragma once

#include <map>

#include "ledger/jobs/records.h"
#include "ledger/ledger.h"

namespace harrow::schedule {

class NoticeCost {
 public:
  explicit NoticeCost(NodeId node) : node_(std::move(node)) {}

  // Returns the jobs that the node computes for or coordinates. Call it from the notice on, until
  // there are none. Throws Unavailable, and may then be called again.
  std::set<JobId> follow_work(Ledger& ledger);

  // The jobs that have lost unsaved work since the first call.
  const std::set<JobId>& jobs_set_back() const { return set_back_; }

 private:
  struct Losses {
    std::uint64_t recoveries = 0;
    Seconds to_recalls{};
  };

  bool is_in_a_listed_gang(Ledger& ledger, const JobId& job) const;

  const NodeId node_;
  std::map<JobId, Losses> followed_;  // As of the last call.
  std::set<JobId> set_back_;
  bool closed_throughout_ = true;  // For good, at every call so far.
};

}  // namespace harrow::schedule
