#include "execute/accuracy/problems.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "execute/accuracy/tunables.h"
#include "execute/tunables.h"

namespace harrow {
namespace {

constexpr std::uint64_t kPageRecords = std::uint64_t{1} << 15;
constexpr double kLog2LeastDouble = -1074;

float rounded_up(double logarithm) {
  const auto near = static_cast<float>(logarithm);
  return near < logarithm ? std::nextafter(near, INFINITY) : near;
}

// 2^logarithm, which is zero only for minus infinity.
double power(double logarithm) {
  return logarithm == -INFINITY ? 0 : std::exp2(std::max(logarithm, -1000.0));
}

double log2_of_root(long double square) {
  int exponent = 0;
  const auto mantissa = static_cast<double>(std::frexp(square, &exponent));
  return (std::log2(mantissa) + exponent) / 2;
}

// Whether some of so many failed problems is no zero. The checks of the best one differ from it by
// `least_ratio` of itself, which those of a zero do with a chance of 0.5 * ratio^checks.
bool is_beyond_luck(std::uint64_t problems, double least_ratio, std::size_t checks) {
  return 0.5 * static_cast<double>(problems) * std::pow(least_ratio, checks) < kChanceOfLuckyZeros;
}

// Whether a problem's digits may be more than what rounded entries leave in a zero. It has that
// `share` of the largest, and its checks differ from it by `ratio` of itself.
bool is_beyond_rounded_entries(double ratio, double share) {
  return ratio < kLeastNoiseOfRoundedZero && ratio * share < kLeastNoiseOfOrdinaryTerms;
}

// Names a problem while the list has room, and afterwards notes only its size.
template <typename List>
void add_to(List& list, std::uint64_t problem, double log2_largest) {
  if (list.listed.size() < kMostListedProblems) return list.listed.push_back(problem);
  const double above = std::exp2(log2_largest + 1);  // It was rounded down, by far less than one.
  list.largest_unlisted = std::max(list.largest_unlisted.value_or(0), above);
}

// The ratio that is usual among so many failed problems, whose ratios have that sum of logarithms.
// Where most have a digit, rounded entries have left those, and only a far better one stands out.
double usual_ratio(std::uint64_t problems, double log2_product) {
  if (problems < kLeastProblemsWithUsualDigits) return 1;
  const double mean = std::exp2(log2_product / static_cast<double>(problems));
  return mean < kMostRatioOfUsualDigits ? std::max(mean, kLeastNoiseOfRoundedZero) : 1;
}

std::optional<NextRun> next_perturbed_run(const Checks& checks, const Evidence& evidence) {
  if (std::ranges::count(checks.runs, Rounding::kShifted) > 0) return std::nullopt;
  for (std::uint32_t run = 0; run < checks.runs.size(); ++run) {
    if (checks.runs[run] == Rounding::kPerturbed && std::ranges::count(evidence.runs, run) == 0)
      return NextRun{run};
  }
  return std::nullopt;
}

// Of each `stretch` of consecutive elements, which lie in one problem. Few of them need a
// logarithm.
class RunningMaximum {
 public:
  explicit RunningMaximum(std::uint64_t stretch) : stretch_(stretch) {}

  // Elements come in order, and may begin again at 0.
  bool is_raised_by(std::uint64_t element, long double size) {
    if (element == 0 || element == end_) {
      end_ = element + stretch_;
    } else if (size <= most_) {
      return false;
    }
    most_ = size;
    return true;
  }

