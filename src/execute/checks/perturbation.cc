#include "execute/checks/perturbation.h"

#include <algorithm>
#include <cmath>

#include "base/checksum.h"
#include "base/error.h"
#include "execute/checks/tunables.h"

namespace harrow {
namespace {

// Uniform in [-1, 1). The standard library's would take longer than loading the leaf does.
class Draws {
 public:
  explicit Draws(std::uint64_t seed) : state_(seed) {}

  double next() {
    state_ = state_ * 6364136223846793005 + 1442695040888963407;  // Knuth's, for MMIX.
    return static_cast<std::int64_t>(state_) * 0x1p-63;
  }

 private:
  std::uint64_t state_;
};

}  // namespace

std::uint64_t seed_of(std::uint32_t leaf, std::uint64_t offset, std::uint64_t block) {
  const std::uint64_t place[] = {leaf, offset, block};
  return checksum(std::as_bytes(std::span(place)));
}

void perturb(std::span<Complex> values, std::uint64_t seed) {
  Draws draws(seed);
  for (Complex& value : values) {
    value += Complex{value.real() * draws.next(), value.imag() * draws.next()} * kPerturbation;
  }
}

void take_complex_step(std::span<Complex> values, std::uint64_t seed) {
  Draws draws(~seed);  // Independent of the perturbation, so that the two are two samples.
  for (Complex& value : values) {
    HARROW_CHECK(value.imag() == 0);  // It would be dropped without a trace.
    value.imag(value.real() * (kComplexStep * draws.next()));
  }
}

void ComplexStepReader::take(std::span<Complex> values) {
  for (Complex& value : values) {
    const double real = std::abs(value.real()), step = std::abs(value.imag());
    largest_real_ = std::max(largest_real_, real);
    largest_step_ = std::max(largest_step_, step);
    // A product in three multiplications leaks the step into a sum that cancels exactly.
    value = real <= kTraceOfStep * step ? 0 : value.real();
  }
}

double ComplexStepReader::relative_error() const {
  if (largest_step_ == 0) return 0;
  return std::min(largest_step_ / largest_real_ * (kPerturbation / kComplexStep), 1.0);
}

}  // namespace harrow
