#include "execute/operations/narrow_pieces.h"

#include <gtest/gtest.h>

#include <ranges>

#include "execute/embedded.h"
#include "execute/testing/executor_test.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

using Numbers = std::vector<double>;

Numbers read(const Allocation& piece, std::size_t count) {
  Numbers numbers(count);
  piece.copy_to(std::as_writable_bytes(std::span(numbers)).data());
  return numbers;
}

Allocation write(Pool& pool, const Numbers& numbers) {
  Allocation piece = pool.allocate(8 * numbers.size());
  piece.copy_from(std::as_bytes(std::span(numbers)).data());
  return piece;
}

Numbers rounded(const Numbers& numbers, std::uint64_t number) {
  Pool pool(0, 64 * KiB);
  Allocation piece = write(pool, numbers);
  NarrowPieces(Dither()).round(piece, 8 * numbers.size(), number);
  return read(piece, numbers.size());
}

TEST(NarrowPieces, KeepZerosAndMoveNoNumberFartherThanTheySay) {
  for (const double largest : {1.0, 1.5, std::nextafter(2.0, 0), 0x1p900, 0x1p-900, 0x1p-1060}) {
    Numbers given(kNumbersInGroup);
    for (std::size_t i = 2; i < given.size(); ++i) given[i] = largest / (i % 2 ? -1 : 1) / (i >> 1);
    for (std::uint64_t number = 0; number < 200; ++number) {
      const Numbers got = rounded(given, number);
      ASSERT_EQ(got[0], 0);
      for (std::size_t i = 0; i < given.size(); ++i)
        ASSERT_NEAR(got[i], given[i], 1.05 * kNarrowRounding * largest + kLeastNarrowRounding);
    }
  }
}

// Rounding up or down at random would nearly always give 0, in an answer and its check alike.
TEST(NarrowPieces, ANumberFarBelowTheLastPlaceGetsFullNoiseWithoutBias) {
  Numbers given(kNumbersInGroup, 1e-30);
  given[0] = 1;
  constexpr int kTrials = 4000;
  double mean = 0, square = 0, with_next = 0;
  for (std::uint64_t number = 0; number < kTrials; ++number) {
    const Numbers got = rounded(given, number);
    mean += got[1] / kNarrowRounding / kTrials;
    square += std::pow(got[1] / kNarrowRounding, 2) / kTrials;
    with_next += got[1] / kNarrowRounding * got[2] / kNarrowRounding / kTrials;
  }
  EXPECT_NEAR(mean, 0, 0.04);
  EXPECT_NEAR(square, 1.0 / 3, 0.02);
  EXPECT_NEAR(with_next, 0, 0.02);
}

TEST(NarrowPieces, AScatteredPieceArrivesWithTheBitsOfOneThatStaysAndNoPaddingIsSent) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {1, 31, 32, 33, 243, 1000}) {
    Pool pool(0, 64 * KiB);
    std::vector<Allocation> obstacles;
    while (pool.free_bytes() > 0)
      obstacles.push_back(pool.allocate(std::min(pool.free_bytes(), 64 * (1 + random() % 7))));
    for (std::size_t i = 0; i < obstacles.size(); i += 2) obstacles[i] = {};

    Numbers given(count);
    for (double& number : given) number = std::normal_distribution()(random);
    Numbers padded = given;
    padded.resize(count + count % 5 * 20);
    Allocation sent = write(pool, padded), received = write(pool, Numbers(padded.size()));
    const NarrowPieces pieces{Dither()};
    Transport::Buffers from, to;
    pieces.pack(sent, 8 * count, 7);
    pieces.append_packed(from, sent, 8 * count);
    pieces.append_room(to, received, 8 * count);
    const auto bytes = from | std::views::join, room = to | std::views::join;
    ASSERT_EQ(std::ranges::distance(bytes), 8 * count - count / 32 * 62);
    ASSERT_EQ(std::ranges::distance(room), std::ranges::distance(bytes));
    std::ranges::copy(bytes, room.begin());
    pieces.unpack(received, 8 * count, 7);
    Numbers expected = rounded(given, 7);
    expected.resize(padded.size());
    EXPECT_EQ(read(received, padded.size()), expected);
  }
}

TEST_F(ExecutorTest, NarrowExchangesGiveTheSameBitsOnAnyGangAndAcrossACheckpoint) {
  const layout::Example strip = layout::strip_example(6, 8, 4);
  Problem problem(strip.network);
  Plan plan = make_plan(strip.network, {.nodes = 4, .memory = 256 * MiB},
                        {.path = strip.path, .gang_size = 4});
  for (Operation& operation : plan.program.operations)
    operation.checkpoint_after = std::holds_alternative<Phase>(operation.action);
  RangeTask task = all_ranges(problem, plan).at(0);
  const auto value_on = [&](Rank gang) {
    run_gang(problem, plan, gang, {task});
    const Path file = problem.folder.path() / "result";
    const auto summary = assemble_result(
        plan, [&](auto) { return SumFile{task.sum_file}; }, file);
    Complex mantissa;
    read_elements(File::open(file), strip.network.element, 0, {&mantissa, 1});
    return mantissa * std::ldexp(1.0, summary.exp2);
  };
  const Complex whole = value_on(4);
  plan.checks.narrow = true;
  const Complex narrow = value_on(4);
  EXPECT_NE(narrow, whole);
  EXPECT_LT(std::abs(narrow / whole - 1.0), 1e-12);
  for (const Rank gang : {1, 3, 7}) EXPECT_EQ(value_on(gang), narrow);

  std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 3, task);
  task.resume_from = &checkpoints.at(checkpoints.size() / 2);
  EXPECT_EQ(value_on(5), narrow);
}

}  // namespace
}  // namespace harrow
