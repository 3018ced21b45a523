#include "execute/accuracy/harmless_underflow.h"

#include <gtest/gtest.h>

#include <cmath>

#include "tensor/noise.h"

namespace harrow {
namespace {

Magnitude of_size(std::int64_t log2, bool has_underflowed = false) {
  Magnitude magnitude{.exp2 = log2, .largest = 1};
  if (has_underflowed) note_underflow(magnitude);
  return magnitude;
}

bool is_forgiven(const Magnitude& input, const Magnitude& operand, Magnitude output) {
  const Part parts[] = {{nullptr, of_size(-5000)}, {nullptr, input}};
  UnderflowReach reach(parts);
  reach.multiply_by(operand, 256);
  note_underflow(output);
  reach.forgive(output);
  return !std::isfinite(output.lost_log2);
}

TEST(HarmlessUnderflow, IsForgivenOnlyFarBelowTheOutputsLastPlace) {
  EXPECT_TRUE(is_forgiven(of_size(1000), of_size(-300), of_size(700)));
  EXPECT_TRUE(is_forgiven(of_size(1000), of_size(-300), of_size(100)));
  EXPECT_FALSE(is_forgiven(of_size(1000), of_size(-300), of_size(0)));
  EXPECT_FALSE(is_forgiven(of_size(0), of_size(0), {}));
}

TEST(HarmlessUnderflow, AnEarlierLossIsNeverForgiven) {
  EXPECT_FALSE(is_forgiven(of_size(0, true), of_size(0), of_size(0)));
  EXPECT_FALSE(is_forgiven(of_size(0), of_size(0, true), of_size(0)));
}

}  // namespace
}  // namespace harrow
