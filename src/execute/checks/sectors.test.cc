#include "execute/checks/sectors.h"

#include <gtest/gtest.h>

#include <random>

namespace harrow {
namespace {

// Four random densities, whose tensors are zero unless `allowed`.
class Operators {
 public:
  template <typename Allowed>
  Operators(std::size_t size, Allowed allowed) : size_(size) {
    for (int count = 0; count < 4; ++count) {
      std::vector<Complex>& tensor = tensors_.emplace_back(gaussian());
      for (std::size_t i = 0; i < tensor.size(); ++i) tensor[i] *= allowed(i / size, i % size);
    }
  }

  // Reflects the bond in a random plane, which is unitary and leaves no zeros.
  Operators& gauged() {
    const std::vector<Complex> normal = gaussian();
    double squared = 0;
    for (std::size_t i = 0; i < size_; ++i) squared += std::norm(normal[i]);
    std::vector<Complex> mirror;
    for (std::size_t row = 0; row < size_; ++row) {
      for (std::size_t i = 0; i < size_; ++i) {
        mirror.push_back(double(row == i) - 2 / squared * normal[row] * conj(normal[i]));
      }
    }
    for (std::vector<Complex>& tensor : tensors_) apply_matrix(mirror, {size_, size_}, tensor);
    return *this;
  }

  // Copies each tensor's first diagonal block over its second.
  Operators& doubled() {
    const std::size_t half = size_ / 2;
    for (std::vector<Complex>& tensor : tensors_) {
      for (std::size_t row = 0; row < half; ++row) {
        std::copy_n(&tensor[row * size_], half, &tensor[(row + half) * size_ + half]);
      }
    }
    return *this;
  }

  Sectors sectors() const {
    std::vector<Density> all;
    for (const auto& tensor : tensors_) {
      all.push_back(Density::on_axis(tensor, tensor, {size_, size_}));
    }
    return find_sectors(all);
  }

 private:
  std::vector<Complex> gaussian() {
    std::vector<Complex> values(size_ * size_);
    for (Complex& value : values) value = {normal_(random_), normal_(random_)};
    return values;
  }

  const std::size_t size_;
  std::mt19937 random_;
  std::normal_distribution<> normal_;
  std::vector<std::vector<Complex>> tensors_;
};

auto two_sectors(std::size_t first, double coupling = 0) {
  return [=](std::size_t row, std::size_t column) {
    return (row < first) == (column < first) ? 1 : coupling;
  };
}

TEST(Sectors, RandomOperatorsHaveNone) {
  for (std::size_t size : {2, 3, 6, 64}) {
    EXPECT_EQ(Operators(size, two_sectors(0)).sectors(), Sectors::kNone) << size;
  }
}

TEST(Sectors, AGaugeHidesThoseThatZerosKeptApart) {
  for (std::size_t size : {2, 3, 6, 64}) {
    Operators operators(size, two_sectors(size / 2));
    EXPECT_EQ(operators.sectors(), Sectors::kExact) << size;
    EXPECT_EQ(operators.gauged().sectors(), Sectors::kHidden) << size;
  }
}

TEST(Sectors, AWeakCouplingLeavesThemApartAndAStrongOneDoesNot) {
  EXPECT_EQ(Operators(5, two_sectors(2, 1e-5)).gauged().sectors(), Sectors::kHidden);
  EXPECT_EQ(Operators(5, two_sectors(2, 0.05)).gauged().sectors(), Sectors::kNone);
}

TEST(Sectors, ZerosDoNotEnforceASymmetryThatExchangesTwoBlocks) {
  Operators operators(6, two_sectors(3));
  EXPECT_EQ(operators.doubled().sectors(), Sectors::kHidden);
  EXPECT_EQ(operators.gauged().sectors(), Sectors::kHidden);
}

TEST(Sectors, APartThatIsNotInUseIsNone) {
  const auto three_rows = [](std::size_t row, std::size_t) { return row < 3 ? 1.0 : 0; };
  EXPECT_EQ(Operators(5, three_rows).gauged().sectors(), Sectors::kNone);
}

TEST(Sectors, WeightsThatFallSteeplyAreNone) {
  const auto falling = [](std::size_t row, std::size_t) { return std::pow(0.1, row); };
  EXPECT_EQ(Operators(6, falling).gauged().sectors(), Sectors::kNone);
}

}  // namespace
}  // namespace harrow
