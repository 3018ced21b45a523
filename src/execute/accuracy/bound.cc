#include "execute/accuracy/bound.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "network/leaf_file.h"
#include "plan/multiply_geometry.h"

namespace harrow {
namespace {

constexpr double kUnitRoundoff = 0x1p-53;

// A term of a sum of K products is rounded once as a product, and in at most K - 1 additions. One
// that is rounded at random counts twice, but a kernel makes it only after dozens of terms.
double roundings_in(const Program& program, const Operation& operation) {
  if (const auto* phase = std::get_if<Phase>(&operation.action)) {
    double roundings = volume(phase->summed_first);
    for (const Absorb& step : phase->steps) roundings += volume(step.summed) + 1;
    return roundings;
  }
  if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
    const MultiplyGeometry geometry(program, *multiply);
    return (geometry.product().inner + 1.0) * geometry.terms();
  }
  return 2;  // A Load rounds a trace once.
}

bool all_entries_of(LeafReader& leaves, std::size_t tensor, const auto& holds) {
  for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
    const std::span<const Complex> values = leaves.read(tensor, done);
    if (!std::ranges::all_of(values, holds)) return false;
    done += values.size();
  }
  return true;
}

bool all_entries(const LeafFile& leaf_file, const auto& holds) {
  LeafReader leaves(leaf_file);
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    if (!all_entries_of(leaves, tensor, holds)) return false;
  }
  return true;
}

}  // namespace

bool all_non_negative(const LeafFile& leaf_file) {
  const auto holds = [](Complex entry) { return entry.real() >= 0 && entry.imag() == 0; };
  LeafReader leaves(leaf_file);
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    const LentArray* lent = leaves.lent(tensor);
    if (lent && !lent->has_sign_bit && !lent->has_imaginary_part) continue;
    if (!all_entries_of(leaves, tensor, holds)) return false;
  }
  return true;
}

bool all_counts(const LeafFile& leaf_file) {
  return all_entries(leaf_file, [](Complex entry) {
    return entry.real() >= 0 && entry.imag() == 0 && entry.real() == std::trunc(entry.real());
  });
}

bool all_positive(const LeafFile& leaf_file) {
  return all_entries(leaf_file,
                     [](Complex entry) { return entry.real() > 0 && entry.imag() == 0; });
}

double rounding_bound(const Plan& plan) {
  // Environments' sums are far too long. Each reading of a sweep meets only some of these
  // roundings.
  if (!plan.program.environments.empty() && plan.program.readings.empty()) return INFINITY;
  double roundings = 2.0 * (plan.slices_per_range + plan.ranges());  // They are made at random.
  for (const Operation& operation : plan.program.operations) {
    roundings += roundings_in(plan.program, operation);
  }
  return bound_after(roundings);
}

double bound_after(double roundings) {
  // The second n u below the line makes it relative to the computed value, not the exact one.
  const double total = roundings * kUnitRoundoff;
  return 2 * total < 1 ? total / (1 - 2 * total) : INFINITY;
}

double harmless_share(const AccuracyGoal& goal) {
  return std::min(goal.tolerance, AccuracyGoal().tolerance);
}

bool is_near_each_element(const ResultSummary& answer, const Path& answer_file,
                          const ResultSummary& side, const Path& side_file, double share) {
  constexpr std::int64_t kWidestShift = 4096;
  const long double scale = std::ldexp(
      1.0L, static_cast<int>(std::clamp(side.exp2 - answer.exp2, -kWidestShift, kWidestShift)));
  const File file = File::open(answer_file);
  std::vector<Complex> ours;
  std::uint64_t done = 0;
  bool is_near = true;
  visit_elements(side, File::open(side_file), [&](std::span<const Complex> theirs) {
    ours.resize(theirs.size());
    read_elements(file, answer.element, answer.first_element + done, ours);
    done += ours.size();
    for (std::size_t i = 0; i < ours.size(); ++i) {
      const long double own = ours[i].real();
      is_near &= std::abs(own - scale * theirs[i].real()) <= share * own;
    }
  });
  return is_near;
}

bool may_hide_last_unit(const Accuracy& accuracy) {
  return accuracy.log2_error > -2;
}

Accuracy with_claims(Accuracy accuracy, const Checks& checks, const Evidence& evidence) {
  accuracy.may_cancel = accuracy.assurance != Assurance::kBounded || checks.rounding_bound == 0;
  // A run that was to be proved keeps no note of an underflow that its proof covers.
  const bool was_to_be_proved = checks.assurance == Assurance::kMeasured && checks.first_runs == 1;
  accuracy.may_underflow =
      evidence.running.underflow > 0 || evidence.enclosure.has_value() || was_to_be_proved;
  const bool fits_a_double =
      evidence.largest == 0 ||
      std::ilogb(evidence.largest) + evidence.running.exp2 < std::numeric_limits<double>::digits;
  accuracy.is_exact = checks.has_whole_terms && fits_a_double && !accuracy.may_cancel &&
                      !accuracy.may_underflow && accuracy.inexactness == Inexactness::kNone;
  if (accuracy.is_exact && may_hide_last_unit(accuracy)) {
    accuracy.error_estimate = 0;
    accuracy.log2_error = -std::numeric_limits<double>::infinity();
  }
  return accuracy;
}

}  // namespace harrow
