// What size of gang should run a program, and what the job is then predicted to cost.
#pragma once

#include "plan/cost/cost_model.h"

namespace harrow::layout {

// As many gangs of `gang_size` as the profile has room for and the slices can keep busy.
double count_gangs(const ClusterProfile& profile, Rank gang_size, double slices);

// Of the whole job, alone on the cluster, with gangs of `gang_size`.
Seconds job_time(const CostModel& model, const ClusterProfile& profile, Rank gang_size,
                 double slices);

// The smallest gang from `least` up whose job time is close to the best.
Rank best_gang_size(const CostModel& model, const ClusterProfile& profile, Rank least,
                    double slices);

// The most nodes that a job may insist on, so that the first failures do not pause it.
Rank nodes_without_spares(const ClusterProfile& profile);

// Raises `min_nodes` until a gang of that size resumes in the promised time, if `most` are enough
// and leave some to spare. Otherwise more nodes would buy no promise, and the prediction says so.
void leave_time_to_resume(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                          Rank most);

// Sets the times in the plan's prediction.
void predict_times(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                   double slices);

// For a plan that has its marked program, slices and gang sizes: sets all of the prediction that
// does not follow from the tree alone.
void predict_all(Plan& plan, const CostModel& model, const ClusterProfile& profile);

}  // namespace harrow::layout
