// What a user asks for beside the network itself, and its JSON form (docs/openapi.yaml).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "plan/constraints.h"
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
  // Gives the derivative by every tensor in one job, in place of one job for each. It is off
  // because `strip` then took 6.8 times as long as its value alone
  // (journal/decisions/environments.md). Turn it on for gradients, or for many expectation values.
  bool environments = false;
  std::vector<std::uint32_t> outer_products;  // No user gives these three: see PlanOptions.
  std::optional<Symmetry> found_symmetry;
  std::optional<std::uint64_t> samples;
  // None uses a symmetry of the values where that is faster, and false never does. True uses it
  // wherever it can, which on a small network is slower: it is for tests and comparisons
  // (journal/decisions/sector-tiles.md).
  std::optional<bool> symmetry;
  std::vector<Reading> readings;  // They make the network a sweep: see plan/sweep/readings.h.
  std::vector<double> legend;     // See Program::legend.
  // They make the network a row, whose largest eigenvalues are wanted. See Krylov for each.
  std::optional<std::uint32_t> eigenvalues, krylov_vectors, most_products;
  std::vector<std::string> before, after;
  bool vectors = false;
  Bytes reserved_bytes = 0;  // No user gives it: see PlanOptions.

  bool asks_for_eigenvalues() const {
    return eigenvalues || krylov_vectors || most_products || vectors || !before.empty() ||
           !after.empty();
  }
  // Either kind runs its network as it was given: see prepare_sweep.h.
  bool is_sweep() const { return !readings.empty() || !legend.empty() || asks_for_eigenvalues(); }
};

struct Submission {
  std::string name;
  std::string owner;  // Empty for the token's own.
  std::int32_t priority = 0;
  AccuracyGoal accuracy;
  // `--plan-afresh` makes this false, which may find a better plan; that gain was not measured. It
  // is off because it spends the planner's budget again on a structure that it knows. Use it to
  // time or compare searches. journal/decisions/sharing.md and
  // journal/decisions/tokens-and-quotas.md cover the cache.
  bool reuse_plan = true;
  // No tensor is to lose indices, or be split or merged with its conjugate. That gains no speed,
  // but gives environments that a rewritten network cannot
  // (journal/bugs/W16-pull-back-unchecked.md). It is off because eight circuits took 28 TFlop
  // whole, and 1.0 to 1.2 split (journal/decisions/checked-splits.md). Turn it on when `Inexact`
  // says so, or to time the network as given.
  bool whole_tensors = false;
  PlanRequest plan;
  PlanConstraints constraints;  // No user gives these.
  // It comes from a Python client of format 8 or before, which does not say whether it has rounded
  // the tensors. Wide numbers would take those for exact.
  bool may_hide_rounding = false;
};

// These throw Refused, naming the option at fault.
Submission parse_submission(std::string_view json);
SsaPath parse_path(std::string_view json);
std::vector<Reading> parse_readings(std::string_view json);
std::vector<double> parse_legend(std::string_view json);
std::vector<std::string> parse_labels(std::string_view option, std::string_view json);
PlanOptions plan_options(const PlanRequest& request, const Network& network);

// One line of JSON.
std::string format_submission(const Submission& submission);

}  // namespace harrow
