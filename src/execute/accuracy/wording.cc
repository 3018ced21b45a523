#include "execute/accuracy/wording.h"

#include <fmt/ranges.h>

#include <cmath>

namespace harrow {
namespace {

// Relative. Roundings that only add up reach this along a strip of two million rows. So a smaller
// error does not show that anything has cancelled, and the result is plainly no zero.
constexpr double kMostErrorOfManySteps = 1e-6;

}  // namespace

std::string_view name_of(Assurance assurance) {
  if (assurance == Assurance::kUnchecked) return "unchecked";
  if (assurance == Assurance::kCertified) return "certified";
  return assurance == Assurance::kBounded ? "bounded" : "measured";
}

std::string_view name_of(Precision precision) {
  return precision == Precision::kWide ? "wide" : "double";
}

std::string_view name_of(Inexactness inexactness) {
  return inexactness == Inexactness::kUnderflow ? "underflow" : "cancellation";
}

std::string explain_inexact(const Accuracy& accuracy) {
  if (const std::optional<SampleVerdicts>& samples = accuracy.samples) {
    return fmt::format("{} of the samples lost digits, the first being sample {}: {}",
                       samples->inexact, samples->first_inexact,
                       explain_inexact({.error_estimate = accuracy.error_estimate,
                                        .log2_error = accuracy.log2_error,
                                        .inexactness = accuracy.inexactness}));
  }
  if (const std::optional<Problems>& problems = accuracy.problems) {
    const std::string which = fmt::format(
        "of the problems along the result's axes [{}], {} lost digits, the first at place {}",
        fmt::join(problems->axes, ", "), problems->inexact, problems->listed.at(0));
    if (problems->cause == Inexactness::kUnderflow) {
      return which +
             ", because of underflow: they share one exponent, and some are too far below the "
             "largest; contract those separately, or scale their weights to a common size";
    }
    return which + ": there " +
           explain_inexact({.error_estimate = problems->error_of_inexact,
                            .log2_error = problems->log2_error_of_inexact,
                            .inexactness = problems->cause});
  }
  const std::string size = accuracy.error_estimate < 1
                               ? fmt::format("be off by {:.1e} of itself", accuracy.error_estimate)
                               : "have no right digit";
  if (accuracy.inexactness == Inexactness::kUnderflow) {
    return fmt::format(
        "the result may {}, because of underflow: an intermediate tensor had entries too far below "
        "its largest to keep; rescale the bonds or spread the weights more evenly over the tensors",
        size);
  }
  if (accuracy.error_estimate > 0 && accuracy.error_estimate < kMostErrorOfManySteps) {
    return fmt::format(
        "the result may {}, because of rounding, which grows with the number of steps, and where "
        "terms are larger than their sum; raise `tolerance` (1e{:+.0f} would do)",
        size, std::floor(std::log10(accuracy.error_estimate)) + 1);
  }
  if (std::isinf(accuracy.log2_error)) {
    return "the result may have no right digit, because of cancellation between its terms; choose "
           "a "
           "basis in which they cancel less";
  }
  return fmt::format(
      "the result may {}, because of cancellation between its terms; if it should be zero or tiny, "
      "pass an `atol` (1e{:+.0f} would do), and otherwise raise `tolerance` or choose a basis in "
      "which the terms cancel less",
      size, std::ceil(accuracy.log2_error * std::log10(2)));
}

}  // namespace harrow
