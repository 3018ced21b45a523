// What the live nodes amount to, whoever holds them.
//
// A node whose disk is full is *set aside* once it is idle, and lent only to a job that cannot do
// without it. Such a job may still get by, if it has little to write, and its end makes room. But
// if most disks are full the want is the cluster's, and none is set aside.
//
// A node that has failed a job is that job's *suspect*, and others' too (suspects.h). While it is
// idle it is no room for that job, so others give up their surplus, or make way, as if it were
// dead. Only if the job would otherwise wait is the suspect tried again.
#pragma once

#include <vector>

#include "schedule/allocator/allocate.h"
#include "schedule/allocator/applicant.h"

namespace harrow::schedule {

class Capacity {
 public:
  Capacity(const Nodes& nodes, const FullDisks& full, const std::vector<Applicant>& jobs);

  std::size_t live() const { return by_cap_.size(); }

  std::size_t set_aside() const { return set_aside_; }

  // How many nodes keep all processors busy: fewer than `live` where many nodes share a host.
  std::size_t busy_limit() const { return busy_limit_; }

  // A job is admitted only while those before it need fewer nodes than this.
  std::size_t busy_limit_for(const Applicant& job) const;

  // Whether it is so narrow and so long that it would outlast the rest of the queue if it waited
  // for processors. It then does not wait, since it would end alone, with most of them idle.
  bool is_on_critical_path(const Applicant& job) const;

  // How many nodes can compute at full speed together.
  double at_once() const { return at_once_; }

  // The nodes that it and the jobs before it may need in all. A large cluster keeps a few out of
  // that for jobs that have begun, so that a failure does not send one back to the queue.
  std::size_t open_to(const Applicant& job) const;
  bool has_nodes_for(const Applicant& job, std::size_t needed_by_others) const {
    return needed_by_others + job.need() <= open_to(job);
  }

  // Where nodes differ, a count of them does not settle that: whether those not `taken` hold it.
  bool has_room_beside(const Applicant& job, const std::set<NodeId>& taken) const;

  // How many spare nodes are kept idle while several jobs are admitted, and not even lent for
  // growing. Recalling a node needs a checkpoint, which at terabytes takes longer than a job is
  // allowed for resuming. A job that runs alone can replace a failed node from its own surplus.
  std::size_t kept_idle(const std::vector<Applicant>& jobs) const;

  std::size_t with_memory_for(const Applicant& job) const;
  bool would_serve(const Applicant& job, const NodeRef& node) const;
  std::size_t usable_by(const Applicant& job) const;
  bool needs_full_nodes(const Applicant& job) const;
  bool needs_suspects(const Applicant& job) const;
  // The idle nodes that it shuns, beyond those that are set aside.
  std::set<NodeId> idle_but_shunned_by(const Applicant& job) const;
  // Those of all jobs that wait, as far as they are few enough to be faulty. No job grows onto
  // them, since they would then count as room, be recalled, and be lent again, without end.
  std::set<NodeId> shunned_by_waiting(const std::vector<Applicant>& jobs) const;
  // Whether some live node's disk is too small for it.
  bool disks_matter_to(const Applicant& job) const { return job.demand().least_disk > least_disk_; }

  // The fraction of the job's blocks that would fit on all the nodes which it can use.
  double fraction_held(const Applicant& job) const;
  // How many nodes hold the job, if the largest are added to `own` as far as needed. If all of
  // them do not, one more than there are.
  std::size_t enough_for(const Applicant& job, const std::vector<Borrowed>& own) const;
  bool caps_differ() const {
    return live() > 0 && by_cap_.front()->profile.memory_cap != by_cap_.back()->profile.memory_cap;
  }

 private:
  bool most_are_full() const { return 2 * full_ > live(); }

  const Nodes& nodes_;
  std::vector<const LiveNode*> by_cap_;  // The largest first.
  std::size_t busy_limit_ = 0;
  double at_once_ = 0;
  Seconds work_{};  // That all jobs have left.
  const FullDisks& full_disks_;
  std::size_t full_ = 0;
  std::size_t set_aside_ = 0;
  std::set<NodeId> lent_suspects_;  // Of any job.
  Bytes least_disk_ = UINT64_MAX;
};

// Null if this incarnation is over.
const LiveNode* find_live(const Nodes& nodes, const NodeRef& node);

}  // namespace harrow::schedule