 private:
  std::uint64_t stretch_, end_ = 0;
  long double most_ = 0;
};

}  // namespace

std::vector<std::uint32_t> find_problem_axes(const Network& given) {
  std::vector<std::uint32_t> axes;
  for (std::uint32_t axis = 0; axis < given.output.size(); ++axis) {
    const IndexId index = given.output[axis];
    const auto has_it = [&](const Indices& own) { return std::ranges::count(own, index) > 0; };
    if (given.sizes[index] == 1 || has_it(given.joint)) continue;
    if (std::ranges::count_if(given.inputs, has_it) > 1) axes.push_back(axis);
  }
  return axes;
}

ProblemEvidence::ProblemEvidence(const Checks& checks, const ResultSummary& answer,
                                 const Path& result_file)
    : checks_(checks),
      shape_(answer.shape),
      strides_(shape_.size(), 1),
      folder_(std::filesystem::absolute(result_file).parent_path()) {
  for (std::size_t axis = shape_.size(); axis-- > 1;) {
    strides_[axis - 1] = strides_[axis] * shape_[axis];
  }
  // A page holds whole turns of the last axes, so that a walk over the elements seldom leaves it.
  std::uint64_t turn = 1;
  for (auto axis = checks.problem_axes.rbegin(); axis != checks.problem_axes.rend(); ++axis) {
    problems_ *= shape_.at(*axis);
    if (problems_ <= kPageRecords) turn = problems_;
  }
  page_.resize(std::min(problems_, kPageRecords / turn * turn));
  written_.resize(divide_up(problems_, page_.size()));

  std::vector<Complex> elements;
  RunningMaximum so_far(strides_[checks.problem_axes.back()]);
  for (std::uint64_t done = 0; done < answer.elements(); done += elements.size()) {
    elements.resize(std::min(kSumChunkElements, answer.elements() - done));
    read_elements(File::open(result_file), answer.element, done, elements);
    for (std::size_t i = 0; i < elements.size(); ++i) {
      const long double real = elements[i].real(), imag = elements[i].imag();
      if (!so_far.is_raised_by(done + i, real * real + imag * imag)) continue;
      float& largest = record(problem_of(done + i)).log2_largest;
      largest = std::max(largest, -rounded_up(-std::log2(std::abs(elements[i]))));
    }
  }
}

DistanceObserver ProblemEvidence::observer() {
  RunningMaximum so_far(strides_[checks_.problem_axes.back()]);
  return [this, so_far](std::uint64_t element, long double square) mutable {
    if (!so_far.is_raised_by(element, square)) return;
    float& latest = record(problem_of(element)).log2_latest;
    latest = std::max(latest, rounded_up(log2_of_root(square)));
  };
}

void ProblemEvidence::count_as(Rounding rounding, double loudness) {
  const auto total = rounding == Rounding::kDownward ? &Record::log2_enclosure
                     : rounding == Rounding::kLoud   ? &Record::log2_loud
                                                     : &Record::log2_samples;
  const double log2_loudness = std::log2(loudness);
  for (std::uint64_t problem = 0; problem < problems_; ++problem) {
    Record& own = record(problem);
    const double latest = std::exchange(own.log2_latest, -INFINITY) - log2_loudness;
    const double high = std::max<double>(own.*total, latest);
    const double low = std::min<double>(own.*total, latest);
    const double growth = std::isfinite(high) ? 1 + std::exp2(2 * (low - high)) : 1;
    own.*total = rounded_up(high + std::log2(growth) / 2);
  }
}

AccuracyVerdict ProblemEvidence::weigh_each(const Evidence& of_whole, Accuracy whole) {
  const RunningErrors& running = of_whole.running;
  const double relative_rounding = of_whole.largest == 0 ? 0 : running.rounding / of_whole.largest;
  const auto fill = [](std::vector<double>& distances, double log2_norm) {
    std::ranges::fill(distances, power(log2_norm) / std::sqrt(distances.size()));
  };
  Evidence evidence = of_whole;
  Problems found{.axes = checks_.problem_axes};
  WithinAtol within;
  Checks without_atol = checks_;
  without_atol.goal.atol = 0;
  double least_ratio = INFINITY, log2_product_of_ratios = 0, log2_largest_inexact = -INFINITY;
  for (std::uint64_t problem = 0; problem < problems_; ++problem) {
    const Record own = record(problem);
    const double size =
        std::max({own.log2_largest, own.log2_samples, own.log2_enclosure, own.log2_loud});
    const double unit = std::isfinite(size) ? std::floor(size) : kLog2LeastDouble;
    evidence.largest = power(own.log2_largest - unit);
    evidence.running = {.exp2 = running.exp2 + static_cast<std::int64_t>(unit),
                        .rounding = relative_rounding * evidence.largest,
                        .underflow = power(std::log2(running.underflow) - unit),
                        // Every run loses this alike, when its result is brought to one exponent.
                        .unmeasured = running.underflow > 0 && !evidence.enclosure
                                          ? power(kLog2LeastDouble - unit)
                                          : 0,
                        .amplified = running.amplified};
    if (of_whole.largest > 0)
      evidence.running.unmeasured += running.unmeasured / of_whole.largest * evidence.largest;
    fill(evidence.distances, own.log2_samples - unit);
    if (evidence.loud) evidence.loud = power(own.log2_loud - unit);
    if (evidence.enclosure) evidence.enclosure = power(own.log2_enclosure - unit);

    const AccuracyVerdict verdict = weigh(checks_, evidence);
    if (const auto* next = std::get_if<NextRun>(&verdict)) return *next;
    const auto& accuracy = std::get<Accuracy>(verdict);
    if (accuracy.inexactness == Inexactness::kNone) {
      found.error_of_others = std::max(found.error_of_others, accuracy.error_estimate);
      if (accuracy.error_estimate <= checks_.goal.tolerance) {
        within.error_of_others = std::max(within.error_of_others, accuracy.error_estimate);
      } else {
        // The running estimate is that of the largest terms, which may be a zero's. Whoever asks
        // for all digits gets the checks that overrule it, as without an `atol`.
        if (whole.has_low_parts) {
          const AccuracyVerdict strict = weigh(without_atol, evidence);
          if (const auto* next = std::get_if<NextRun>(&strict)) return *next;
        }
        add_to(within, problem, own.log2_largest);
        found.log2_error_within_atol =
            std::max(found.log2_error_within_atol.value_or(-INFINITY), accuracy.log2_error);
      }
      continue;
    }
    ++found.inexact;
    add_to(found, problem, own.log2_largest);
    if (!evidence.distances.empty()) {
      const double ratio = evidence.distances.front() / evidence.largest;
      log2_product_of_ratios += std::log2(std::fmax(std::fmin(ratio, 1), 0x1p-53));
      if (is_beyond_rounded_entries(ratio, power(own.log2_largest) / of_whole.largest))
        least_ratio = std::min(least_ratio, ratio);
    }
    log2_largest_inexact = std::max<double>(log2_largest_inexact, own.log2_largest);
    found.cause = std::max(found.cause, accuracy.inexactness);
    found.error_of_inexact = std::max(found.error_of_inexact, accuracy.error_estimate);
    found.least_error_of_inexact =
        std::min(found.least_error_of_inexact.value_or(INFINITY), accuracy.error_estimate);
    found.log2_error_of_inexact = std::max(found.log2_error_of_inexact, accuracy.log2_error);
  }
  // Faint problems may leave with their batch, as its zeros. If wide numbers are not to tell them
  // from a small value, one more check may.
  if (checks_.goal.precision == Precision::kDouble && found.cause == Inexactness::kCancellation &&
      power(log2_largest_inexact) <= checks_.goal.tolerance * of_whole.largest) {
    const std::size_t made = of_whole.distances.size();
    least_ratio /= usual_ratio(found.inexact, log2_product_of_ratios);
    found.one_is_no_zero = is_beyond_luck(found.inexact, least_ratio, made);
    if (!found.one_is_no_zero && is_beyond_luck(found.inexact, least_ratio, made + 1)) {
      if (const std::optional<NextRun> next = next_perturbed_run(checks_, of_whole)) return *next;
    }
  }
  if (!within.listed.empty()) found.within_atol = std::move(within);
  whole.problems = std::move(found);
  return whole;
}

std::uint64_t ProblemEvidence::problem_of(std::uint64_t element) const {
  std::uint64_t problem = 0;
  for (const std::uint32_t axis : checks_.problem_axes) {
    problem = problem * shape_[axis] + element / strides_[axis] % shape_[axis];
  }
  return problem;
}

ProblemEvidence::Record& ProblemEvidence::record(std::uint64_t problem) {
  hang_detection::tick();
  if (problem / page_.size() != page_number_) turn_to(problem / page_.size());
  return page_[problem % page_.size()];
}

void ProblemEvidence::turn_to(std::uint64_t page) {
  if (!file_) file_ = File::create(scratch_.emplace(folder_).path() / "problems");
  const auto bytes = std::as_writable_bytes(std::span(page_));
  file_->write(page_number_ * bytes.size(), bytes);
  written_[std::exchange(page_number_, page)] = checksum(bytes);
  if (!written_[page]) return void(std::ranges::fill(page_, Record()));
  file_->read(page * bytes.size(), bytes);
  if (checksum(bytes) != written_[page]) throw Corrupt("the disk has damaged a result's errors");
}

}  // namespace harrow
