#include "execute/accuracy/guarding.h"

#include "execute/operations/load.h"
#include "execute/testing/executor_test.h"

namespace harrow {
namespace {

// Scaling it up changes the digits of its word, and so looks to a seal like a fault in the scaling.
constexpr double kSubnormal = 0x3p-1060;

// The inner product of two vectors, the first of which has a quarter and the given number.
struct GuardedRun {
  static Network two_vectors() {
    return {.inputs = {{0}, {0}}, .sizes = {2}, .labels = {"a"}, .element = ElementType::kFloat64};
  }

  GuardedRun(double number, bool is_proved)
      : problem(two_vectors(), {{0, {0.25, number}}, {1, {1, 1}}}),
        plan(make_plan(two_vectors(), {}, {})),
        context({plan, problem.leaf_file, nullptr, supervisor}) {
    if (is_proved) plan.norm_proof.emplace();
    context.auditing = Auditing::kLenient;
    context.values.start_again();
  }

  bool is_balanced(const Part& part, std::uint64_t elements) const {
    return magnitude_to_collect(context, part, elements).seal == Seal();
  }

  const Problem problem;
  Plan plan;
  Supervisor supervisor;
  Context context;
};

bool is_balanced_after_loading(double number, bool is_proved) {
  GuardedRun run(number, is_proved);
  Loader loader(run.context, run.problem.leaf_file);
  bool is_balanced = true;
  for (const Operation& operation : run.plan.program.operations) {
    const auto* load = std::get_if<Load>(&operation.action);
    if (!load) continue;
    loader.load(*load, 0, 0, 0);
    is_balanced &= run.is_balanced(run.context.values.replicated(load->result), 2);
  }
  return is_balanced;
}

bool is_balanced_after_unifying(double number, bool is_proved) {
  const GuardedRun run(1, is_proved);
  double numbers[] = {0.25, number, 1, 1};
  const auto part_at = [&](std::size_t first, std::int64_t exp2) {
    Part part{reinterpret_cast<std::byte*>(&numbers[first]),
              {.exp2 = exp2, .largest = numbers[first], .rms = numbers[first]}};
    seal_part(run.context, part, 2);
    return part;
  };
  const Part parts[] = {part_at(0, 0), part_at(2, -5)};
  return run.is_balanced({parts[0].data, unify_sealed(run.context, parts, 2)}, 4);
}

TEST(Z40, AProvedRunSeesANumberThatChangesWhileItsPartsAreBroughtToOneScale) {
  EXPECT_TRUE(is_balanced_after_unifying(0.1, true));
  EXPECT_FALSE(is_balanced_after_unifying(kSubnormal, true));
  EXPECT_TRUE(is_balanced_after_unifying(kSubnormal, false));
}

TEST(Z41, AProvedRunSeesANumberThatChangesWhileItsLeafIsLoaded) {
  EXPECT_TRUE(is_balanced_after_loading(0.1, true));
  EXPECT_FALSE(is_balanced_after_loading(kSubnormal, true));
  EXPECT_TRUE(is_balanced_after_loading(kSubnormal, false));
}

}  // namespace
}  // namespace harrow
