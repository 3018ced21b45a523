#include "execute/wide/leaves.h"

#include "base/hang_detection/tick.h"
#include "tensor/wide/sums.h"

namespace harrow::wide {

void perturb(std::span<std::byte> values, const Checks& checks, std::uint32_t run,
             const LeafPlace& place) {
  const double factor = place.scaled ? leaf_factor(checks.seed_of(run), place.leaf) : 1;
  const double move = factor * kNoise * loudness(checks, run);
  const Dither dither = thread_dither();
  auto* const numbers = reinterpret_cast<Number*>(values.data());
  for (std::size_t i = 0; i < values.size() / sizeof(Number); ++i) {
    hang_detection::tick();
    numbers[i] = numbers[i] * Number{factor, move * draw(dither.at(i))};
  }
}

}  // namespace harrow::wide
