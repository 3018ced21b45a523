// Which nodes are planning, and for whom. Each leaves a mark in the ledger for as long as it is
// busy with a submission, since it takes no other meanwhile.
//
// The marks serve two purposes. A night's jobs may all arrive before the first has been planned, so
// those that are being planned count among the jobs that a new one will share the cluster with. And
// a node plans one job at a time, perhaps for an hour, so one user must not occupy all the nodes.
//
// A mark that is lost costs nothing but time.
#pragma once

#include <optional>

#include "node/accept/marks.h"
#include "wire/http_server.h"

namespace harrow {

std::size_t count_unfinished_jobs(Ledger& ledger);

// The other jobs, unfinished or being planned, as seen from a node that has left its own mark.
// Exact up to kManyJobs, beyond which it makes no difference.
std::size_t count_rivals(Ledger& ledger);

class PlanningMark {
 public:
  // Marks `self` as planning for `caller`, until it is dropped.
  PlanningMark(Marks& marks, const std::optional<LiveNode>& self, const Caller& caller);
  PlanningMark(const PlanningMark&) = delete;
  ~PlanningMark();

  // The last quarter of the nodes is kept for users who have no job being planned. Throws a 429 if
  // this node is among that quarter, and its user already has a job being planned.
  void require_fair_share(std::size_t live_nodes) const;

 private:
  Marks& marks_;
  Ledger& ledger_;
  const Caller caller_;
  NodeId self_;
  std::optional<std::string> key_;
};

}  // namespace harrow
