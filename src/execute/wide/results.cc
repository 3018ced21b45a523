#include "execute/wide/results.h"

#include <boost/multiprecision/cpp_bin_float.hpp>

#include "base/hang_detection/tick.h"
#include "execute/accuracy/perturbation.h"
#include "execute/tunables.h"

namespace harrow::wide {
namespace {

// Relative. Rounding to doubles takes 2^-53. The rest leaves room for a client's own last step,
// such as a power of ten that it has made of a network's exponent.
constexpr double kErrorOfDoubles = 0x1p-51;
// Undoing a check's factors takes two wide roundings, and its difference one more.
constexpr double kErrorOfComparing = 0x1p-101;

// It holds a product of millions of factors to far more digits than a wide number has.
using Precise = boost::multiprecision::number<boost::multiprecision::cpp_bin_float<160>,
                                              boost::multiprecision::et_off>;

// number * 2^exp2.
struct Factor {
  explicit Factor(const Precise& value) {
    int shift = 0;
    const Precise mantissa = frexp(value, &shift);
    number.high = mantissa.convert_to<double>();
    number.low = (mantissa - number.high).convert_to<double>();
    exp2 = shift;
  }

  Number number;
  std::int64_t exp2 = 0;
};

// Some consecutive elements of an output.
struct Stretch {
  void read(const File& file, const ResultSummary& output, std::uint64_t first, std::size_t count) {
    high.resize(count);
    low.resize(count);
    read_elements(file, output.element, output.first_element + first, high);
    read_elements(file, output.element, output.first_element + output.low_offset + first, low);
  }

  Number real(std::size_t i) const { return {high[i].real(), low[i].real()}; }
  Number imag(std::size_t i) const { return {high[i].imag(), low[i].imag()}; }

  std::vector<Complex> high, low;
};

// ours - factor * theirs. Long doubles have the range for any two problems of one result. The high
// parts' difference is exact wherever they are close.
class Difference {
 public:
  explicit Difference(const Factor& factor)
      : factor_(factor.number),
        scale_(std::ldexp(1.0L, std::clamp<std::int64_t>(factor.exp2, -4096, 4096))) {}

  long double operator()(Number ours, Number theirs) const {
    const Number product = theirs * factor_;
    return (ours.high - scale_ * product.high) + (ours.low - scale_ * product.low);
  }

 private:
  Number factor_;
  long double scale_;
};

double largest_distance(const ResultSummary& answer, const File& answer_file,
                        const ResultSummary& check, const File& check_file,
                        const Difference& difference, const DistanceObserver& observe) {
  long double most = 0;
  Stretch ours, theirs;
  for (std::uint64_t done = 0; done < answer.elements(); done += kSumChunkElements) {
    hang_detection::tick();
    const std::size_t count = std::min(kSumChunkElements, answer.elements() - done);
    ours.read(answer_file, answer, done, count);
    theirs.read(check_file, check, done, count);
    for (std::size_t i = 0; i < count; ++i) {
      const long double real = difference(ours.real(i), theirs.real(i));
      const long double imag = difference(ours.imag(i), theirs.imag(i));
      long double square = real * real + imag * imag;
      if (std::isnan(square)) square = INFINITY;
      if (observe) observe(done + i, square);
      most = std::max(most, square);
    }
  }
  return WideFactor{std::sqrt(most)}.in_units_of(0);
}

}  // namespace

bool gives_low_parts(const Plan& plan) {
  const AccuracyGoal& goal = plan.checks.goal;
  const bool is_beyond_doubles = goal.tolerance > 0 && goal.tolerance < 2 * kErrorOfDoubles;
  return is_wide(plan.program.element) && plan.program.environments.empty() && !plan.sampling &&
         (goal.precision == Precision::kWide || is_beyond_doubles);
}

ResultSummary low_parts_of(const ResultSummary& output) {
  ResultSummary low{.shape = output.shape, .element = output.element};
  low.fingerprint = output.low_fingerprint;
  low.first_element = output.first_element + output.low_offset;
  return low;
}

void write_numbers(File& file, std::uint64_t first, std::span<const Number> numbers,
                   ResultSummary& summary) {
  const std::size_t parts = is_real(summary.element) ? 1 : 2;
  std::vector<Complex> high, low;
  for (std::size_t i = 0; i < numbers.size(); i += parts) {
    const Number real = numbers[i], imag = parts == 2 ? numbers[i + 1] : Number();
    high.emplace_back(real.high, imag.high);
    low.emplace_back(real.low, imag.low);
  }
  write_elements(file, first, high, summary);
  ResultSummary of_low{.element = summary.element};
  write_elements(file, first + summary.low_offset, low, of_low);
  summary.low_fingerprint += of_low.fingerprint;
}

void note_unmeasured(const Plan& plan, ResultSummary& output) {
  if (!is_wide(plan.program.element)) return;
  output.running.unmeasured +=
      (gives_low_parts(plan) ? kErrorOfComparing : kErrorOfDoubles) * output.largest;
}

std::vector<double> distances(const Plan& plan, const ResultSummary& answer,
                              const Path& answer_file, std::uint32_t run,
                              const ResultSummary& check, const Path& check_file,
                              const DistanceObserver& observe) {
  const std::uint64_t seed = plan.checks.seed_of(run);
  Precise product = 1;
  for (std::size_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf)
    product *= leaf_factor(seed, leaf);
  const File ours = File::open(answer_file), theirs = File::open(check_file);
  std::vector<double> found;
  for (std::size_t i = 0; i < answer.outputs(); ++i) {
    // An environment lacks its own leaf.
    Factor inverse(Precise(i == 0 ? 1 : leaf_factor(seed, answer.output(i).leaf)) / product);
    inverse.exp2 += check.output(i).exp2 - answer.output(i).running.exp2;
    found.push_back(largest_distance(answer.output(i), ours, check.output(i), theirs,
                                     Difference(inverse), observe));
  }
  check_result_file(check, check_file);
  return found;
}

void finish_result(const Plan& plan, ResultSummary& answer, const Path& result_file) {
  if (answer.low_offset == 0 || gives_low_parts(plan)) return;
  check_result_file(answer, result_file);
  File::reopen(result_file).resize(answer.low_offset * size_of(answer.element));
  answer.low_offset = 0;
  for (ResultSummary& environment : answer.environments) environment.low_offset = 0;
}

}  // namespace harrow::wide
