#include "prepare/certified_circuits.h"

#include <numeric>

#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/certified.h"
#include "execute/accuracy/exposure.h"
#include "execute/operations/load.h"
#include "execute/operations/phase.h"
#include "execute/testing/executor_test.h"
#include "proof/circuits/allowances.h"

namespace harrow {
namespace {

// A brickwork of dense gates, in the order of time. The last `open` qubits stay open.
struct Circuit {
  Circuit(IndexId qubits, unsigned layers, IndexId open = 0) {
    std::mt19937_64 random(1);
    const auto phase = [&] { return std::polar(1.0, static_cast<double>(random() % 6283) / 1000); };
    Indices wires;
    for (IndexId qubit = 0; qubit < qubits; ++qubit) add({wires.emplace_back(new_wire())}, {1, 0});
    for (unsigned layer = 0; layer < layers; ++layer) {
      for (IndexId qubit = layer % 2; qubit + 1 < qubits; qubit += 2) {
        std::vector<Complex> gate(16);
        const Complex before[] = {phase(), phase(), phase(), phase()};
        for (int i = 0; i < 16; ++i)
          gate[i] = before[i % 4] * std::pow(Complex(0, 1), i / 4 * (i % 4)) / 2.0;
        const Indices axes{new_wire(), new_wire(), wires[qubit], wires[qubit + 1]};
        std::copy_n(axes.begin(), 2, &wires[qubit]);
        add(axes, gate);
      }
    }
    for (IndexId qubit = 0; qubit + open < qubits; ++qubit) add({wires[qubit]}, {0.6, 0.8});
    network.output.assign(wires.end() - open, wires.end());
  }

  IndexId new_wire() {
    network.sizes.push_back(2);
    network.labels.push_back(std::to_string(network.labels.size()));
    return network.sizes.size() - 1;
  }

  void add(const Indices& axes, std::vector<Complex> entries) {
    leaves[network.inputs.size()] = std::move(entries);
    network.inputs.push_back(axes);
  }

  std::optional<proof::TimeOrder> order() const {
    return proof::find_time_order(network, [&](std::uint32_t tensor) { return leaves.at(tensor); });
  }

  // The first of these leaves takes in the others, one by one.
  Plan plan(const std::vector<std::uint32_t>& order, Rank gang = 1) const {
    SsaPath path{{order[0], order[1]}};
    for (std::size_t i = 2; i < order.size(); ++i)
      path.emplace_back(order.size() + i - 2, order[i]);
    return make_plan(network, {.nodes = gang}, {.path = path, .gang_size = gang});
  }

  Plan certified_plan(Rank gang = 1) const {
    std::vector<std::uint32_t> in_time(network.inputs.size());
    std::iota(in_time.begin(), in_time.end(), 0);
    Plan made = plan(in_time, gang);
    made.checks = choose_checks(made, std::nullopt, {});
    made.checks.audited = true;
    made.checks.first_runs = 1;
    const proof::Stem stem = proof::stem_of(network, made.program, order().value()).value();
    made.certificate = proof::allot_noise(stem, stem.steps.back().log2_rms - 34).value();
    return decode_plan(encode_plan(made));
  }

