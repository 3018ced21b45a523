// How a finished program is run: by gangs of what size, in which ranges, with which places for
// checkpoints, and what that is predicted to cost.
#pragma once

#include <optional>

#include "plan/cost_model.h"
#include "plan/layout/mode_table.h"

namespace harrow::layout {

// What a gang may use of each node, if there is a cap.
std::optional<Bytes> allowance(const ClusterProfile& profile);

// The smallest gang, of at most `most`, whose members stay within the allowance.
std::optional<Rank> fewest_nodes(const Program& program, const ClusterProfile& profile, Rank most);

// As many gangs of `gang_size` as the profile has room for and the slices can keep busy.
double count_gangs(const ClusterProfile& profile, Rank gang_size, double slices);

// Of the whole job, alone on the cluster, with gangs of `gang_size`.
Seconds job_time(const CostModel& model, const ClusterProfile& profile, Rank gang_size,
                 double slices);

// The smallest gang from `least` up whose job time is close to the best.
Rank best_gang_size(const CostModel& model, const ClusterProfile& profile, Rank least,
                    double slices);

// Marks places where live data is small, about as far apart as writing a checkpoint takes.
void mark_checkpoints(Program& program, const CostModel& model, const GangRates& rates);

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

// That, and the ranges.
void pace(Plan& plan, const CostModel& model, const ModeTable& table,
          const ClusterProfile& profile);

// Spends memory that the plan's gang would leave idle on its multiplies' windows, so that more
// links are busy at once.
void widen_windows(Plan& plan, const ClusterProfile& profile);

}  // namespace harrow::layout
