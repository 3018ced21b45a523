// What a user asks for beside the network itself, and its JSON form (docs/openapi.yaml).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "plan/plan.h"

namespace harrow {

// The user's say in planning. Indices are named by label, since the network is not yet read.
struct PlanRequest {
  Objective objective = Objective::kTime;
  std::optional<double> planning_seconds;
  std::uint64_t seed = 0;
  std::optional<SsaPath> path;
  std::vector<std::string> sliced_indices;
  std::uint64_t min_slices = 1;
  std::optional<double> max_width;
  std::optional<Rank> gang_size;
  bool environments = false;
  std::vector<std::uint32_t> outer_products;  // No user gives these: see PlanOptions.
};

struct Submission {
  std::string name;
  std::string owner;  // Empty for the token's own.
  std::int32_t priority = 0;
  AccuracyGoal accuracy;
  bool reuse_plan = true;
  bool whole_tensors = false;  // None is to lose indices, or be split or merged with its conjugate.
  PlanRequest plan;
};

// These throw Refused, naming the option at fault.
Submission parse_submission(std::string_view json);
SsaPath parse_path(std::string_view json);
PlanOptions plan_options(const PlanRequest& request, const Network& network);

// One line of JSON.
std::string format_submission(const Submission& submission);

}  // namespace harrow
