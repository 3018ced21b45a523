// A job, while the allocator decides about it.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "ledger/jobs/records.h"
#include "schedule/rooms.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// A node that does not tell the size of its disk is tried.
inline bool has_disk(const NodeProfile& node, Bytes size) {
  return node.disk_size == 0 || node.disk_size >= size;
}

using OwnerNodes = std::map<std::string_view, std::size_t>;

// How far a node is doubted as a job's coordinator. Each part is zero, or else the higher the more
// lately the node committed nothing, seemed cut off, or failed a job as a member.
using Suspicion = std::tuple<std::uint64_t, std::size_t, std::size_t>;

struct Applicant {
  const JobId* id = nullptr;
  const QueueEntry* entry = nullptr;
  Loan loan;
  std::size_t target = 0;         // The nodes that it should have; 0 if it is not admitted.
  std::size_t enough_nodes = 0;   // The fewest of its own and others that can hold it.
  bool takes_full_nodes = false;  // It cannot do without those whose disks are full.
  bool takes_suspects = false;    // Or without those that have failed it.
  bool favoured = false;          // Others have yielded to it.
  std::string lack_of_disk;       // Why it may not begin; otherwise empty. See sum_shares.h.
  std::vector<NodeRef> suspects_of_others;  // See suspects.h.

  const Demand& demand() const { return entry->demand; }

  // Adding up its sums takes one node, however large the job.
  bool needs_gang() const { return demand().wanted >= entry->shape.min_nodes; }
  bool is_served_by(const GangCapacity& nodes) const {
    return needs_gang() ? nodes.holds_job() : nodes.nodes() >= need();
  }

  // The fewest nodes that are of any use to it.
  std::size_t need() const {
    return needs_gang() ? std::max<std::size_t>(entry->shape.min_nodes, enough_nodes)
                        : std::max<Rank>(demand().wanted, 1);
  }
  std::size_t most() const { return std::max<std::size_t>(demand().wanted, need()); }
  std::size_t held() const { return loan.nodes.size(); }
  bool running() const { return held() >= need() && !demand().resting; }
  // Waiting for its turn would not help it: too few nodes can serve it, it is backing off, or it
  // lacks disk.
  bool stranded() const { return loan.paused || demand().resting || !lack_of_disk.empty(); }
  // It has begun, and has not given up its place in the queue. So it goes before any job that has
  // not begun.
  bool interrupted() const { return demand().started && loan.yield != Yield::kItsPlace; }
  // It has begun, and has made way for no other job. So if it is not running, a failure stopped it,
  // and the promise to resume applies.
  bool owed_a_resume() const { return demand().started && loan.yield == Yield::kNone; }
  // It has not yet got going since a failure.
  bool recovering() const { return demand().held_up_since.has_value(); }
  // It has been given nodes again and again, for longer than a resume may take, to no avail.
  bool fails_for_good() const {
    return loan.recovering_since && loan.stopped_at - *loan.recovering_since > kVainTriesTime;
  }
  // It was stopped for a drain or for planning, and nothing has failed it.
  bool only_displaced() const { return loan.displaced && !recovering(); }
  // Others must give way to it quickly, whatever that costs them.
  bool urgent() const { return owed_a_resume() && !fails_for_good() && !only_displaced(); }

  // As its status says it.
  std::string waiting_for(const std::string& what) const {
    const bool made_way = loan.yield != Yield::kNone;
    return (made_way ? "it has made way for another job, and is waiting for " : "waiting for ") +
           what;
  }

  Seconds time_on(std::size_t nodes) const { return demand().remaining_work / nodes; }
  // For how long it has been running.
  Seconds stint(WallTime now) const { return now - loan.running_since.value_or(now); }
  // Once it is admitted. A job that is past its predicted end goes on at the pace that it has had,
  // or it would seem about to end for as long as it ran.
  Seconds ends_in(WallTime now) const {
    const std::size_t nodes = std::max(held(), need());
    const Seconds work = entry->shape.work, left = demand().remaining_work;
    if (stint(now) <= work / nodes || left >= work) return time_on(nodes);
    return stint(now) * (left / (work - left));
  }

  bool uses(const NodeRef& node) const {
    return std::ranges::binary_search(demand().in_use, node.id);
  }

  // Unused nodes are the first to go, small before large; and then those lent last, which are in
  // the newest gangs.
  std::vector<Borrowed> in_order_of_keeping() const {
    std::vector<Borrowed> nodes = loan.nodes;
    std::ranges::stable_sort(nodes, std::greater(), [&](const Borrowed& one) {
      return std::pair(uses(one.node), room_of(entry->shape, one.memory_cap));
    });
    return nodes;
  }

  // The nodes that it would be left with, if it were recalled down to so many.
  std::set<NodeId> kept_at(std::size_t count) const {
    std::set<NodeId> kept;
    for (const Borrowed& one : in_order_of_keeping()) {
      if (kept.size() < count) kept.insert(one.node.id);
    }
    return kept;
  }

  void recall_down_to(std::size_t count) {
    if (held() <= count) return;
    loan.nodes = in_order_of_keeping();
    for (; held() > count; loan.nodes.pop_back()) loan.recalled.push_back(loan.nodes.back().node);
  }

  bool excludes(const NodeRef& node) const {
    return std::ranges::find(demand().excluded, node) != demand().excluded.end();
  }

  bool suspects(const NodeRef& node) const {
    return std::ranges::count(demand().suspects, node) > 0 ||
           std::ranges::count(suspects_of_others, node) > 0;
  }
  // The least doubtful come first.
  std::vector<NodeRef> all_suspects() const {
    std::vector<NodeRef> all = suspects_of_others;
    all.insert(all.end(), demand().suspects.begin(), demand().suspects.end());
    return all;
  }
  // Such a node is no room for it.
  bool shuns(const NodeRef& node) const {
    return excludes(node) || (suspects(node) && !takes_suspects);
  }

  Suspicion suspicion_of(const NodeRef& node) const {
    const auto place_in = [&](const std::vector<NodeRef>& listed) -> std::size_t {
      const auto place = std::ranges::find(listed, node);
      return place == listed.end() ? 0 : place - listed.begin() + 1;
    };
    return {loan.deposed.contains(node) ? loan.deposed.at(node) : 0,
            place_in(demand().maybe_cut_off), place_in(all_suspects())};
  }

  bool can_use(const LiveNode& node) const {
    return room_of(entry->shape, node.profile.memory_cap) > 0 && !excludes(ref_of(node)) &&
           has_disk(node.profile, demand().least_disk);
  }
};

}  // namespace harrow::schedule
