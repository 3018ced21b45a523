#include "execute/accuracy/accuracy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "execute/accuracy/auditing.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/certified.h"
#include "execute/accuracy/gauge.h"
#include "execute/accuracy/outputs.h"
#include "execute/accuracy/perturbation.h"
#include "execute/accuracy/problems.h"
#include "execute/accuracy/proved.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/accuracy/tunables.h"
#include "execute/accuracy/units.h"
#include "execute/environments.h"
#include "execute/given_environments.h"
#include "execute/readings.h"
#include "execute/wide/results.h"

namespace harrow {
namespace {

// What to multiply a run's result by, to undo the factors on its leaves.
WideFactor inverse_of_leaf_factors(const Plan& plan, std::uint32_t run) {
  WideFactor inverse;
  if (!is_perturbed(plan.checks.runs[run])) return inverse;
  for (std::size_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf) {
    int shift = 0;
    inverse.mantissa =
        std::frexp(inverse.mantissa / leaf_factor(plan.checks.seed_of(run), leaf), &shift);
    inverse.exp2 += shift;
  }
  return inverse;
}

// The same by output. An environment lacks its own leaf, and a reading has only some.
std::vector<WideFactor> inverses_by_output(const Plan& plan, std::uint32_t run,
                                           const ResultSummary& result) {
  if (result.are_readings) return inverse_factors_of_readings(plan, run);
  std::vector<WideFactor> inverses(result.outputs(), inverse_of_leaf_factors(plan, run));
  for (std::size_t i = 1; i < inverses.size() && is_perturbed(plan.checks.runs[run]); ++i) {
    inverses[i].mantissa *= leaf_factor(plan.checks.seed_of(run), result.output(i).leaf) / 2;
    ++inverses[i].exp2;
  }
  return inverses;
}

std::complex<long double> inverse_of_leaf_phases(const Plan& plan, std::uint32_t run) {
  std::complex<long double> product = 1;
  if (!plan.checks.turned || !is_perturbed(plan.checks.runs[run])) return product;
  for (std::size_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf)
    product *= leaf_phase(plan.checks.seed_of(run), leaf);
  return 1.0L / product;
}

bool can_turn(const Plan& plan) {
  return plan.program.element == ElementType::kComplex128 && plan.program.environments.empty() &&
         plan.prediction.flops >= kLeastFlopsToTurn;
}

LoudRun when_to_be_loud(const Plan& plan, const AccuracyGoal& goal) {
  const bool can_pay = goal.verify == true || plan.prediction.flops < kFlopsOfFreeLoudRun;
  const bool is_deep = plan.network.inputs.size() >= kTensorsOfDeepNetwork;
  return is_deep && can_pay ? LoudRun::kAlways : LoudRun::kIfAmplified;
}

// Makes a run's result as the user would get it.
class Adder {
 public:
  Adder(const Plan& plan, const RunSums& sums, const Path& leaf_file) : plan_(plan), sums_(sums) {
    if (!plan.given_network.empty()) given_.emplace(plan, leaf_file);
  }

  ResultSummary operator()(std::uint32_t run, const Path& file) {
    const SumFiles files = sums_(run);
    const RoundingMode mode(plan_.checks.runs[run], run);
    const auto assemble = [&](const Path& into) {
      ResultSummary result = assemble_result(plan_, files, into);
      undo_gauge(plan_, run, into, result);
      return result;
    };
    if (!given_) return assemble(file);
    const TemporaryFolder scratch(std::filesystem::absolute(file).parent_path());
    const Path real_file = scratch.path() / "real";
    return given_->turn_back(assemble(real_file), real_file, file);
  }

