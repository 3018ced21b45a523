// A job, while the allocator decides about it.
#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "ledger/jobs/records.h"
#include "schedule/rooms.h"

namespace harrow::schedule {

// A node that does not tell the size of its disk is tried.
inline bool has_disk(const NodeProfile& node, Bytes size) {
  return node.disk_size == 0 || node.disk_size >= size;
}

// What it costs a job to be stopped or regrouped: a checkpoint is written, and read again.
Seconds restart_time(const JobShape& shape);

using OwnerNodes = std::map<std::string_view, std::size_t>;

// Which suspect nodes a job may be lent: see Capacity::is_failing.
enum class Suspects { kNone, kUnlessFailing, kUnlessFailingInQuarantine, kAll };

struct Applicant {
  const JobId* id = nullptr;
  const QueueEntry* entry = nullptr;
  Loan loan;
  WallTime now{};
  WallTime due{};                 // When it should be running by: see priority.h.
  std::size_t target = 0;         // The nodes that it should have; 0 if it is not admitted.
  std::size_t enough_nodes = 0;   // The fewest of its own and others that can hold it.
  std::size_t wish = 0;           // The nodes that resume it in time, while it holds out for them.
  bool takes_full_nodes = false;  // It cannot do without those whose disks are full.
  std::string lack_of_disk;       // Why it may not begin; otherwise empty. See sum_shares.h.
  Suspects takes_suspects = Suspects::kNone;  // For want of sound nodes.
  bool saves_for_a_notice = false;            // A node that it still has is about to stop.
  // When the round began, so that its order of keeping does not change as nodes are recalled.
  std::map<std::string, std::size_t> held_by_rack;

  const Demand& demand() const { return entry->demand; }

  // Adding up its sums takes one node, however large the job.
  bool needs_gang() const { return demand().wanted >= entry->shape.min_nodes; }
  bool is_served_by(const GangCapacity& nodes) const {
    return needs_gang() ? nodes.holds_job() && nodes.nodes() >= wish : nodes.nodes() >= need();
  }
  // The fewest nodes that it starts on, or is left with.
  std::size_t need() const {
    return needs_gang() ? std::max<std::size_t>({entry->shape.min_nodes, enough_nodes, wish})
                        : std::max<Rank>(demand().wanted, 1);
  }
  std::size_t most() const { return std::max<std::size_t>(demand().wanted, need()); }
  std::size_t held() const { return loan.nodes.size(); }

  bool running() const { return held() >= need() && !demand().resting; }
  // Waiting for its turn would not help it: too few nodes can serve it, it is backing off, or it
  // lacks disk.
  bool stranded() const { return loan.paused || demand().resting || !lack_of_disk.empty(); }
  // It was stopped for another job, and has not got on since.
  bool preempted() const { return loan.yield != Yield::kNone; }
  // That was kResumePatience ago or more, so it is due to go on.
  bool long_preempted() const;
  // It has lost its nodes to a failure, a drain or planning, and is promised a resume.
  bool interrupted() const { return demand().started && !running() && !preempted(); }
  // It has not got going since a failure, though it may have nodes again.
  bool recovering() const { return demand().held_up_since.has_value(); }
  // It was stopped for a drain, for planning or for a new plan, and nothing has failed it.
  bool only_displaced() const { return loan.displaced && !recovering(); }
  // Its tries have failed for longer than a resume may take.
  bool fails_for_good() const;
  // It has waited for so long that it takes its turn even if that needs suspect nodes. The longer
  // its tries have failed, the rarer they are, since each may stop other jobs. Another
  // job's vain try of the same node counts as its own.
  bool due_to_try_suspects(std::span<const Applicant> jobs) const;
  // A failure has interrupted it, and not for good. Others give way to it quickly, whatever that
  // costs them.
  bool urgent() const;
  // Unless such a job gets nodes now, it will not resume in the promised time.
  bool out_of_time() const;
  // It has so little work that it need not wait for processors, and may borrow a spare node.
  bool quick() const;

  Seconds time_on(std::size_t nodes) const { return demand().remaining_work / nodes; }
  // Since it was last given nodes.
  Seconds running_for() const { return now - loan.running_since.value_or(now); }
  // On the nodes that it has, or else needs. Once it has overrun its prediction, by its own pace.
  Seconds time_left() const;
  // It runs for so long before it is preempted.
  Seconds least_running_time() const;
  // It is shrunk to its target only to save as much.
  Seconds worth_of_regrouping() const;

  bool uses(const NodeRef& node) const {
    return std::ranges::binary_search(demand().in_use, node.id);
  }
  bool excludes(const NodeRef& node) const {
    return std::ranges::count(demand().excluded, node) > 0;
  }
  // Its first demand, made before it has a coordinator, does not yet tell of its sums.
  Bytes least_disk() const {
    return std::max(demand().least_disk, entry->shape.gang_size == 1 ? entry->shape.sum_bytes : 0);
  }
  bool can_use(const LiveNode& node) const;

  // Unused nodes are the first to go, small before large; and then those lent last, which are in
  // the newest gangs.
  std::vector<Borrowed> in_order_of_keeping() const;
  void recall_down_to(std::size_t count);
  void recall(const NodeRef& node);
  void lend(const LiveNode& node);
  void note_stop();
  // At a failure. If that has left it with next to nothing done, its time so far is not its pace.
  void forget_lost_time();
};

}  // namespace harrow::schedule
