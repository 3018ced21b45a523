// What the live nodes amount to, whoever holds them.
//
// A node whose disk is full is lent only to a job that cannot do without it. Such a job may still
// get by, if it has little to write, and its end makes room. But if most disks are full the want is
// the cluster's, and all are lent.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

class Capacity {
 public:
  Capacity(const Nodes& nodes, const FullDisks& full, const Verdicts& verdicts,
           const std::vector<Applicant>& jobs);

  const Nodes& nodes() const { return nodes_; }
  std::size_t live() const { return nodes_.size(); }
  // A large cluster keeps so many nodes from long jobs. They replace one that fails, and run quick
  // jobs. To recall a node instead takes a checkpoint, which at terabytes takes minutes.
  std::size_t spares() const;
  // How many of those this job must leave.
  std::size_t spares_beside(const Applicant& job) const;

  // How many nodes can compute at full speed together: fewer than `live` where they share hosts.
  double at_once() const { return at_once_; }
  // How many keep all processors busy, though some wait for each other.
  std::size_t busy_limit() const { return busy_limit_; }
  // Whether it is so narrow and so long that it would outlast the rest of the queue if it waited
  // for processors. It would then end alone, with most of them idle.
  bool is_on_critical_path(const Applicant& job) const;
  bool waits_for_processors(const Applicant& job) const;

  bool is_full(const NodeId& node) const { return full_.contains(node); }
  std::size_t full_disks() const { return full_.size(); }
  bool is_sound(const NodeRef& node) const { return !verdicts_.contains(node); }
  bool is_quarantined(const NodeRef& node) const {
    return !is_sound(node) && verdicts_.at(node) > Standing::kSuspect;
  }
  // Whether it is a suspect whose fault still shows: it is unreachable, or a job excludes it, or
  // has yet to get on with it after a failed trial.
  bool is_failing(const NodeRef& node) const { return failing_.contains(node); }
  // Zero for a sound node. Then come those that have failed this job but were acquitted since, the
  // cluster's suspects, and the others that have failed this job, of which the latest is last.
  std::size_t doubt(const Applicant& job, const NodeRef& node) const;
  bool has_suspect(const Applicant& job) const {
    return std::ranges::any_of(job.loan.nodes,
                               [&](const Borrowed& one) { return doubt(job, one.node) > 0; });
  }

  std::size_t with_memory_for(const Applicant& job) const;
  std::size_t usable_by(const Applicant& job) const;
  // Whether the job would not fit the cluster without those.
  bool needs_full_nodes(const Applicant& job) const;
  bool needs_suspects(const Applicant& job) const;
  // The fraction of the job's blocks that would fit on all the nodes which it can use.
  double fraction_held(const Applicant& job) const;
  // How many nodes hold the job, if the largest are added to its own as far as needed. If all of
  // them do not, one more than there are.
  std::size_t enough_for(const Applicant& job) const;
  // Whether some live node's disk is too small for it.
  bool disks_matter_to(const Applicant& job) const { return job.least_disk() > least_disk_; }
  bool caps_differ() const {
    return live() > 0 && by_cap_.front()->profile.memory_cap != by_cap_.back()->profile.memory_cap;
  }

 private:
  template <typename Counts>
  bool fits_on(const Applicant& job, Counts counts) const;

  const Nodes& nodes_;
  const Verdicts& verdicts_;
  std::set<NodeRef> failing_;
  FullDisks full_;                       // None if most are.
  std::vector<const LiveNode*> by_cap_;  // The largest first.
  std::size_t busy_limit_ = 0;
  double at_once_ = 0;
  Seconds work_{};  // That all jobs have left.
  Bytes least_disk_ = UINT64_MAX;
};

// Null if this incarnation is over.
const LiveNode* find_live(const Nodes& nodes, const NodeRef& node);

}  // namespace harrow::schedule
