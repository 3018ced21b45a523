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

}  // namespace

double leaf_factor(std::uint64_t seed, std::uint64_t leaf) {
  return 1.5 + Draws({seed, leaf}).next() / 2;
}

Complex leaf_phase(std::uint64_t seed, std::uint64_t leaf) {
  Draws draws({seed, leaf, 0});
  // The squares of floats are exact, so it does not matter whether they are fused with their sum.
  const double real = static_cast<float>(draws.next()), imag = static_cast<float>(draws.next());
  return Complex(real, imag) / std::sqrt(real * real + imag * imag);
}

double loudness(const Checks& checks, std::uint32_t run) {
  if (checks.runs[run] != Rounding::kLoud) return 1;
  const double share = (Draws({checks.seed_of(run)}).next() + 1) / 2;
  return std::ldexp(1.0, kLeastLoudnessLog2 + static_cast<int>(share * kLevelsOfLoudness));
}

void perturb_leaf(std::span<std::byte> values, const Checks& checks, std::uint32_t run,
                  const LeafPlace& place, GaugeWalk gauge) {
  const std::uint64_t seed = checks.seed_of(run);
  const std::span numbers(reinterpret_cast<double*>(values.data()), values.size() / sizeof(double));
  const double factor = place.scaled ? leaf_factor(seed, place.leaf) : 1;
  Draws draws({seed, place.leaf, place.offset, place.block});
  const double move = factor * kPerturbation * loudness(checks, run);
  if (place.turned) {
    // Each part is moved while it has spare digits, so that its one rounding has no bias.
    const std::complex<long double> phase = leaf_phase(seed, place.leaf);
    for (std::size_t i = 0; i < numbers.size(); i += 2) {
      hang_detection::tick();
      const long double own = gauge.next();
      const long double real = own * (numbers[i] * phase.real() - numbers[i + 1] * phase.imag());
      const long double imag = own * (numbers[i] * phase.imag() + numbers[i + 1] * phase.real());
      numbers[i] = real * factor + real * (move * draws.next());
      numbers[i + 1] = imag * factor + imag * (move * draws.next());
    }
    return;
  }
  if (gauge.empty()) {
    for (double& number : numbers) {
      hang_detection::tick();
      number *= factor + move * draws.next();
    }
    return;
  }
  for (std::size_t i = 0; i < numbers.size();) {
    hang_detection::tick();
    const long double own = gauge.next();
    numbers[i++] *= own * (factor + move * draws.next());
    if (place.is_complex) numbers[i++] *= own * (factor + move * draws.next());
  }
}

}  // namespace harrow
