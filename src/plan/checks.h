// How a job's rounding error is to be bounded or measured, and what is known of it afterwards.
// These are only the values; execute/accuracy/accuracy.h chooses and applies them.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

namespace harrow {

enum class Precision { kDouble, kWide };

// What the user asks for. A result passes if its error is within either of the two limits.
struct AccuracyGoal {
  // None takes the cheapest way to a bounded or measured error, true always measures it, and
  // false runs the job once with no check. Both of the latter are off by default:
  // - True adds a measurement where a proof bounds the error already. What that gains was not
  //   measured, and it costs a further run. Use it if you want a second opinion on such a bound.
  // - False halved the night's time (journal/decisions/checked-by-default.md), but a result may
  // then be wrong
  //   with no alarm. Use it only for timings, or where the answer is checked in some other way.
  std::optional<bool> verify;
  double tolerance = 1e-10;  // Relative to the result's largest element.
  // The absolute limit is atol * 2^atol_exp2, since results can be far beyond the doubles' range.
  double atol = 0;
  std::int64_t atol_exp2 = 0;
  // Whether a measured answer is audited too, so that a member that miscalculates is found at once.
  // It is off by default, since it takes up to a third of a run and the check shows a fault too
  // (journal/decisions/quick-checks.md). Turn it on where a processor is suspect. The name is that
  // of the user's option.
  std::optional<bool> probe;
  // None begins in doubles, and goes on in wide numbers if those lose their digits.
  std::optional<Precision> precision;

  static constexpr std::size_t kFirstFields = 4;

  std::optional<double> log2_atol() const {
    if (!(atol > 0)) return {};
    return std::log2(atol) + static_cast<double>(atol_exp2);
  }
};

enum class Assurance {
  kUnchecked,  // There is only the running estimate of tensor/noise.h, which can be far too low.
  kMeasured,   // By further runs with other roundings, with a margin.
  kBounded,    // By a proof that holds in the worst case.
  kCertified,  // By a proof with odds of 999 in 1,000, over Harrow's own coins: see certificate.h.
};

// How one *run*, a contraction of the whole network, rounds its numbers.
enum class Rounding {
  kPlain,      // To the nearest. The first run, which gives the answer, is the only one.
  kPerturbed,  // To the nearest, from leaves that were changed so that every rounding differs.
  kUpward,     // These two enclose the exact value of a network without negative numbers.
  kDownward,
  kSingle,  // Only in stored plans, which are never run: see migration/older_plans.h.
  // Perturbed, and from the copy of each leaf that has the run's number, if it has several: see
  // network/shifted_halves.h. Runs 1 and 2 are a pair, whose mean counts as one check, and so on.
  kShifted,
  kGauged,  // These two likewise.
  kProbe,
  // Perturbed thousands of times more. It shows a part of the value that the other checks' own
  // noise has shrunk away: see execute/accuracy/verdict.h.
  kLoud,
};

// When a measured result may pass only after its loud run.
enum class LoudRun { kNever, kIfAmplified, kAlways };

// A job with shifted runs has at most so many pairs. Its margin is then 8 (accuracy/tunables.h),
// and further pairs would narrow that little.
inline constexpr std::uint32_t kShiftedPairs = 4;

constexpr bool is_perturbed(Rounding rounding) {
  return rounding == Rounding::kPerturbed || rounding == Rounding::kSingle ||
         rounding == Rounding::kShifted || rounding == Rounding::kLoud;
}

// The part of a plan that depends on the leaves' values and on the user's goal.
struct Checks {
  AccuracyGoal goal;
  Assurance assurance = Assurance::kUnchecked;
  // Every run that may be needed, numbered by its place here. The first `first_runs` are always
  // made, and each of the others only if it may settle a doubt.
  std::vector<Rounding> runs{Rounding::kPlain};
  std::uint32_t first_runs = 1;
  // A proved, relative bound, provided that nothing underflows; else 0. A measured job that has one
  // ends as bounded if its first check finds nothing amiss.
  double rounding_bound = 0;
  // The result's axes that run over problems, each of which is judged by itself too.
  std::vector<std::uint32_t> problem_axes;
  // Perturbed leaves get a random phase too, so that a check's noise has no preferred direction.
  bool turned = false;
  bool audited = false;  // The answer's arithmetic carries checksums: see tensor/guards/.
  // In every run, exchanges round to 48 bits (tensor/narrow.h). The job has a fallback without.
  bool narrow = false;
  // Of the checks' random numbers. It is 0 in plans of format 7 and before.
  std::uint64_t seed = 0;
  LoudRun loud_run = LoudRun::kNever;
  // Every term of the network is a whole number: see execute/accuracy/bound.h. It counts only
  // beside a `rounding_bound`.
  bool has_whole_terms = false;
  // The checks' gauge covers sweeps, eigenvalues, environments and the mirror too. It is false in
  // plans of format 9, whose runs would lose their meaning. See execute/accuracy/gauge.h.
  bool gauges_every_kind = false;
  std::vector<std::uint32_t> leaves_without_gauge;

