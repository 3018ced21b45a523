// What a job remembers of its failures, and what it should do about the next one. It does no I/O
// and reads no clock: the coordinator tells it what happened, and carries out its answer.
//
// One idea runs through it. At most kFaultyNodes nodes are assumed to be faulty at once, so while
// few nodes have met some trouble, they are blamed and left out. Once more have, the cause must be
// something that they share, and that is acted on instead. For example, if node 3 cannot read a
// checkpoint, the next gang is formed without it. If nodes 5 and 8 then fail to read it too, the
// checkpoint is set aside.
//
//   more than kFaultyNodes nodes...   so the fault is in   and the remedy is to
//   cannot read one checkpoint        that checkpoint      go back to an earlier point
//   cannot fetch one range's sum      that sum's copies    compute the range again
//   have troubles of their own        the cluster's disks  pause the job for a while
//   fall silent, and none is heard    our own link         move the coordinator
//   spin                              the job              fail the job
//   have slow disks                   nothing              keep them
//   have bad links                    the network          keep them
#pragma once

#include <set>

#include "schedule/coordinator/blame.h"
#include "schedule/coordinator/claim.h"

namespace harrow::schedule {

// What a broken gang calls for.
enum class Remedy {
  kOnlyRegroup,         // Form a new gang, without the nodes that are now excluded.
  kGiveUpCheckpoint,    // Also drop the checkpoint from which the broken gang was to resume.
  kSetCheckpointAside,  // Also do without it, until its holders return: see absent_holders.h.
  kSetSumsAside,        // Likewise for the sums that it could not fetch.
  kResign,              // Ask the allocator for a coordinator on another node.
  kFailJob,
};

class FaultPolicy {
 public:
  // Takes over what the job's last coordinator left in the ledger. `self` is the node of this one.
  FaultPolicy(const Claim& claim, NodeRef self, std::size_t cluster_size, Seconds now);

  // Failures.
  Finding find_cause(const Gang& broken) { return examine(broken, self_.id, bad_links_); }
  // Excludes the culprits. `gangs_left` are the job's gangs that still run.
  Remedy respond_to(const Finding& finding, const Gang& broken, std::size_t gangs_left,
                    Seconds now);
  // Notes that this member's disk is slow, and returns whether to go on without it. It is `needed`
  // if the rest of its gang could not hold the job.
  bool should_drop_for_slow_disk(const NodeId& member, bool needed, Seconds now);
  // No gang is to grow onto it for a while.
  void suspect(const NodeRef& node, Seconds now) { excluded_.add_suspect(node, now); }
  // How many gangs were broken for a bad link, since work was saved.
  unsigned& links_left() { return links_left_; }
  // The allocator has deposed it.
  void exclude_predecessor(const NodeRef& node, std::string cause, Seconds now);

  // Signs of health, each of which clears some of the record.
  void note_report(const NodeRef& from, Seconds now);
  void note_step_done();
  void note_work_saved();
  void note_input_back() { missing_input_.reset(); }
  // Lets back the nodes whose backoff is over, and returns whether there were any.
  bool expire_backoffs(Seconds now);

  // What follows for forming gangs.
  const NodeBackoff& excluded() const { return excluded_; }
  // A node was excluded just now, so the allocator may be about to lend another in its place.
  bool expects_replacement(Seconds now) const { return now < replacement_due_; }
  // The job forms no gang for a while, since node after node has failed or an input is missing.
  bool resting(Seconds now) const { return now < rest_until_ || missing_input_; }
  const std::optional<std::string>& missing_input() const { return missing_input_; }  // Its key.
  bool has_rested() const { return rests_ > 0; }  // Since it last saved work.
  // Whether so many more nodes could have troubles of their own, and still be the ones at fault.
  bool could_blame(std::size_t more_nodes) const;
  // Whether a member that fails an audit is to be left out. Once two gangs have broken over that
  // with no work saved between them, the cause is the network's own rounding, which further runs
  // measure.
  bool trusts_audits() const { return failed_audits_ < 2; }
  // A gang whose members have all waited this long for each other counts as broken.
  Seconds stall_limit() const;
  // Whether a gang that is not quite stalled may count as broken too. That must not go on for ever.
  bool may_regroup_on_a_guess() const;

  // After kResign. This node is last.
  std::vector<NodeRef> suspects_for_successor() const;

  // For the job's status.
  const std::string& last_trouble() const { return last_trouble_; }
  std::uint64_t spins() const { return spins_; }

 private:
  struct FailedReads {
    std::set<NodeId> readers;
    std::size_t gangs = 0;
  };

  bool is_beyond_readers(const CheckpointId& checkpoint, const std::vector<NodeRef>& readers);
  void exclude(const NodeRef& node, Seconds now);
  void rest_if_all_fail(const NodeRef& troubled, Seconds now);
  bool seems_cut_off(const std::vector<NodeRef>& lost, std::size_t gangs_left, Seconds now);

  const NodeRef self_;
  const std::size_t cluster_size_;

  // Nodes to do without.
  NodeBackoff excluded_;
  const std::vector<NodeRef> inherited_suspects_;
  Seconds replacement_due_{};
  std::string last_trouble_;  // Why nodes that are alive were excluded.
  LinkRecord bad_links_;

  // Failures that may be the job's own, or a checkpoint's.
  std::uint64_t spins_;
  std::optional<std::string> missing_input_;
  std::map<std::uint64_t, unsigned> deterministic_failures_;  // By task.
  std::map<CheckpointId, unsigned> failed_restores_;
  std::map<CheckpointId, FailedReads> failed_reads_;
  std::map<std::uint64_t, std::set<NodeId>> failed_fetchers_;  // By the task of the sum.

  // Since work was last saved.
  unsigned unexplained_failures_ = 0;
  unsigned failed_audits_ = 0;
  unsigned links_left_ = 0;
  std::set<NodeId> troubled_;  // Nodes that failed with troubles of their own.
  unsigned rests_ = 0;         // How often the job has paused for that.
  Seconds rest_until_{};

  // Members whose disks have been slow lately, and when the last one was.
  std::set<NodeId> slow_disks_;
  Seconds slow_disk_at_{};

  // Whether this coordinator is the one that is cut off.
  Seconds heard_another_at_;                     // The last report from another node.
  std::set<NodeId> lost_since_heard_;            // The members lost since then.
  std::optional<Seconds> losing_members_since_;  // Unless a gang has advanced since.
};

}  // namespace harrow::schedule
