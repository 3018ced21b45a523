// What a node that holds submissions says to the allocator, which keeps the cluster's one queue of
// them (allocator/submission_queue.h). Each request says all that the node holds, so a lost message
// costs nothing, and a new allocator has the whole queue again within a second.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace harrow::schedule {

// What earlier attempts to plan a submission have shown.
struct PlanningNeeds {
  static constexpr std::size_t kFirstFields = 4;

  bool long_search = false;     // It asks for more than a brief one.
  std::uint32_t shortages = 0;  // So often a gang had the memory that it needs.
  Bytes least_cap = 0;
  std::set<NodeId> failed;      // These nodes are tried last.
  std::uint32_t evictions = 0;  // So often a job took back the node that was reserved for it.
};

// The loan of a node's planner to one submission.
struct PlanningTurn {
  static constexpr std::size_t kFirstFields = 6;

  NodeId planner;
  std::string address;
  bool reserved = false;  // No job gets that node meanwhile.
  bool long_search = false;
  bool last_resort = false;  // The queue has no node for it, so its holder must say what is wrong.
  std::size_t others = 0;    // The other submissions that waited or were being planned.
  std::uint32_t evictions = 0;  // Each halves its search, so that it ends in time at last.
};

struct Ticket {
  static constexpr std::size_t kFirstFields = 5;

  std::uint64_t id = 0;  // Random, and new for each attempt.
  std::string user;      // Empty for an administrator.
  Seconds waited{};
  PlanningNeeds needs;
  std::optional<PlanningTurn> turn;
  bool is_of_begun_job = false;  // It goes before any submission, and its user's do not count.
};

struct PlanningTurns {
  std::map<std::uint64_t, PlanningTurn> by_ticket;
  Seconds ask_again{};
};

// A ticket that it no longer lists has ended.
struct AskForPlanners {
  static constexpr char kName[] = "ask-for-planners";
  using Reply = PlanningTurns;

  NodeId holder;
  std::vector<Ticket> tickets;
};

// From the coordinator of a job that needs a plan to its own node, which then holds a ticket for
// the job as for any submission. Hanging up withdraws that. It is answered once the need has ended.
struct AskForPlan {
  static constexpr char kName[] = "ask-for-plan";
  static constexpr std::size_t kFirstFields = 2;
  using Reply = JobId;

  JobId job;
  std::string owner;
  bool has_begun = false;
};

}  // namespace harrow::schedule
