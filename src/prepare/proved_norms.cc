#include "prepare/proved_norms.h"

#include <cstdlib>
#include <limits>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/problems.h"
#include "network/diagonals.h"
#include "network/norms/real_leaves.h"
#include "network/norms/small_tensor.h"
#include "prepare/precision.h"
#include "prepare/splitting.h"
#include "prepare/tunables.h"
#include "proof/norm_bound.h"

namespace harrow {
namespace {

using proof::Layers;
using proof::TrueNorm;

// For tests and trials: a norm is then proved however small it is, and whatever that costs.
bool is_eager() {
  return std::getenv("HARROW_TEST_EAGER_PROOFS") != nullptr;
}

// The proof is for one slice of its own form, in an order of the planner's choice.
bool leaves_the_choice_open(const Submission& submission) {
  const PlanRequest& request = submission.plan;
  return !submission.accuracy.verify && submission.accuracy.probe != false &&
         !submission.whole_tensors && !request.environments && !request.path &&
         request.sliced_indices.empty() && request.min_slices == 1 && request.symmetry != true &&
         submission.constraints == PlanConstraints();
}

// The other half is for the form and its plan.
Bytes memory_of_proof(const Planning& planning) {
  return planning.memory.value_or(std::numeric_limits<Bytes>::max()) / 2;
}

// A site is read as complex numbers, and then copied a few times.
bool fits(const TrueNorm& norm, Bytes memory) {
  constexpr double kBytesPerEntry = 64;
  return planning_need(norm.network) <= memory &&
         std::ranges::all_of(norm.graph.inputs, [&](const Indices& legs) {
           return count_elements(norm.graph, legs) * kBytesPerEntry <= static_cast<double>(memory);
         });
}

bool has_large_bonds(const Network& graph) {
  return std::ranges::any_of(graph.sizes, [](auto size) { return size > 4; });
}

// Whether the usual ranking may find a narrower network, or need only one run itself.
bool may_have_shortcut(const Network& network, const LeafFile& leaf_file,
                       const Submission& submission) {
  return all_non_negative(leaf_file) || join_diagonals(network, leaf_file) ||
         may_split_tensors(network, leaf_file, split_rules(submission));
}

// Of one run, below which not even the smallest chains would pay.
double least_flops(const TrueNorm& norm) {
  double flops = 0;
  for (const Indices& legs : norm.graph.inputs)
    flops += kLeastFlopsPerSite + kLeastFlopsPerEntryOfSite * count_elements(norm.graph, legs);
  return is_eager() ? 0 : flops;
}

struct Candidate {
  TrueNorm norm;
  Seconds time{};  // These two are rough.
  double flops = 0;
};

RoughPlan plan_roughly(const Network& form, const Submission& submission,
                       const Planning& planning) {
  PlanOptions options = plan_options(submission.plan, form);
  options.share = planning.share;
  options.search_memory = planning.memory;
  options.may_use_parts = false;
  const ClusterProfile profile = planning.profile_for(1);
  return planning.recall_rough ? planning.recall_rough(form, profile, options)
                               : rough_plan(form, profile, options, planning.stop);
}

// None if a run in this form does not fit, or is too short to pay for a proof.
std::optional<Candidate> weigh(TrueNorm norm, const Submission& submission,
                               const Planning& planning) {
  if (!fits(norm, memory_of_proof(planning))) return std::nullopt;
  const RoughPlan rough = plan_roughly(norm.network, submission, planning);
  double elements = 0;
  for (const Indices& axes : norm.network.inputs) elements += count_elements(norm.network, axes);
  if (rough.excess > 0 || rough.flops < least_flops(norm) ||
      2 * elements * sizeof(Complex) > planning.room_for_leaves(rough.fewest_nodes)) {
    return std::nullopt;
  }
  return Candidate{std::move(norm), rough.time + elements * kLeafElementTime, rough.flops};
}

// With bonds of 2 every good plan merges the sites.
std::optional<Candidate> fastest_form(const Network& given, const norms::RealForm& merged,
                                      const Submission& submission, const Planning& planning) {
  std::optional<Candidate> best;
  for (const Layers layers : {Layers::kMerged, Layers::kApart}) {
    std::optional<TrueNorm> norm = proof::true_norm_of(given, merged, layers);
    if (!norm || (layers == Layers::kApart && !has_large_bonds(norm->graph))) continue;
    std::optional<Candidate> one = weigh(std::move(*norm), submission, planning);
    if (one && (!best || one->time < best->time)) best = std::move(one);
  }
  return best;
}

// One audited run, and those of a measured job in reserve.
Checks checks_for_one_run(const Plan& plan, AccuracyGoal goal) {
  const std::optional<bool> probe = std::exchange(goal.probe, true);
  Checks checks = choose_checks(plan, std::nullopt, goal);
  checks.goal.probe = probe;
  checks.first_runs = 1;
  return checks;
}

double flops_for_proof(const Plan& plan) {
  const Seconds time = std::clamp(plan.prediction.time, kLeastTimeOfProof, kMostTimeOfProof);
  return std::min(is_eager() ? INFINITY : kShareOfProof * plan.prediction.flops,
                  kRateOfProof * time.count());
}

std::vector<double> read_real_leaf(LeafReader& leaves, std::size_t leaf) {
  const std::vector<Complex> values = norms::read_leaf(leaves, leaf);
  std::vector<double> entries(values.size());
  std::ranges::transform(values, entries.begin(), [](Complex value) { return value.real(); });
  return entries;
}

proof::PositiveSites::ReadLeaf reading(LeafReader& leaves) {
  return [&leaves](norms::TensorId leaf) { return read_real_leaf(leaves, leaf); };
}

}  // namespace

ProvableNorm::ProvableNorm(TrueNorm norm, const Path& folder, const Submission& submission,
                           const Planning& planning)
    : norm_(std::move(norm)),
      submission_(submission),
      planning_(planning),
      scratch_(std::make_unique<TemporaryFolder>(folder)),
      leaves_(LeafFile::fresh(scratch_->path() / "gauged")) {}

std::optional<ProvableNorm> ProvableNorm::find(const Network& network, const LeafFile& leaf_file,
                                               const Submission& submission,
                                               const Planning& planning) try {
  if (planning.proof_threads == 0 || !leaves_the_choice_open(submission) ||
      (network.inputs.size() < kLeastTensorsToProve && !is_eager()) ||
      !find_problem_axes(network).empty()) {
    return std::nullopt;
  }
  // The theorem is about the entries as given. A check also measures what their rounding does.
  if (may_be_of_rounded_gates(network)) return std::nullopt;
  const Bytes memory = memory_of_proof(planning);
  LeafReader leaves(leaf_file);
  auto merged = norms::merged_form(network, leaves, norms::Purpose::kValue, memory);
  auto best = merged ? fastest_form(network, *merged, submission, planning) : std::nullopt;
  if (!merged || !best) return std::nullopt;
  const auto gauge = proof::choose_gauge(network, leaves, *merged, best->norm, memory);
  merged.reset();
  const bool is_patient = best->flops >= kFlopsOfPatientProof || is_eager();
  if (!gauge || (gauge->dominance < kLeastDominance && !is_patient)) return std::nullopt;
  // The sectors of any factor but Z2 gain more than a proof does.
  const std::optional<Symmetry> symmetry =
      is_eager() ? std::nullopt : with_symmetry(submission.plan, network, leaf_file).found_symmetry;
  const auto is_large = [](auto order) { return order > 2; };
  if (symmetry && std::ranges::any_of(symmetry->charges.group.orders, is_large))
    return std::nullopt;

  ProvableNorm found(std::move(best->norm), leaf_file.path.parent_path(), submission, planning);
  // A rough plan knows nothing of sectors or of the mirror.
  const bool may_lose_to_sectors = symmetry || has_large_bonds(found.norm_.graph);
  found.has_rival_ =
      !is_eager() && (may_lose_to_sectors || may_have_shortcut(network, leaf_file, submission));
  if (!may_lose_to_sectors) found.most_time_of_rival_ = kMostRoughTimeOfRival * best->time;
  if (!is_real(network.element)) {
    found.complex_result_ = found.norm_.source.has_imaginary_part ? ComplexResult::kBothParts
                                                                  : ComplexResult::kRealPart;
  }
  if (!found.write_leaves(network, leaf_file, *gauge)) return std::nullopt;
  return found;
} catch (const Refused&) {
  return std::nullopt;
}

bool ProvableNorm::write_leaves(const Network& given, const LeafFile& given_file,
                                const proof::Gauge& gauge) {
  const TemporaryFolder folder(scratch_->path());
  const LeafFile source_file = LeafFile::fresh(folder.path() / "source");
  if (!norms::write_leaves(given, given_file, std::exchange(norm_.source, {}), source_file,
                           memory_of_proof(planning_), planning_.stop)) {
    return false;
  }
  LeafReader source(source_file);
  const proof::PositiveSites sites(norm_, [&](norms::TensorId leaf) {
    return read_real_leaf(source, leaf / norm_.leaves_per_site());
  });
  LeafWriter writer(leaves_);
  const bool is_written =
      proof::write_gauged_leaves(sites, gauge, [&](const std::vector<double>& leaf) {
        writer.append(std::vector<Complex>(leaf.begin(), leaf.end()));
        writer.end_tensor();
      });
  writer.finish();
  return is_written;
}

bool ProvableNorm::may_lose_to(const Network& form) const {
  if (!most_time_of_rival_) return true;
  const RoughPlan rough = plan_roughly(form, submission_, planning_);
  return rough.excess == 0 && rough.time <= *most_time_of_rival_;
}

Seconds ProvableNorm::work_to_beat(const Plan& rival) {
  const double pace = rival.checks.first_runs > 1 ? kWorkOfCheckedRuns : 1;
  return rival.prediction.work * (pace / kWorkOfProvedRun);
}

std::optional<PreparedJob> ProvableNorm::plan(LeafFile& leaf_file, Seconds most_work) const try {
  std::optional<Plan> plan = plan_one_run(std::nullopt);
  const Seconds work = plan->prediction.work;
  std::optional<proof::Sweep> sweep = proof::sweep_of(norm_, plan->program);
  if (work > most_work || !sweep) return std::nullopt;
  double flops = flops_for_proof(*plan);
  if (!plan->checks.audited || !prove(*plan, *sweep, flops)) {
    // A good order joins whole corners at once, by sums so long that they may spoil the bound.
    plan.reset();
    plan = plan_flattened(*sweep, std::min(most_work, kMostGrowthByFlattening * work));
    sweep = plan ? proof::sweep_of(norm_, plan->program) : std::nullopt;
    if (!plan || !sweep || !prove(*plan, *sweep, flops)) return std::nullopt;
  }
  leaf_file.replace_with(leaves_);
  // This form may lose digits that the usual one keeps, so only that one may raise an alarm.
  return PreparedJob{std::move(*plan), PlanConstraints{.unproved = true}};
} catch (const Refused&) {
  return std::nullopt;
}

Plan ProvableNorm::plan_one_run(std::optional<SsaPath> path) const {
  PlanRequest request = submission_.plan;
  request.symmetry = false;
  request.path = std::move(path);
  Plan plan = find_plan(norm_.network, request, planning_);
  plan.complex_result = complex_result_;
  const auto checks_for = [&](const Plan& one) {
    return checks_for_one_run(one, submission_.accuracy);
  };
  return finish_plan(std::move(plan), checks_for, submission_, planning_);
}

std::optional<Plan> ProvableNorm::plan_flattened(const proof::Sweep& sweep,
                                                 Seconds most_work) const {
  SsaPath tried;
  for (const auto flattening : {proof::Flattening::kAllStages, proof::Flattening::kNarrowStages}) {
    SsaPath path = proof::flattened(norm_, sweep, flattening);
    if (std::exchange(tried, path) == path) break;
    try {
      Plan plan = plan_one_run(std::move(path));
      if (plan.checks.audited && plan.prediction.work <= most_work) return plan;
    } catch (const Refused&) {
      continue;  // Its cuts are too wide.
    }
  }
  return std::nullopt;
}

bool ProvableNorm::prove(Plan& plan, const proof::Sweep& sweep, double& flops) const {
  LeafReader leaves(leaves_);
  const proof::PositiveSites sites(norm_, reading(leaves));
  Workers workers(planning_.proof_threads);
  proof::Means means{workers, memory_of_proof(planning_), flops, planning_.stop};
  planning_.allow(Seconds(flops / kSlowestRateOfProof));
  const AccuracyGoal& goal = plan.checks.goal;
  const auto allowance = [&](double log2_largest) {
    return std::max(std::log2(goal.tolerance / kMarginOfProof) + log2_largest,
                    std::log2(goal.atol / kMarginOfProof) + static_cast<double>(goal.atol_exp2));
  };
  plan.norm_proof = proof::prove_norm(sites, sweep, allowance, means);
  flops = means.flops;
  return plan.norm_proof.has_value();
}

std::optional<NormProof> prove_again(const Plan& fresh, const Plan& old, const LeafFile& leaf_file,
                                     Bytes memory, std::stop_token stop) {
  if (!old.norm_proof) return std::nullopt;
  const NormProof& earlier = *old.norm_proof;
  const TrueNorm norm{.graph = earlier.graph,
                      .sites = earlier.sites,
                      .layers = earlier.has_layers_apart ? Layers::kApart : Layers::kMerged,
                      .network = old.network};
  const auto before = proof::sweep_of(norm, old.program);
  std::optional<proof::Sweep> sweep = proof::sweep_of(norm, fresh.program);
  if (!before || !sweep) return std::nullopt;
  LeafReader leaves(leaf_file);
  Workers workers(1);
  proof::Means means{workers, memory, kRateOfProof * kMostTimeOfProof.count(), std::move(stop)};
  return proof::prove_with_bond(
      {norm, reading(leaves)},
      proof::going_on_from(std::move(*sweep), before->leaves, earlier.roundings), earlier.bond,
      earlier.log2_allowed, means);
}

}  // namespace harrow