  Network network;
  Problem::Leaves leaves;
};

double log2_gain(const proof::TimeOrder& order) {
  return std::accumulate(order.log2_gains.begin(), order.log2_gains.end(), 0.0);
}

TEST(TimeOrder, HasAGainOfOneForUnitaryGatesAndCountsAnyMore) {
  Circuit circuit(6, 8, 2);
  EXPECT_GE(log2_gain(circuit.order().value()), 0);
  EXPECT_LT(log2_gain(circuit.order().value()), 1e-6);
  for (Complex& entry : circuit.leaves[10]) entry *= 3;
  circuit.leaves[0] = {3, 4};
  EXPECT_GE(log2_gain(circuit.order().value()), std::log2(15));
}

TEST(TimeOrder, IsNotFoundForATraceOrAnIndexWithThreeEnds) {
  Circuit ring(2, 0, 2), forked(4, 4);
  ring.network.inputs = {{0, 1}, {1, 0}};
  ring.network.output = {};
  ring.leaves = {{0, {0, 1, 1, 0}}, {1, {0, 1, 1, 0}}};
  EXPECT_FALSE(ring.order());
  forked.add({0}, {1, 0});
  EXPECT_FALSE(forked.order());
}

// The leaves are two states, three gates on both qubits, and two closing states.
TEST(Stem, AnEnvironmentGrowsOnlyWhereTheOrderLeavesThatOfTime) {
  const Circuit circuit(2, 5);
  const auto largest = [&](const std::vector<std::uint32_t>& order) {
    const auto stem =
        proof::stem_of(circuit.network, circuit.plan(order).program, *circuit.order());
    return std::ranges::max(stem.value().steps, {}, &proof::StemStep::log2_environment)
        .log2_environment;
  };
  EXPECT_NEAR(largest({0, 1, 2, 3, 4, 5, 6}), 0, 0.01);
  EXPECT_NEAR(largest({6, 5, 4, 3, 2, 1, 0}), 0, 0.01);
  // The third gate is then left between two taken ones, and is a unitary matrix of norm 2.
  EXPECT_NEAR(largest({2, 0, 1, 4, 5, 6, 3}), 1, 0.01);
}

TEST(Exposure, IsRoundedUpAndAWordThatWasNotWrittenCertifiesNothing) {
  for (const double figure : {0.0, 1e-40, 0.3, 1.0, 12345.6}) {
    const Exposure kept = Exposure::of(Exposure{figure, figure}.word());
    EXPECT_GE(kept.variance, figure);
    EXPECT_LE(kept.variance, figure * 1.0001 + 1e-30);
    EXPECT_GE(kept.fault, figure);
  }
  EXPECT_EQ(Exposure::of(0).variance, INFINITY);
  EXPECT_EQ(Exposure::of(Exposure{NAN, 0}.word()).variance, INFINITY);
}

// A Gaussian with that variance exceeds 3.29 deviations once in 1,000 times.
TEST(CertifiedError, IsAFewDeviationsOfTheNoiseAndOfTheExposure) {
  const Certificate certificate{{{0, std::vector<StepAllowance>(400, {0, 0.05, 0x1p-8})}}};
  for (const double variance : {0.0, 1.0, 1e6}) {
    const double deviations = certified_error(certificate, variance, 1) / std::sqrt(1 + variance);
    EXPECT_GT(deviations, 4.4);
    EXPECT_LT(deviations, 7.5);
  }
  EXPECT_GT(certified_error(certificate, 0, 8), certified_error(certificate, 0, 1));
}

TEST_F(ExecutorTest, ACertificateSurvivesExchangesAndAnyCheckpointOnAnotherGang) {
  const Circuit circuit(18, 8, 2);
  const Problem problem(circuit.network, circuit.leaves);
  Plan plan = circuit.certified_plan(3);
  for (Operation& operation : plan.program.operations)
    operation.checkpoint_after = plan.certificate->phases.contains(result_of(operation));
  RangeTask task = all_ranges(problem, plan).front();
  const auto verdict = [&] {
    const Path folder = problem.folder.path();
    const RunSums sums = [&](auto) -> SumFiles {
      return [&](auto) { return SumFile{task.sum_file}; };
    };
    return std::get<Accuracy>(conclude(plan, {}, sums, {}, folder / "a", folder / "b").verdict);
  };
  std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, 3, task);
  const Accuracy whole = verdict();
  EXPECT_EQ(whole.assurance, Assurance::kCertified);
  ASSERT_FALSE(checkpoints.empty());
  for (FileCheckpoint& checkpoint : checkpoints) {
    task.resume_from = &checkpoint;
    run_gang(problem, plan, 2, {task});
    EXPECT_EQ(verdict().log2_error, whole.log2_error);
  }
}

// Runs a plan without blocks, and adds `fault` to one number that its last pass is about to read.
ResultSummary run_with_fault(const Plan& plan, const Problem& problem, double fault) {
  Supervisor supervisor;
  Context context({plan, problem.leaf_file, nullptr, supervisor});
  context.auditing = Auditing::kLenient;
  Values& values = context.values;
  values.start_again();
  Loader loader(context, problem.leaf_file);
  for (const Operation& operation : plan.program.operations) {
    if (const auto* load = std::get_if<Load>(&operation.action)) {
      loader.load(*load, 0, 0, 0);
      continue;
    }
    const auto& phase = std::get<Phase>(operation.action);
    const RunShape shape = run_shape(plan.program, phase);
    std::vector<harrow::Run::Stop> stops;
    const harrow::Run run(shape, 1, &stops);
    std::vector<Part> operands;
    for (const Absorb& step : phase.steps) operands.push_back(values.replicated(step.operand));
    const auto miscalculate = [&] {
      if (phase.result != plan.program.result) return;
      Complex* const tensor = Part{values.workspace().data()}.as<Complex>() + stops.back().offset;
      tensor[77] += fault * std::abs(tensor[77]);
    };
    PhaseGuard(context, phase, shape, run, stops)
        .execute(run, {&values.replicated(phase.input), 1}, operands,
                 {&values.replicated(phase.result), 1}, values.workspace(), context.workers,
                 miscalculate, 0);
  }
  const Part& result = values.replicated(plan.program.result);
  ResultSummary summary{.shape = {volume(plan.program.values[plan.program.result].modes)},
                        .largest = result.magnitude.largest};
  summary.running =
      running_errors(magnitude_to_collect(context, result, summary.elements()), summary.largest);
  return summary;
}

TEST(CertifiedRun, IsRefusedAfterAFaultThatCouldMatterThoughItPassesThePlainAudit) {
  const Circuit circuit(15, 16, 15);
  const Problem problem(circuit.network, circuit.leaves);
  const Plan plan = circuit.certified_plan();
  for (const double harmless : {0.0, 1e-13})
    EXPECT_TRUE(certified_accuracy(plan, run_with_fault(plan, problem, harmless))) << harmless;
  const ResultSummary subtle = run_with_fault(plan, problem, 3e-9);
  EXPECT_FALSE(subtle.running.unbalanced);
  EXPECT_FALSE(certified_accuracy(plan, subtle));
  for (const double gross : {1e-6, 1.0})
    EXPECT_FALSE(certified_accuracy(plan, run_with_fault(plan, problem, gross))) << gross;
}

}  // namespace
}  // namespace harrow
