#include "network/bond_weights.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace harrow {
namespace {

using Values = std::vector<Complex>;

// Its indices all have three values.
class Weighted : public testing::Test {
 protected:
  void add(Indices axes, Values values = {}) {
    std::normal_distribution<double> normal;
    while (values.size() < std::pow(3, axes.size()))
      values.emplace_back(normal(random_), normal(random_));
    network_.sizes.resize(std::max<std::size_t>(network_.sizes.size(), std::ranges::max(axes) + 1),
                          3);
    network_.inputs.push_back(std::move(axes));
    given_.push_back(std::move(values));
  }

  void add_diagonal(IndexId first, IndexId second, const Values& weights) {
    add({first, second}, {weights[0], 0, 0, 0, weights[1], 0, 0, 0, weights[2]});
  }

  std::vector<Values> absorbed() {
    const TemporaryFolder folder;
    LeafFile file = LeafFile::fresh(folder.path() / "leaves");
    LeafWriter writer(file);
    for (const Values& values : given_) {
      writer.append(values);
      writer.end_tensor();
    }
    writer.finish();
    absorb_bond_weights(network_, file);
    LeafReader reader(file);
    std::vector<Values> tensors(given_.size());
    for (std::size_t i = 0; i < tensors.size(); ++i) {
      while (tensors[i].size() < reader.elements(i))
        std::ranges::copy(reader.read(i, tensors[i].size()), std::back_inserter(tensors[i]));
    }
    return tensors;
  }

  // One for each setting of all the indices.
  Values terms(const std::vector<Values>& tensors) const {
    Values all(std::pow(3, network_.sizes.size()), 1);
    for (std::size_t setting = 0; setting < all.size(); ++setting) {
      for (std::size_t i = 0; i < tensors.size(); ++i) {
        std::size_t place = 0;
        for (const IndexId index : network_.inputs[i])
          place = 3 * place + setting / std::lround(std::pow(3, index)) % 3;
        all[setting] *= tensors[i][place];
      }
    }
    return all;
  }

  Network network_;
  std::vector<Values> given_;
  std::mt19937 random_;
};

TEST_F(Weighted, EveryTermKeepsItsBitsAndTheWeightsBecomeEven) {
  add({0, 3, 4, 5});
  add_diagonal(0, 1, {0.3, {0, 1e-5}, -1e-9});
  add_diagonal(2, 1, {1e-4, 7, 0});
  add({3, 2, 6});
  add({3}, {1e-12, 1e-3, 0.9});         // On a hyper-index.
  add_diagonal(4, 5, {2, 1e-2, 1e-7});  // Both its ends are on one tensor.
  const std::vector<Values> found = absorbed();
  EXPECT_EQ(terms(found), terms(given_));
  for (const std::size_t weight : {1, 2, 4, 5}) {
    const double largest = std::abs(
        std::ranges::max(given_[weight], {}, [](Complex value) { return std::abs(value); }));
    for (const Complex value : found[weight]) {
      if (value == 0.0) continue;
      EXPECT_NEAR(std::log2(std::abs(value) / largest), 0, 1);
    }
  }
}

TEST_F(Weighted, ABraStaysTheConjugateOfItsKetInAnyOrder) {
  const Values weights{1, 0x1p-21, 3e-13};
  add({0, 4});
  add_diagonal(0, 1, weights);
  add({1, 5});
  const auto conjugate = [](Values values) {
    for (Complex& value : values) value = std::conj(value);
    return values;
  };
  add({3, 5}, conjugate(given_[2]));
  add_diagonal(3, 2, weights);
  add({2, 4}, conjugate(given_[0]));
  const std::vector<Values> found = absorbed();
  EXPECT_NE(found, given_);
  for (std::size_t i = 0; i < 3; ++i) EXPECT_EQ(found[5 - i], conjugate(found[i]));
}

TEST_F(Weighted, ALoneWeightIsHalvedOnlyBetweenEndsThatCancelIt) {
  const Values weights{1, 1, 0x1p-40}, plain(9, 1),
      inverse{1, 1, 1, 1, 1, 1, 0x1p20, 0x1p20, 0x1p20};
  add({0, 4}, plain);
  add_diagonal(0, 1, weights);
  add({1, 4}, plain);
  add({2, 5}, inverse);
  add_diagonal(2, 3, weights);
  add({3, 5}, inverse);
  const std::vector<Values> found = absorbed();
  for (std::size_t i = 0; i < 3; ++i) EXPECT_EQ(found[i], given_[i]);
  EXPECT_EQ(found[3], plain);
  EXPECT_EQ(found[5], plain);
}

TEST_F(Weighted, ASteepWeightIsNotHalvedForAnotherBesideIt) {
  const Values plain(9, 1), leading{1, 1, 1, 1, 1, 1, 2, 2, 2};
  add({0, 3}, plain);
  add_diagonal(0, 1, {1, 1, 0x1p-40});
  add_diagonal(1, 2, {1, 0x1p-40, 1});
  add({2, 3}, leading);
  const std::vector<Values> found = absorbed();
  EXPECT_EQ(terms(found), terms(given_));
  EXPECT_EQ(found[0], plain);
  EXPECT_EQ(found[3][3], 0x1p-40);
}

// Z71. What all of a bond's values lose alike is a mere factor.
TEST_F(Weighted, WeightsThatPeakAtDifferentValuesAreNotTakenToBeCancelled) {
  const Values plain(9, 1);
  add({0, 3}, plain);
  add_diagonal(0, 1, {1, 0x1p-60, 0x1p-60});
  add_diagonal(1, 2, {0x1p-4, 1, 0x1p-4});
  add({2, 3}, plain);
  EXPECT_EQ(absorbed(), given_);
}

TEST_F(Weighted, WeightsThatUndoEachOtherAreNotTakenToHaveSteepHalves) {
  const Values plain(9, 1), rising{0x1p-20, 1, 1}, falling{1, 0x1p-20, 0x1p-20};
  add({0, 6}, plain);
  for (IndexId k = 0; k < 5; ++k) add_diagonal(k, k + 1, k % 2 ? falling : rising);
  add({5, 6}, plain);
  EXPECT_EQ(absorbed(), given_);
}

TEST_F(Weighted, NothingMovesIfAnEntryWouldLoseDigits) {
  add({0, 2}, {1, 1, 1, 1, 1, 1, 1, 1, 1e-305});
  add_diagonal(0, 1, {1, 1, 1e-30});
  add({1, 2});
  EXPECT_EQ(absorbed(), given_);
}

TEST_F(Weighted, WeightsWithOneEndOrThreeStay) {
  add({0, 1, 2});
  add({0}, {1, 1, 1e-30});
  add({1, 1, 2});
  add({1}, {1, 1, 1e-30});
  EXPECT_EQ(absorbed(), given_);
}

}  // namespace
}  // namespace harrow
