#include "execute/accuracy/wording.h"

#include <fmt/format.h>

#include <cmath>

namespace harrow {

std::string_view name_of(Assurance assurance) {
  if (assurance == Assurance::kUnchecked) return "unchecked";
  return assurance == Assurance::kBounded ? "bounded" : "measured";
}

std::string_view name_of(Inexactness inexactness) {
  return inexactness == Inexactness::kUnderflow ? "underflow" : "cancellation";
}

std::string explain_inexact(const Accuracy& accuracy) {
  const std::string size = accuracy.error_estimate < 1
                               ? fmt::format("be off by {:.1e} of itself", accuracy.error_estimate)
                               : "have no right digit";
  if (accuracy.inexactness == Inexactness::kUnderflow) {
    return fmt::format(
        "the result may {}, because of underflow: an intermediate tensor had entries too far below "
        "its largest to keep; rescale the bonds or spread the weights more evenly over the tensors",
        size);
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
