#include "execute/krylov/places.h"

#include <gtest/gtest.h>

#include <cmath>

namespace harrow::krylov {
namespace {

constexpr double kTie = 1e-12, kNoise = 1e-15;
const Complex kI(0, 1);

double tie(double modulus) {
  return kTie * modulus;
}

std::vector<bool> are_sure(const std::vector<Disc>& discs, std::size_t count,
                           bool is_real = false) {
  const Ties ties{tie, tie, [is_real](double) { return is_real ? kNoise : -1; }};
  std::vector<bool> sure;
  for (const double doubt : doubts_of_places(discs, count, ties)) sure.push_back(doubt == 0);
  return sure;
}

TEST(Places, EqualModuliGoByRealPartAndThenByImaginaryPart) {
  for (const double angle : {1.0, 1e-3, 1e-6, 1e-9}) {
    const Complex turn = std::polar(1.0, angle);
    const std::vector<Complex> values{-1.0, std::conj(turn), 0.5, -turn, turn, 1.0, -2.0};
    EXPECT_EQ(ranked(values, 0, tie, kNoise), (Places{6, 5, 4, 1, 3, 0, 2})) << angle;
  }
}

TEST(Places, TheFavouredLeadOnlyAmongEqualValues) {
  EXPECT_EQ(ranked(std::vector<Complex>{1 - 1e-13, 1}, 1, tie, kNoise), (Places{0, 1}));
  EXPECT_EQ(ranked(std::vector<Complex>{1 - 1e-13, 1}, 0, tie, kNoise), (Places{1, 0}));
  EXPECT_EQ(ranked(std::vector<Complex>{-kI, kI}, 1, tie, kNoise), (Places{1, 0}));
}

TEST(Places, ADiscThatReachesAcrossOthersUnsettlesJustThose) {
  const std::vector<Disc> discs{{2.0}, {1 + 1e-8, 0, 2e-8}, {kI}, {-kI}, {0.5}, {1 - 1e-8}};
  EXPECT_EQ(are_sure(discs, 5), (std::vector{true, false, false, false, false}));
  const std::vector<Disc> apart{{2.0}, {1 + 1e-8, 0, 2e-8}, {1 - 1e-8, 0, 2e-8}, {0.9 * kI}};
  EXPECT_EQ(are_sure(apart, 4), (std::vector{true, true, true, true}));
}

TEST(Places, AWideTieDoesNotLetAValuePassBetweenTheMembersOfACluster) {
  const Ties ties{tie, [](double) { return 1e-6; }, [](double) { return -1; }};
  // One block is split across the circle, and the other along it.
  EXPECT_GT(doubts_of_places({{{1 + 1e-8, 0, 2e-8}, {kI}, {1 - 1e-8}}}, 2, ties)[1], 1);
  EXPECT_GT(doubts_of_places({{{kI + 1e-8, 0, 2e-8}, {-kI}, {kI - 1e-8}}}, 2, ties)[1], 1);
  EXPECT_EQ(doubts_of_places({{{1 + 1e-8, 0, 2e-8}, {1 - 1e-8, 0, 2e-8}, {kI}}}, 3, ties)[2], 0);
}

TEST(Places, ATieIsSureOnlyIfTheDiscsAreNarrower) {
  EXPECT_EQ(are_sure({{1.0, 1e-13}, {-1.0, 1e-13}}, 1), std::vector{true});
  EXPECT_EQ(are_sure({{1.0, 1e-11}, {-1.0, 1e-11}}, 1), std::vector{false});
  // Either reading of their moduli gives this order.
  EXPECT_EQ(are_sure({{1 + 2e-11, 1e-11}, {-1.0, 1e-11}}, 1), std::vector{true});
  EXPECT_EQ(are_sure({{-1 - 2e-11, 1e-11}, {1.0, 1e-11}}, 1), std::vector{false});
}

TEST(Places, TheConjugatesOfARealRowTieExactly) {
  const std::vector<Disc> discs{{kI, 1e-11}, {-kI, 1e-11}};
  EXPECT_EQ(are_sure(discs, 2, /*is_real=*/true), (std::vector{true, true}));
  EXPECT_EQ(are_sure(discs, 2, /*is_real=*/false), (std::vector{false, false}));
}

}  // namespace
}  // namespace harrow::krylov