 private:
  const Plan& plan_;
  const RunSums& sums_;
  std::optional<GivenEnvironments> given_;
};

struct LaterRun {
  std::uint32_t run = 0;
  Path file;
  ResultSummary summary;
};

// The distance of each output of `first` from the mean of the later runs', in its own units.
std::vector<double> compare_outputs(const Plan& plan, const ResultSummary& first,
                                    const Path& first_file, const std::vector<LaterRun>& later,
                                    const DistanceObserver& observe) {
  if (is_wide(plan.program.element)) {
    const auto& [run, file, summary] = later.front();  // It has no shifted pairs.
    return wide::distances(plan, first, first_file, run, summary, file, observe);
  }
  std::vector<std::vector<WideFactor>> inverses;
  for (const LaterRun& one : later) inverses.push_back(inverses_by_output(plan, one.run, first));
  std::vector<double> distances(first.outputs());
  for (std::size_t i = 0; i < first.outputs(); ++i) {
    const ResultSummary& ours = first.output(i);
    std::vector<ScaledResult> others;
    for (const auto& [run, file, summary] : later) {
      const ResultSummary& theirs = summary.output(i);
      WideFactor factor = inverses[others.size()][i];
      factor.exp2 += theirs.exp2 - ours.running.exp2;
      others.push_back({file, factor, inverse_of_leaf_phases(plan, run)});
    }
    distances[i] = largest_difference(ours, first_file, others, observe);
  }
  for (const LaterRun& one : later) check_result_file(one.summary, one.file);
  return distances;
}

// Turns the distances of compare_outputs() into the units of each output's evidence.
std::vector<double> in_units_of(std::vector<Evidence>& evidence, std::vector<double> distances,
                                const Plan& plan, const ResultSummary& answer,
                                const std::vector<LaterRun>& later) {
  std::vector<double> log2_sizes(distances.size(), -INFINITY);
  for (const auto& [run, file, summary] : later) {
    const std::vector<WideFactor> inverses = inverses_by_output(plan, run, answer);
    for (std::size_t i = 0; i < inverses.size(); ++i) {
      const ResultSummary& output = summary.output(i);
      const double log2_size = std::log2(output.largest * inverses[i].mantissa) +
                               static_cast<double>(output.exp2 + inverses[i].exp2);
      log2_sizes[i] = std::max(log2_sizes[i], log2_size);
    }
  }
  for (std::size_t i = 0; i < distances.size(); ++i) {
    distances[i] =
        in_unit_of(evidence[i], answer.output(i).running.exp2, distances[i], log2_sizes[i]);
  }
  return distances;
}

// Errors are relative to the largest element.
std::string describe(const Evidence& evidence) {
  const RunningErrors& running = evidence.running;
  std::vector<std::string> found;
  if (running.unbalanced) found.emplace_back("the answer failed an audit or a seal");
  if (running.underflow > 0) found.emplace_back("the answer underflowed");
  if (running.amplified) found.emplace_back("its steps can greatly enlarge noise");
  for (const double distance : evidence.distances)
    found.push_back(fmt::format("a check is {:.1e} off", distance / evidence.largest));
  found.push_back(fmt::format("the steps suggest {:.1e}", running.rounding / evidence.largest));
  return fmt::to_string(fmt::join(found, ", "));
}

// A job goes on while any output is in doubt, and ends with the accuracy of the worst.
Conclusion judge_outputs(const Plan& plan, const std::vector<Evidence>& evidence,
                         ResultSummary answer, const Path& result_file) {
  std::vector<Accuracy> accuracies;
  accuracies.reserve(evidence.size());
  for (std::size_t i = 0; i < evidence.size(); ++i) {
    const AccuracyVerdict verdict = weigh_output(plan, answer, i, evidence[i]);
    if (const auto* next = std::get_if<NextRun>(&verdict))
      return {std::move(answer), NextRun{next->run, describe(evidence[i])}};
    accuracies.push_back(with_claims(std::get<Accuracy>(verdict), plan.checks, evidence[i]));
  }
  pass_on_failures(plan, answer, accuracies);
  if (!answer.environments.empty()) append_output_table(result_file, accuracies, answer);
  const auto badness = [](const Accuracy& accuracy) {
    return std::pair(accuracy.inexactness != Inexactness::kNone, accuracy.error_estimate);
  };
  Accuracy worst = std::ranges::max(accuracies, {}, badness);
  for (const Accuracy& own : accuracies) worst.share_claims_with(own);
  return {std::move(answer), std::move(worst)};
}

void undo_leaf_factors(const Plan& plan, std::uint32_t run, const Path& file,
                       ResultSummary& result) {
  const std::vector<WideFactor> inverses = inverses_by_output(plan, run, result);
  scale_result({file, inverses[0], inverse_of_leaf_phases(plan, run)}, result);
  for (std::size_t i = 1; i < inverses.size(); ++i)
    scale_result({file, inverses[i]}, result.environments[i - 1]);
}

// Takes the result of `answer_run` as the answer, and weighs it by the later ones of `runs`.
Conclusion weigh_answer(const Plan& plan, std::uint32_t answer_run,
                        const std::vector<std::uint32_t>& runs, Adder& add_up,
                        const Path& result_file, const Path& scratch_file) {
  const std::vector<Rounding>& roundings = plan.checks.runs;
  const auto made = [&](Rounding rounding) {
    return runs | std::views::filter([&, rounding](auto run) {
             return run > answer_run && roundings.at(run) == rounding;
           });
  };

  ResultSummary answer = add_up(answer_run, result_file);
  // That word was a corrected run's exposure, even if a later plan has lost the certificate. Its
  // checks have their own.
  const bool was_corrected = plan.checks.assurance == Assurance::kMeasured &&
                             plan.checks.first_runs == 1 && !is_real(plan.program.element);
  if (was_corrected && answer_run == 0) answer.running.amplified = false;
  if (is_perturbed(roundings[answer_run])) undo_leaf_factors(plan, answer_run, result_file, answer);
  std::optional<ProblemEvidence> problems;
  if (!plan.checks.problem_axes.empty()) problems.emplace(plan.checks, answer, result_file);
  const DistanceObserver observe = problems ? problems->observer() : nullptr;
  std::vector<Evidence> evidence(answer.outputs());
  for (std::size_t i = 0; i < evidence.size(); ++i) {
    const ResultSummary& output = answer.output(i);
    evidence[i] = {.runs = runs, .largest = output.largest, .running = output.running};
  }
  const auto add_later = [&](std::uint32_t run, const Path& file) {
    LaterRun later{run, file, add_up(run, file)};
    for (std::size_t i = 0; i < evidence.size(); ++i)
      evidence[i].running.amplified |= later.summary.output(i).running.amplified;
    return later;
  };
  bool encloses_each_element = answer.outputs() == 1 && !made(Rounding::kDownward).empty();
  const auto compare = [&](std::uint32_t run) {
    const LaterRun side = add_later(run, scratch_file);
    encloses_each_element =
        encloses_each_element && is_near_each_element(answer, result_file, side.summary, side.file,
                                                      harmless_share(plan.checks.goal));
    return compare_outputs(plan, answer, result_file, {side}, observe);
  };
  if (auto downward = made(Rounding::kDownward); !downward.empty()) {
    auto upward = made(Rounding::kUpward);  // None if it is the answer.
    const std::vector<double> below = compare(downward.front());
    const std::vector<double> above = upward.empty() ? below : compare(upward.front());
    for (std::size_t i = 0; i < above.size(); ++i)
      evidence[i].enclosure = std::max(above[i], below[i]);
    if (problems) problems->count_as(Rounding::kDownward);
  }
  const auto count_as = [&](Rounding rounding, const std::vector<double>& found) {
    for (std::size_t i = 0; i < found.size(); ++i) evidence[i].distances.push_back(found[i]);
    if (problems) problems->count_as(rounding);
  };
  const auto measure = [&](const std::vector<LaterRun>& later) {
    return in_units_of(evidence, compare_outputs(plan, answer, result_file, later, observe), plan,
                       answer, later);
  };
  for (const std::uint32_t run : made(Rounding::kPerturbed))
    count_as(Rounding::kPerturbed, measure({add_later(run, scratch_file)}));
  for (const std::uint32_t run : made(Rounding::kLoud)) {
    const std::vector<double> found = measure({add_later(run, scratch_file)});
    const double level = loudness(plan.checks, run);
    for (std::size_t i = 0; i < found.size(); ++i) evidence[i].loud = found[i] / level;
    if (problems) problems->count_as(Rounding::kLoud, level);
  }
  // The runs of a pair are made in order.
  for (const std::uint32_t run : made(Rounding::kShifted)) {
    if (run % 2 == 1) continue;
    const TemporaryFolder scratch(std::filesystem::absolute(scratch_file).parent_path());
    const Path twin_file = scratch.path() / "twin";
    count_as(Rounding::kPerturbed,
             measure({add_later(run - 1, twin_file), add_later(run, scratch_file)}));
  }
  wide::finish_result(plan, answer, result_file);
  Conclusion conclusion = judge_outputs(plan, evidence, std::move(answer), result_file);
  auto* whole = std::get_if<Accuracy>(&conclusion.verdict);
  const bool has_sound_batch = problems && whole && whole->inexactness == Inexactness::kNone;
  if (has_sound_batch && evidence.front().running.exp2 != conclusion.summary.running.exp2) {
    // All its problems are noise, and have passed by the `atol` along with the whole.
    whole->problems = {.axes = plan.checks.problem_axes,
                       .error_of_others = INFINITY,
                       .log2_error_within_atol = whole->log2_error};
  } else if (has_sound_batch) {
    whole->has_low_parts = wide::gives_low_parts(plan);
    conclusion.verdict = problems->weigh_each(evidence.front(), *whole);
    if (auto* next = std::get_if<NextRun>(&conclusion.verdict))
      next->doubt = "it passes as a whole, but not in each problem";
  }
  if (auto* accuracy = std::get_if<Accuracy>(&conclusion.verdict)) {
    if (encloses_each_element) accuracy->may_underflow = false;
    accuracy->precision = precision_of(plan);
    accuracy->has_low_parts = wide::gives_low_parts(plan);
  }
  return conclusion;
}

// The number of the output on which a final verdict rests.
std::size_t worst_output(const Conclusion& conclusion) {
  const auto* accuracy = std::get_if<Accuracy>(&conclusion.verdict);
  for (std::size_t i = 1; accuracy && i < conclusion.summary.outputs(); ++i) {
    if (conclusion.summary.output(i).log2_error == accuracy->log2_error) return i;
  }
  return 0;
}

// Whether the runs differ too much, and either far more than anything that the answer's own steps
// have shown, or after the answer has failed an audit.
bool is_unexplained(const Checks& checks, const Conclusion& conclusion) {
  const auto* accuracy = std::get_if<Accuracy>(&conclusion.verdict);
  const RunningErrors& running = conclusion.summary.output(worst_output(conclusion)).running;
  const double log2_explained =
      std::log2(kMargins[0] * running.rounding) + static_cast<double>(running.exp2);
  return accuracy && accuracy->inexactness == Inexactness::kCancellation &&
         (accuracy->log2_error > log2_explained || (checks.audited && running.unbalanced));
}

// A plan that nodes of format 9 may run has no gauge in a sweep or on its environments, and those
// nodes add less noise to wide sums. So one check may repeat what the answer has lost.
std::optional<NextRun> check_in_place_of_gauge(const Plan& plan,
                                               const std::vector<std::uint32_t>& runs,
                                               const AccuracyVerdict& verdict) {
  const Checks& checks = plan.checks;
  const Program& program = plan.program;
  const auto* accuracy = std::get_if<Accuracy>(&verdict);
  if (checks.gauges_every_kind || checks.loud_run == LoudRun::kNever || plan.sampling ||
      !accuracy || accuracy->assurance != Assurance::kMeasured) {
    return std::nullopt;
  }
  const bool is_at_risk = !program.readings.empty() ||  // Some may pass, though others fail.
                          (accuracy->inexactness == Inexactness::kNone &&
                           (!program.environments.empty() || is_wide(program.element)));
  std::size_t wanted = is_at_risk ? kChecksWithoutGauge : 0;
  for (std::uint32_t run = 0; run < checks.runs.size() && wanted > 0; ++run) {
    if (checks.runs[run] != Rounding::kPerturbed) continue;
    if (std::ranges::count(runs, run) == 0) return NextRun{run, "its checks have no gauge"};
    --wanted;
  }
  return std::nullopt;
}

}  // namespace

bool can_audit(const Plan& plan) {
  if (!is_auditable(plan.program)) return false;
  const double work = work_of_audits(plan.program);
  return work <= kMostWorkOfAudits || work * plan.prediction.flops < kFlopsOfFreeAudits;
}

Checks choose_checks(const Plan& plan, const std::optional<LeafFile>& leaf_file,
                     const AccuracyGoal& goal) {
  if (goal.verify == false) {
    Checks checks = assure(goal, INFINITY);
    if (plan.sampling) return checks;
    add_measuring_runs(checks);  // They are made only in place of an alarm.
    add_loud_run(checks);
    checks.loud_run = LoudRun::kIfAmplified;
    return checks;
  }

  // The leaves of a norm's real form were rounded, so its error is measured whatever their signs.
  // A quadratic reading drops what is negligible beside its scale, however a run rounds.
  // Nor is a wide sum monotonic.
  const bool monotonic = leaf_file && !is_wide(plan.program.element) &&
                         std::ranges::none_of(plan.program.readings, &Reading::is_quadratic) &&
                         plan.complex_result == ComplexResult::kNone &&
                         all_non_negative(*leaf_file);
  Checks checks = assure(goal, monotonic ? rounding_bound(plan) : INFINITY);
  // The bound assumes a sound processor, so a large job needs a second run. Audits alone would miss
  // a fault in a small entry that later steps enlarge.
  if (checks.assurance == Assurance::kBounded && plan.prediction.flops >= kLeastFlopsToAudit) {
    const double bound = checks.rounding_bound;
    checks = assure(goal, INFINITY);
    checks.audited = !plan.sampling && can_audit(plan);
    if (checks.audited) checks.rounding_bound = bound;
  } else if (checks.assurance == Assurance::kMeasured) {
    checks.audited = goal.probe == true && goal.verify != true && can_audit(plan);
  }
  if (checks.assurance == Assurance::kMeasured) {
    checks.turned = goal.verify != true && can_turn(plan);
    add_measuring_runs(checks);
    add_loud_run(checks);
    if (!monotonic) checks.loud_run = when_to_be_loud(plan, goal);
  }
  if (monotonic) add_enclosing_runs(checks);
  return checks;
}

Checks shifted_checks(const Plan& plan, const AccuracyGoal& goal) {
  Checks checks{.goal = goal, .assurance = Assurance::kMeasured, .first_runs = 3};
  checks.turned = can_turn(plan);
  checks.loud_run = LoudRun::kIfAmplified;
  checks.runs.insert(checks.runs.end(), 2 * kShiftedPairs, Rounding::kShifted);
  checks.runs.push_back(Rounding::kLoud);
  return checks;
}

std::uint32_t least_runs(const Checks& checks) {
  if (checks.assurance == Assurance::kUnchecked) return 1;
  return std::min<std::size_t>(checks.runs.size(), checks.first_runs + kLeastFurtherRuns);
}

void keep_runs(Checks& checks, std::uint32_t most) {
  HARROW_CHECK(most >= least_runs(checks));
  if (most >= checks.runs.size()) return;
  checks.runs.resize(most);
  if (checks.runs.back() == Rounding::kShifted && most % 2 == 0) checks.runs.pop_back();
  if (checks.runs.back() == Rounding::kUpward) checks.runs.pop_back();
  if (std::ranges::count(checks.runs, Rounding::kLoud) == 0)
    checks.loud_run = std::min(checks.loud_run, LoudRun::kIfAmplified);
}

Conclusion conclude(const Plan& plan, const std::vector<std::uint32_t>& further_runs,
                    const RunSums& sums, const Path& leaf_file, const Path& result_file,
                    const Path& scratch_file) {
  Adder add_up(plan, sums, leaf_file);
  std::vector<std::uint32_t> runs(plan.checks.first_runs);
  std::iota(runs.begin(), runs.end(), 0);
  runs.insert(runs.end(), further_runs.begin(), further_runs.end());
  const auto with_answer = [&](std::uint32_t run) {
    return weigh_answer(plan, run, runs, add_up, result_file, scratch_file);
  };
  std::uint32_t answer = 0;
  for (const std::uint32_t run : runs) {
    if (plan.checks.runs.at(run) == Rounding::kPlain) answer = run;
  }
  Conclusion first = with_answer(answer);
  if (const auto proved = proved_accuracy(plan, first.summary); proved && runs.size() == 1)
    return {std::move(first.summary), *proved};
  if (const auto certified = certified_accuracy(plan, first.summary); certified && runs.size() == 1)
    return {std::move(first.summary), *certified};
  if (const auto next = check_in_place_of_gauge(plan, runs, first.verdict))
    return {std::move(first.summary), *next};
  // A bounded answer that failed its audit has been enclosed. The upper side takes its place.
  if (plan.checks.assurance == Assurance::kBounded && plan.checks.audited &&
      first.summary.running.unbalanced && std::holds_alternative<Accuracy>(first.verdict)) {
    const std::vector<Rounding>& roundings = plan.checks.runs;
    return with_answer(std::ranges::find(roundings, Rounding::kUpward) - roundings.begin());
  }
  if (!audits_further_runs(plan) || !is_unexplained(plan.checks, first)) return first;

  // A processor may have miscalculated, in either of the first runs or in both.
  const std::uint32_t spare = std::max(plan.checks.first_runs, answer + 1);
  for (const std::uint32_t run : {spare, spare + 1}) {
    if (std::ranges::count(runs, run) == 0)
      return {std::move(first.summary), NextRun{run, "no cancellation explains how runs differ"}};
  }
  Conclusion second = with_answer(spare);
  const auto* accuracy = std::get_if<Accuracy>(&second.verdict);
  const double most = std::get<Accuracy>(first.verdict).log2_error - kLeastGainOfReplacementLog2;
  const ResultSummary& again = second.summary;
  const bool is_sound = accuracy && accuracy->inexactness == Inexactness::kNone &&
                        (again.outputs() > 1 ? again.output(worst_output(first)).log2_error
                                             : accuracy->log2_error) <= most;
  return is_sound ? second : with_answer(answer);
}

}  // namespace harrow
