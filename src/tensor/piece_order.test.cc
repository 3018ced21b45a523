#include "tensor/piece_order.h"

#include <gtest/gtest.h>

#include "tensor/passes/copy_cost.h"

namespace harrow {
namespace {

Modes bits(std::uint32_t first, std::uint32_t count) {
  Modes modes(count);
  for (std::uint32_t i = 0; i < count; ++i) modes[i] = {first + i, 2};
  return modes;
}

// Each step replaces four modes, from `first` on, by those whose numbers are 100 higher.
RunShape sweep(const Modes& input, std::uint32_t first, std::uint32_t steps) {
  RunShape shape{.input = input, .element = ElementType::kFloat64};
  for (std::uint32_t from = first; from < first + 4 * steps; from += 4) {
    const Modes operand = followed_by(bits(from, 4), bits(from + 100, 4));
    shape.steps.push_back({operand, {128, 64, 32, 16, 8, 4, 2, 1}, bits(from, 4)});
  }
  return shape;
}

// The writer makes 100 to 111 and leaves 12 to 17 alone. The reader touches 100 to 103.
Modes order_from(const Modes& given) {
  RunShape writer = sweep(bits(0, 18), 0, 3), reader = sweep(given, 100, 1);
  writer.output = given;
  reader.output = followed_by(without(given, bits(100, 4)), bits(200, 4));
  return best_piece_order(writer, reader);
}

TEST(PieceOrder, ACacheLineNoLongerMixesTheWritersTileWithItsSpectators) {
  const Modes all = followed_by(bits(12, 6), bits(100, 12));
  const Modes mixture{{111, 2}, {12, 2}, {13, 2}};
  const Modes order = order_from(followed_by(without(all, mixture), mixture));
  EXPECT_TRUE(std::ranges::is_permutation(order, all));
  const Modes line(order.end() - 3, order.end());
  const std::size_t spectators = shared_with(line, bits(12, 6)).size();
  EXPECT_TRUE(spectators == 0 || spectators == 3) << spectators;
}

TEST(PieceOrder, AGoodOrderIsKept) {
  const Modes given = followed_by(bits(100, 12), bits(12, 6));
  EXPECT_EQ(order_from(given), given);
}

TEST(CopyCost, WholeLinesCostLessThanSquaresAndThoseLessThanLinesThatTilesShare) {
  const Layout tensor = Layout::dense(bits(0, 18));
  const auto cost = [&](const Modes& outer) {
    return cost_of_writing(tensor, {outer, ElementType::kFloat64});
  };
  EXPECT_EQ(cost(bits(12, 6)), kCostOfWholeLine);
  EXPECT_EQ(cost(bits(0, 6)), kCostOfLineInSquare);
  const double shared_soon = cost(followed_by(bits(0, 2), followed_by(bits(17, 1), bits(2, 3))));
  EXPECT_GT(shared_soon, kCostOfLineInSquare);
  EXPECT_GT(cost(followed_by(bits(17, 1), bits(0, 5))), shared_soon);
}

}  // namespace
}  // namespace harrow
