// What a coordinator keeps in the ledger, and the transactions that put it there. This is where
// "exactly once" lives: see journal/decisions/exactly-once.md.
//
// One transaction is in flight at a time, and is sent again until its fate is known. Each checks
// the plan's hash, the coordinator's epoch, that its ranges are not done, and that it directly
// follows the one before. So it applies at most once and in order, or the coordinator is deposed.
#pragma once

#include <deque>
#include <set>

#include "schedule/coordinator/absent_holders.h"
#include "schedule/coordinator/claim.h"

namespace harrow::schedule {

// Shards that nothing refers to any more.
struct Discard {
  CheckpointId checkpoint;
  std::set<NodeId> holders;
};

Discard discard_of(const CheckpointId& checkpoint, const std::vector<CapturePlacement>& captures);

// What a job's plans are compared by: the share of its work that these do not hold. The shape has
// its further runs.
double share_left(const JobShape& shape, const TaskSet& done, const Manifests& manifests);

// The part of a write that is simply replaced by the next.
struct Snapshot {
  Progress progress;  // The book fills in epoch, sequence and slices_done.
  std::vector<GangStatus> gangs;
  Demand demand;
  std::optional<JobEnd> end;
  std::optional<Fallback> fallback;  // To go on with, under another coordinator.
  bool is_sign_of_life = false;      // It is written even if nothing has changed.

  // What it does about the plans that it keeps. Its progress shows that already.
  Transaction dropping;
  std::optional<Transaction> going_back;

  bool is_last() const { return end || fallback || going_back; }
};

class JobBook {
 public:
  explicit JobBook(const Claim& claim);

  void add_sum(std::uint64_t task, Content sum);
  // Lets the task's next sum replace its committed one, which stays until then. Returns false if it
  // has none, or that is set aside already.
  bool set_sum_aside(std::uint64_t task);
  // Unless add_sum has been given another since.
  void take_sum_back(std::uint64_t task);
  std::size_t waiting_sums() const { return waiting_sums_.size(); }
  bool all_committed(std::uint64_t tasks) const;

  const TaskSet& done() const { return done_; }
  // A sum that is set aside does not count, unless it is only `away`, and so may come back.
  double share_left(const JobShape& shape, const AbsentHolders& away) const;
  // Nor does what is away.
  double share_left_within_reach(const JobShape& shape, const AbsentHolders& away) const;

  std::vector<const Manifest*> checkpoints(std::uint64_t slot) const;  // The furthest first.
  const Manifest* find_checkpoint(const CheckpointId& id) const;
  // It supersedes those of the slot that are no further on, except for its narrow stand-in.
  void set_checkpoint(std::uint64_t slot, Manifest manifest);
  // This one leaves them, until drop_predecessors is called.
  void add_checkpoint(std::uint64_t slot, Manifest manifest);
  void drop_predecessors(const CheckpointId& id);
  std::vector<Manifest> with_predecessors() const;
  void drop_checkpoint(std::uint64_t place);
  // Drops the narrow stand-ins, and keeps no more. Returns whether there was any.
  bool do_without_stand_ins();
  // Changes that no transaction holds yet. One has room for only so many.
  bool checkpoints_are_committed() const { return !has_waiting_checkpoints() && !slots_in_flight_; }
  bool has_waiting_checkpoints() const { return !changed_slots_.empty(); }

  // The transaction in flight, or else a new one. None if nothing has changed.
  const std::optional<Transaction>& write(Snapshot snapshot);

  bool has_write_in_flight() const { return in_flight_.has_value(); }

  enum class Fate { kApplied, kUndecided, kOver };  // kOver: deposed, or it wrote its last.
  Fate settle(const Outcome& outcome);

  // Checkpoints whose removal from the ledger has been committed.
  std::vector<Discard> take_discards();

 private:
  const Manifest* stand_in_for(const Manifest& wide, std::uint64_t slot) const;
  std::vector<const Manifest*> predecessors(const Manifest& successor, std::uint64_t slot) const;
  void drop_checkpoints(std::uint64_t slot);
  void write_sums(Transaction& transaction);
  void write_checkpoints(Transaction& transaction);
  std::size_t write_slot(std::uint64_t slot, Transaction& transaction);
  void write_snapshot(const Snapshot& snapshot, Transaction& transaction);
  bool is_news(const Snapshot& snapshot) const;
  bool is_ours(const std::optional<Entry>& progress) const;

  const JobId job_;
  const Epoch epoch_;
  const Digest plan_;
  QueueEntry entry_;
  const std::uint64_t key_offset_;  // Its places have it, and a slot that it is given may.
  bool keeps_stand_ins_;            // See schedule/narrow_checkpoint.h.

  // These include the transaction in flight: it either applies, or ends this coordinator.
  TaskSet done_, done_by_all_plans_;
  std::uint64_t slices_run_ = 0;  // In all runs.
  Snapshot written_;
  std::optional<Transaction> in_flight_;
  bool slots_in_flight_ = false;
  std::size_t sums_in_flight_ = 0;
  std::vector<Discard> discards_in_flight_;
  Revision progress_revision_ = 0;

  std::deque<std::pair<std::uint64_t, Content>> waiting_sums_;
  std::set<std::uint64_t> sums_aside_;  // Still in `done_`.
  Manifests manifests_;
  std::set<std::uint64_t> changed_slots_;
  std::vector<Discard> discards_waiting_;
  std::vector<Discard> discards_ready_;
};

// In the task's range.
std::uint64_t slices_in(const JobShape& shape, std::uint64_t task);
std::uint64_t slices_in(const JobShape& shape, const TaskSet& tasks);

}  // namespace harrow::schedule
