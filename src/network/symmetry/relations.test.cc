#include "network/symmetry/relations.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace harrow::symmetry {
namespace {

// Three equations in three unknowns leave a group whose order is their determinant.
TEST(Relations, GiveAGroupOfTheRightOrderInWhichEveryEquationHolds) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    Relations relations(1 << 20, 1 << 20);
    relations.add_unknowns(3);
    std::array<Sum, 3> rows;
    for (Sum& row : rows) {
      for (Unknown unknown = 0; unknown < 3; ++unknown)
        row.push_back({unknown, static_cast<int>(random() % 13) - 6});
      relations.require_zero(row);
    }
    int determinant = 0, order = 1;
    for (std::size_t i = 0; i < 3; ++i) {
      const std::size_t j = (i + 1) % 3, k = (i + 2) % 3;
      determinant += rows[0][i].times *
                     (rows[1][j].times * rows[2][k].times - rows[1][k].times * rows[2][j].times);
    }
    for (const Term& generator : relations.generators()) order *= generator.times;
    ASSERT_EQ(order, std::abs(determinant)) << trial;
    for (const Sum& row : rows) ASSERT_TRUE(relations.in_generators(row).empty()) << trial;
  }
}

}  // namespace
}  // namespace harrow::symmetry