  static constexpr std::size_t kFirstFields = 5;

  // Whether the checks leave to `rounding_bound` what sums drop, and look only for faults and
  // underflows. A plan without a loud run may be judged by a node of format 8, which would not
  // know.
  bool leans_on_bound() const {
    return rounding_bound > 0 && std::ranges::count(runs, Rounding::kLoud) > 0;
  }

  // All the random numbers of a run follow from this. The answer's do not depend on `seed`.
  std::uint64_t seed_of(std::uint32_t run) const {
    return is_perturbed(runs.at(run)) ? seed + run : run;
  }
};

// Why a result is inexact.
enum class Inexactness { kNone, kCancellation, kUnderflow };

// Which of a result's problems pass only by `atol`. The others do not have their error.
struct WithinAtol {
  std::vector<std::uint64_t> listed;  // The first of them.
  // If there are more, none of those has a larger element in the mantissa.
  std::optional<double> largest_unlisted;
  double error_of_others = 0;  // The worst of the problems that pass by the tolerance.
};

// The verdicts on the problems that share a result: see execute/accuracy/problems.h.
struct Problems {
  static constexpr std::size_t kFirstFields = 7;

  std::vector<std::uint32_t> axes;    // They are numbered row-major over these.
  std::uint64_t inexact = 0;          // How many are.
  std::vector<std::uint64_t> listed;  // The first of those.
  Inexactness cause = Inexactness::kNone;
  // The worst errors. The first two are over the problem's own largest element.
  double error_of_others = 0;
  double error_of_inexact = 0;
  double log2_error_of_inexact = -std::numeric_limits<double>::infinity();
  // No inexact problem that is not listed has a larger element in the mantissa.
  std::optional<double> largest_unlisted;
  std::optional<double> least_error_of_inexact;  // Over that problem's own largest element.
  std::optional<double> log2_error_within_atol;  // The worst of those that pass only by `atol`.
  bool one_is_no_zero = false;  // Of the inexact ones. Only `precision="double"` looks for that.
  std::optional<WithinAtol> within_atol;  // Without it, any problem may be one of them.
};

// What a job of samples says of them together. Each has its own verdict in the result's file.
struct SampleVerdicts {
  std::vector<std::uint64_t> shape;  // These two are as in network/samples.h.
  std::vector<std::uint32_t> axes;
  std::uint64_t inexact = 0;  // How many are.
  std::uint64_t first_inexact = 0;
};

// What a finished job knows of its largest error in any element.
struct Accuracy {
  Assurance assurance = Assurance::kUnchecked;
  double error_estimate = 0;  // Over the largest element. Infinite for a zero that may be wrong.
  double log2_error = -std::numeric_limits<double>::infinity();  // The same error, not relative.
  Inexactness inexactness = Inexactness::kNone;
  std::optional<Problems> problems;       // If it holds several, and passes as a whole.
  std::optional<SampleVerdicts> samples;  // The other fields are then those of the worst.
  Precision precision = Precision::kDouble;
  // The result has low parts too, and the errors are those of both parts: see
  // execute/wide/results.h.
  bool has_low_parts = false;
  // What is proved of the answer's run. The defaults claim nothing, and are all that results of
  // formats 6 to 9 say. If nothing can cancel or underflow, `error_estimate` also holds for each
  // element relative to itself.
  bool is_exact = false;
  bool may_cancel = true;
  bool may_underflow = true;

  static constexpr std::size_t kFirstFields = 4;

  // Why the whole, or else one of its problems, is inexact.
  Inexactness any_inexactness() const { return problems ? problems->cause : inexactness; }

  // For the verdict on several outputs or samples: it keeps what is proved of the other too.
  void share_claims_with(const Accuracy& other) {
    is_exact &= other.is_exact;
    may_cancel |= other.may_cancel;
    may_underflow |= other.may_underflow;
  }
};

}  // namespace harrow
