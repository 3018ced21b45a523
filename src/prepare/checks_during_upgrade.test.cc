// A plan that nodes of format 9 can run has no gauge in a sweep: see execute/accuracy/gauge.h.
#include <gtest/gtest.h>

#include <random>

#include "execute/embedded.h"
#include "execute/testing/problem.h"
#include "prepare/prepare_job.h"

namespace harrow {
namespace {

constexpr double kLoss = 0x1p-57, kExact = 1e9 * kLoss + kLoss;

// Its last reading is the difference of two columns that round alike, and loses 1e-9 of itself.
Problem sweep_with_equal_columns(std::uint64_t seed) {
  Network network = parse_network(R"({
    "inputs": [["t", "a", "b", "k"], ["k", "n"], ["t", "a", "b", "n"], ["a"], ["b"], ["t", "n"],
               ["t", "n"]],
    "output": [], "size_dict": {"t": 2, "a": 3, "b": 3, "k": 3, "n": 16}})");
  network.element = ElementType::kFloat64;
  std::mt19937_64 random(seed);
  const double size = std::uniform_real_distribution(1.0, 2.0)(random);
  std::vector<Complex> rows(54), matrix(48, 1), difference(32);
  for (const auto& [place, sign] : {std::pair(0, 1), {1, -1}, {3, -1}, {4, 1}}) {
    rows[27 + 3 * place] = size;
    rows[28 + 3 * place] = 0x1p-60 * sign;
  }
  rows[26] = 1;
  rows[53] = 1e9 * kLoss;
  matrix[17] = difference[17] = -1;
  std::fill(matrix.begin() + 33, matrix.end(), 0);
  difference[16] = 1;
  const std::vector<Complex> end{1, -1, 1};
  return Problem(network, {{0, rows},
                           {1, matrix},
                           {2, std::vector<Complex>(288, 1)},
                           {3, end},
                           {4, end},
                           {5, std::vector<Complex>(32, 1)},
                           {6, difference}});
}

TEST(ChecksDuringAnUpgrade, ASweepWithoutAGaugeRepeatsNoLoss) {
  const Planning planning{.search =
                              [](const Network& network, const PlanRequest& request) {
                                return make_plan(network, {}, plan_options(request, network));
                              },
                          .profile_for = [](Rank) { return ClusterProfile(); }};
  const Submission submission{.accuracy = {.precision = Precision::kDouble},
                              .plan = {.readings = {{2, 3}, {5, 6}, {6, 7}}}};
  int wrong = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Problem sweep = sweep_with_equal_columns(seed);
    Plan plan = prepare_job(sweep.network, LeafFile{sweep.leaf_file}, submission, planning).plan;
    plan.checks.gauges_every_kind = false;
    const Path file = sweep.folder.path() / "result";
    const EmbeddedResult result = run_embedded(plan, {}, sweep.leaf_file, file);
    Complex last;
    read_elements(File::open(file), result.summary.element, result.summary.first_element,
                  std::span(&last, 1));
    const double error = std::abs(std::ldexp(last.real(), result.summary.exp2) / kExact - 1);
    ASSERT_LT(error, 1e-8);
    wrong += result.accuracy.inexactness == Inexactness::kNone && error > 1e-10;
  }
  EXPECT_EQ(wrong, 0);
}

}  // namespace
}  // namespace harrow
