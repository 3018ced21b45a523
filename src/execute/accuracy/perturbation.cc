#include "execute/accuracy/perturbation.h"

#include <cmath>
#include <initializer_list>

#include "base/checksum.h"
#include "base/hang_detection/tick.h"
#include "execute/accuracy/tunables.h"

namespace harrow {
namespace {

// Uniform in [-1, 1). The standard library's would take longer than loading the leaf does.
class Draws {
 public:
  explicit Draws(std::initializer_list<std::uint64_t> seed)
      : state_(checksum(std::as_bytes(std::span(seed)))) {}

  double next() {
    state_ = state_ * 6364136223846793005 + 1442695040888963407;  // Knuth's, for MMIX.
    return static_cast<std::int64_t>(state_) * 0x1p-63;
  }

 private:
  std::uint64_t state_;
};

// Rounds to kCoherentBits, and keeps the range of a double (Veltkamp's split). The product is
// exact, so a fused multiply-add gives the same.
double shortened(double number) {
  const double spread = number * (std::uint64_t{1} << (53 - kCoherentBits)) + number;
  return spread - (spread - number);
}

}  // namespace

double leaf_factor(std::uint32_t run, std::uint64_t leaf) {
  return 1.5 + Draws({run, leaf}).next() / 2;
}

Complex leaf_phase(std::uint32_t run, std::uint64_t leaf) {
  Draws draws({run, leaf, 0});
  // The squares of floats are exact, so it does not matter whether they are fused with their sum.
  const double real = static_cast<float>(draws.next()), imag = static_cast<float>(draws.next());
  return Complex(real, imag) / std::sqrt(real * real + imag * imag);
}

void perturb_leaf(std::span<std::byte> values, Rounding rounding, std::uint32_t run,
                  const LeafPlace& place) {
  const std::span numbers(reinterpret_cast<double*>(values.data()), values.size() / sizeof(double));
  const double factor = place.scaled ? leaf_factor(run, place.leaf) : 1;
  Draws draws({run, place.leaf, place.offset, place.block});
  const bool single = rounding == Rounding::kSingle;
  const double move = factor * kPerturbation * (single ? kSingleRoundoffRatio : 1);
  if (place.turned) {
    // Each part is moved while it has spare digits, so that its one rounding has no bias.
    const std::complex<long double> phase = leaf_phase(run, place.leaf);
    for (std::size_t i = 0; i < numbers.size(); i += 2) {
      hang_detection::tick();
      const long double real = numbers[i] * phase.real() - numbers[i + 1] * phase.imag();
      const long double imag = numbers[i] * phase.imag() + numbers[i + 1] * phase.real();
      numbers[i] = real * factor + real * (move * draws.next());
      numbers[i + 1] = imag * factor + imag * (move * draws.next());
    }
    return;
  }
  for (double& number : numbers) {
    hang_detection::tick();
    number = (single ? shortened(number) : number) * (factor + move * draws.next());
  }
}

}  // namespace harrow
