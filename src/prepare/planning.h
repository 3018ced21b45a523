// From one form of a network to its plan, with its checks and its times.
#pragma once

#include <functional>
#include <optional>
#include <stop_token>

#include "base/file.h"
#include "execute/sum_room.h"
#include "network/leaf_file.h"
#include "plan/plan.h"
#include "prepare/cluster_disks.h"
#include "prepare/submission.h"

namespace harrow {

// What differs between the callers.
struct Planning {
  // Finds a plan for a network's structure: by make_plan(), or in a cache.
  std::function<Plan(const Network&, const PlanRequest&)> search;
  // The machines on which a gang of this size would run, with the best rates that are known.
  std::function<ClusterProfile(Rank gang_size)> profile_for;
  // Whether those rates were measured, and so can tell if the job would resume in time.
  bool rates_measured = false;
  std::optional<SumDisks> sum_disks;  // None if the job is only predicted.
  std::optional<Bytes> memory;        // What planning itself may hold.
  // The largest leaf file that may replace the given one, if each member of such a gang holds it.
  std::function<Bytes(Rank gang_size)> room_for_leaves = [](Rank) { return Bytes{0}; };
  double share = 1;  // As in PlanOptions.
  std::stop_token stop;
  std::optional<ClusterDisks> disks;  // That its checkpoints must fit.
  // rough_plan() from a cache, if the caller has one.
  std::function<RoughPlan(const Network&, const ClusterProfile&, const PlanOptions&)> recall_rough;
  bool spans_hosts = false;        // And the rates of the links between them are known.
  double least_flops_to_time = 0;  // A plan of fewer keeps the times that the search gave it.
  unsigned proof_threads = 0;      // With none, no proof is tried.
  // Tells whoever watches the planning that its next stage may take so long.
  std::function<void(Seconds)> allow = [](Seconds) {};
};

struct PreparedJob {
  Plan plan;
  // If the plan leaves the accuracy in doubt, the submission is prepared again with these: in
  // whole doubles after rounded splits or narrow exchanges, and otherwise in wide numbers.
  std::optional<PlanConstraints> if_in_doubt;
  bool has_split_terms = false;  // A split has made several terms of one: see SplitNetwork.
};

// Of all that decides a plan. Labels do not.
Digest plan_key(const Network& network, const ClusterProfile& profile, const PlanOptions& options);

// An estimate of what planning holds, the network and the plan included. It only guides choices.
Bytes planning_need(const Network& network);

// Looks for a symmetry of the values, unless the request has one or wants none.
PlanRequest with_symmetry(PlanRequest request, const Network& network,
                          const std::optional<LeafFile>& leaf_file);

// For a job whose sums may take only this share of the disks.
Planning with_share_of_disks(Planning planning, double share);

// Whether `one` beats `other` by this factor. A job that shares the cluster cannot count on the
// gang that would be best for it, so there less work is a gain too.
bool is_faster(const Prediction& one, const Prediction& other, const Planning& planning,
               double factor = 1);

// These three throw Refused if the network does not fit. The last is the first two together.
Plan find_plan(const Network& network, PlanRequest request, const Planning& planning);
// Gives a plan its checks, its ranges and its times.
Plan finish_plan(Plan plan, const std::function<Checks(const Plan&)>& checks_for,
                 const Submission& submission, const Planning& planning);
Plan plan_as_given(const Network& network, const std::optional<LeafFile>& leaf_file,
                   const Submission& submission, const Planning& planning);

}  // namespace harrow
