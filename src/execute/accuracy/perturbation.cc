#include "execute/accuracy/perturbation.h"

#include <initializer_list>

#include "base/checksum.h"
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

double leaf_factor(std::uint32_t run, std::uint64_t leaf) {
  return 1.5 + Draws({run, leaf}).next() / 2;
}

void change_leaf(std::span<Complex> values, Rounding rounding, std::uint32_t run,
                 const LeafPlace& place) {
  if (rounding != Rounding::kPerturbed) {
    for (Complex& value : values)
      value = value.imag() == 0 ? std::abs(value.real()) : std::abs(value);
    return;
  }
  const double factor = leaf_factor(run, place.leaf);
  Draws draws({run, place.leaf, place.offset, place.block});
  const auto moved = [&](double number) {
    return number * (factor + factor * kPerturbation * draws.next());
  };
  for (Complex& value : values) value = {moved(value.real()), moved(value.imag())};
}

}  // namespace harrow
