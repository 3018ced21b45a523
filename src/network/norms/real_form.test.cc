#include "network/norms/real_form.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <map>

#include "network/testing/mirrored.h"

namespace harrow::norms {
namespace {

// In several shufflings. `parts` is 1 if the result must be known to be real, and otherwise 2.
void expect_real_form(Example example, std::size_t tensors, std::uint64_t parts) {
  const Values expected = example.contracted();
  for (int shuffling = 0; shuffling < 5; ++shuffling) {
    const std::optional<Example> real = example.shuffle().real_form();
    ASSERT_TRUE(real);
    EXPECT_EQ(real->values().size(), tensors);
    EXPECT_EQ(real->parts(), parts);
    EXPECT_LT(real->error_as_real_form_of(expected), 1e-12);
  }
}

// Three sites in a ring, with bonds of 2, 2 and 3, and these physical indices.
Example ring(const std::string& first, const std::string& second, const std::string& third) {
  Example example;
  example.set_size("c", 3);
  example.add_with_bra({"a", "b", first});
  example.add_with_bra({"b", "c", second});
  example.add_with_bra({"c", "a", third});
  return example;
}

// A torus of 4 x 4 copies of one tensor.
Example torus(const Values& site) {
  Example example;
  const auto name = [](char kind, int row, int column) {
    return std::string{kind, char('0' + row % 4), char('0' + column % 4)};
  };
  for (int row = 0; row < 4; ++row) {
    for (int column = 0; column < 4; ++column) {
      example.add_with_bra(
          {name('h', row, column), name('v', row, column), name('h', row, column + 1),
           name('v', row + 1, column), name('p', row, column)},
          site);
    }
  }
  return example;
}

TEST(RealForm, ANormIsRealWithOneTensorForEachSite) {
  expect_real_form(ring("p1", "p2", "p3"), 3, 1);
}

TEST(RealForm, AHermitianOperatorGoesIntoItsSite) {
  Example example = ring("s", "p2", "p3");
  example.add({"s'", "s"}, kPauliY);
  expect_real_form(example, 3, 1);
}

TEST(RealForm, OperatorsThatAreNotHermitianGiveAnImaginaryPart) {
  Example example = ring("s", "t", "u");
  example.add({"s'", "s"}, kRaising);
  example.add({"t'", "m"}, example.random_values({"t'", "m"}));
  example.add({"m", "t"}, kPauliY);
  example.add({"u'", "u"}, example.random_values({"u'", "u"}));
  expect_real_form(example, 3, 2);
}

TEST(RealForm, AnOperatorOnTwoSitesIsASiteOfItsOwn) {
  Example hermitian = ring("s", "t", "p"), general = hermitian;
  hermitian.add({"s'", "t'", "s", "t"}, {1, 0, 0, kI, 0, -1, 2, 0, 0, 2, 3, 1, -kI, 0, 1, 1});
  expect_real_form(hermitian, 4, 1);
  general.add({"s'", "t'", "s", "t"}, general.random_values({"s'", "t'", "s", "t"}));
  expect_real_form(general, 4, 2);
}

TEST(RealForm, AMatrixProductOperatorAndADiagonalOneStayBetweenTheLayers) {
  Example example = ring("s", "t", "p");
  example.add({"w", "s'", "s"}, {1, 0, 0, 1, 0, -kI, kI, 0});
  example.add({"w", "t'", "t"}, {0, 1, 1, 0, 1, 0, 0, -1});
  example.add({"p"}, {0.5, -2});
  expect_real_form(example, 6, 1);
}

TEST(RealForm, EqualOperatorsWithMoreAxesThanTheSitesAreNotTakenForKets) {
  Example example;
  constexpr int kSites = 6;
  const auto name = [](char kind, int site) { return kind + std::to_string(site % kSites); };
  for (int site = 0; site < kSites; ++site) {
    example.add_with_bra({name('b', site), name('b', site + 1), name('s', site)});
    example.add({name('w', site), name('w', site + 1), name('s', site) + "'", name('s', site)},
                {1, 0, 0, 1, 0, -kI, kI, 0, 0, 1, 1, 0, 1, 0, 0, -1});
  }
  expect_real_form(example, 2 * kSites, 1);
}

TEST(RealForm, OpenSitesComeBackInTheUsersBasisAndOrder) {
  Example example = ring("s", "t", "p");
  example.open({"t'", "s", "p", "s'", "t"});
  expect_real_form(example, 5, 2);
}

TEST(RealForm, MatricesAndVectorsOnTheKetAreAbsorbed) {
  Example example;
  example.set_size("a", 3);
  example.add_with_bra({"a", "b", "e", "s"});
  example.add_with_bra({"c", "b", "p1"});
  example.add_with_bra({"a", "c"});
  example.add_with_bra({"e"});
  example.add_with_bra({"p2", "s"});
  expect_real_form(example, 2, 1);
}

TEST(RealForm, AComplexFactorIsKept) {
  Example example = ring("p1", "p2", "p3");
  example.add({}, {{0.5, 2}});
  expect_real_form(example, 4, 2);
}

TEST(RealForm, OneBraThatIsOffInItsLastBitIsTakenAsItIs) {
  Example example = ring("p1", "p2", "p3");
  example.last_values()[5] *= 1 + 0x1p-52;
  expect_real_form(example, 3, 2);
}

TEST(RealForm, BrasThatAreNotConjugatesHaveNone) {
  Example example;
  for (const Names& names : {Names{"a", "b", "p"}, {"a'", "b'", "p"}}) {
    example.add(names, example.random_values(names));
  }
  example.add({"a", "b"}, {1, 2, 3, kI});
  example.add({"a'", "b'"}, {1, 2, 3, kI});
  EXPECT_FALSE(example.shuffle().real_form());
}

TEST(RealForm, EqualTensorsArePairedWithTheirOwnBras) {
  Values generic = Example().random_values({"l", "u", "r", "d", "p"}), symmetric(32), chiral(32);
  for (unsigned entry = 0; entry < 32; ++entry) {
    const double ones = std::popcount(entry / 2), spin = entry % 2;
    symmetric[entry] = {1 + ones, spin - ones};
    // Its conjugate is itself, reflected from left to right.
    chiral[entry] = {1 + ones + spin, (entry >> 4) - static_cast<double>(entry >> 2 & 1)};
  }
  for (const Values& site : {generic, symmetric, chiral}) {
    Example example = torus(site);
    for (int shuffling = 0; shuffling < 10; ++shuffling) {
      const std::optional<Example> real = example.shuffle().real_form();
      ASSERT_TRUE(real);
      EXPECT_EQ(real->parts(), 1);
      EXPECT_EQ(real->values().size(), 16);
      for (const Values& leaf : real->values()) ASSERT_EQ(leaf.size(), 256);
    }
  }
}

// Two sites with one bond. The first has the entries <a|b> of the vectors (1 + e, 1) and
// (1 - e, -1), so that -e^2 is all that is left off its diagonal.
TEST(RealForm, AnEntryIsRightToItsLastBitHoweverMuchItsTermsCancel) {
  for (const double e : {0x1p-20, 0x1p-40, 0x1p-52}) {
    Example example;
    example.set_size("p0", 1);
    example.add_with_bra({"a", "p0", "p1"}, {kI * (1 + e), kI, kI * (1 - e), -kI});
    example.add_with_bra({"a", "p2", "p3"});
    const std::optional<Example> real = example.shuffle().real_form();
    ASSERT_TRUE(real);
    const auto off_diagonal = [&](const Values& leaf) {
      return (leaf[3] == -e * e || leaf[3] == -2 * e * e) && leaf[2] == 0.0;
    };
    EXPECT_EQ(std::ranges::count_if(real->values(), off_diagonal), 1) << e;
  }
}

TEST(RealForm, EqualSitesAreRoundedIndependentlyAndRightOnAverage) {
  // Its square is 1 + 2^-26 + 2^-54, a quarter of the way from one double to the next.
  const Complex value = kI * (1 + 0x1p-27);
  Example example;
  constexpr int kSites = 1000;
  for (int site = 0; site < kSites; ++site) {
    example.add_with_bra(
        {"b" + std::to_string(site), "b" + std::to_string(site + 1), "p" + std::to_string(site)},
        {value, 0, 0, 0, 0, 0, 0, 0});
  }
  const std::optional<Example> real = example.shuffle().real_form();
  ASSERT_TRUE(real);
  std::map<double, int> counts;
  for (const Values& leaf : real->values()) ++counts[leaf[0].real()];
  EXPECT_NEAR(counts[1 + 0x1p-26], 0.75 * kSites, 60);
  EXPECT_NEAR(counts[1 + 0x1p-26 + 0x1p-52], 0.25 * kSites, 60);
}

TEST(RealForm, ValuesWhoseSquaresAreBeyondTheDoublesHaveNone) {
  for (const double scale : {1e-170, 1e170}) {
    Example example;
    example.add_with_bra({"a", "p1"}, {scale * kI, scale, 2 * scale, -scale});
    example.add_with_bra({"a", "p2", "p3"});
    EXPECT_FALSE(example.shuffle().real_form());
  }
}

}  // namespace
}  // namespace harrow::norms
