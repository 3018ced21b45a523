#include "tensor/blas.h"

#include <gtest/gtest.h>

#include <vector>

namespace harrow {
namespace {

TEST(Blas, StillMultipliesAfterItsBuffersWereGivenBack) {
  constexpr std::uint64_t kSide = 200;
  std::vector<Complex> ones(kSide * kSide, 1), product(ones.size());
  const MatrixView operand{ones.data(), kSide, kSide, kSide};
  for (int turn = 0; turn < 2; ++turn) {
    const BlasMemory memory;
    zgemm(1, operand, operand, 0, {product.data(), kSide, kSide, kSide});
    EXPECT_EQ(product, std::vector<Complex>(ones.size(), kSide));
  }
}

}  // namespace
}  // namespace harrow
