// Faults of the memory in an audited job without negative numbers.
#include "execute/range_sum.h"

#include <gtest/gtest.h>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/auditing.h"
#include "execute/embedded.h"
#include "execute/testing/problem.h"

namespace harrow {
namespace {

struct AuditedSum : testing::Test {
  AuditedSum() {
    plan.checks = choose_checks(plan, problem.leaf_file, {});
    plan.checks.audited = true;
  }

  // Adds a term whose entries are all 1.5 to the first chunk.
  void add_to(RangeSum& sum, Seal imbalance = {}) const {
    std::vector<double> numbers(SumLayout(plan).chunk_elements, 1.5);
    const std::span bytes = std::as_writable_bytes(std::span(numbers));
    Part term{bytes.data(), normalize(ElementType::kFloat64, bytes)};
    term.magnitude.seal = imbalance;
    sum.add(0, term);
  }

  const Problem problem{Network{.inputs = {{0, 1}, {1}},
                                .output = {0},
                                .sizes = {2, 2},
                                .element = ElementType::kFloat64},
                        {{0, {0.1, 0.2, 0.3, 0.7}}, {1, {0.9, 1.1}}}};
  const Path folder = problem.folder.path();
  Plan plan = make_plan(problem.network, {.embedded = true}, {});
};

TEST_F(AuditedSum, ALargeJobKeepsItsBoundAndItsAuditButGetsASecondRun) {
  Plan large = plan;
  large.prediction.flops = 1e11;
  for (Operation& operation : large.program.operations) operation.seconds = 0;  // Audits are free.
  const Checks checks = choose_checks(large, problem.leaf_file, {});
  EXPECT_TRUE(checks.audited);
  EXPECT_EQ(checks.rounding_bound, plan.checks.rounding_bound);
  EXPECT_EQ(checks.first_runs, 2);
  EXPECT_EQ(checks.runs[1], Rounding::kPerturbed);
}

TEST_F(AuditedSum, NoticesABitThatFlipsBeforeTheNextTermOrBeforeItIsWritten) {
  const SumLayout layout(plan);
  for (const bool adds_more : {true, false}) {
    RangeSum sum(layout, {0, 1}, File::create(folder / "sum"));
    add_to(sum);
    add_to(sum);
    *sum.read(0).data ^= std::byte{1};
    EXPECT_THROW(adds_more ? add_to(sum) : sum.flush(), Miscalculated);
  }
}

TEST_F(AuditedSum, AnAnswerWithABrokenSealIsReplacedAndNotBlamedOnUnderflow) {
  const SumLayout layout(plan);
  Supervisor supervisor;
  const auto make_run = [&](std::span<RangeTask> tasks) {
    const RangeTask& task = tasks.front();
    if (task.run > 0)
      return std::vector{Executor({plan, problem.leaf_file, nullptr, supervisor}).run(task)};
    RangeSum wrong(layout, task.slices, File::create(task.sum_file));
    wrong.start_all();
    add_to(wrong, Seal(1));
    wrong.flush();
    return std::vector{wrong.fingerprint()};
  };
  const EmbeddedResult done = run_until_judged(plan, make_run, {}, folder / "result", folder);
  EXPECT_EQ(done.accuracy.inexactness, Inexactness::kNone);
  EXPECT_LT(done.accuracy.error_estimate, 1e-14);
  EXPECT_LT(problem.error_of(done.summary, folder / "result"), 1e-14);
}

}  // namespace
}  // namespace harrow
