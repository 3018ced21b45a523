#include "prepare/certified_circuits.h"

#include <numeric>

#include "base/confinement.h"
#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/certified.h"
#include "execute/accuracy/exposure.h"
#include "execute/operations/load.h"
#include "execute/operations/phase.h"
#include "execute/testing/executor_test.h"
#include "prepare/going_on.h"
#include "proof/circuits/allowances.h"
#include "proof/circuits/one_stem.h"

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

  // The allowed error is 2^log2_tolerance of a typical amplitude.
  Plan certified_plan(Rank gang = 1, double log2_tolerance = -33) const {
    std::vector<std::uint32_t> in_time(network.inputs.size());
    std::iota(in_time.begin(), in_time.end(), 0);
    Plan made = plan(in_time, gang);
    made.checks = choose_checks(made, std::nullopt, {});
    made.checks.audited = true;
    made.checks.first_runs = 1;
    const proof::Stem stem = proof::stem_of(network, made.program, order().value()).value();
    const proof::Allotment allotment =
        proof::allot_noise(stem, {stem.steps.back().log2_rms + log2_tolerance}).value();
    made.certificate = allotment.certificate;
    made.program.correction_bytes = allotment.bytes;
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
  const Certificate certificate{
      {{0, {std::vector<StepAllowance>(400, {0, 0.05, 0x1p-8, 0.0125})}}}};
  for (const double variance : {0.0, 1.0, 1e6}) {
    const double deviations = certified_error(certificate, variance, 1) / std::sqrt(1 + variance);
    EXPECT_GT(deviations, 4.4);
    EXPECT_LT(deviations, 7.5);
  }
  EXPECT_GT(certified_error(certificate, 0, 8), certified_error(certificate, 0, 1));
}

class CertifiedTest : public ExecutorTest {
 protected:
  struct InheritedCheckpoint : FileCheckpoint {
    const Inheritance* inheritance() const override { return from ? &*from : nullptr; }

    std::optional<Inheritance> from;
  };

  void SetUp() override {
    plan_ = circuit_.certified_plan(3);
    for (Operation& operation : plan_.program.operations)
      operation.checkpoint_after = plan_.certificate->phases.contains(result_of(operation));
    task_ = all_ranges(problem_, plan_).front();
    checkpoints_ = take_checkpoints(problem_, plan_, 3, task_);
    whole_ = std::get<Accuracy>(verdict(plan_));
    ASSERT_EQ(whole_.assurance, Assurance::kCertified);
    ASSERT_GT(checkpoints_.size(), 2);
    expected_ = found_;
  }

  AccuracyVerdict verdict(const Plan& plan, const std::vector<std::uint32_t>& further = {}) {
    const Path folder = problem_.folder.path();
    const RunSums sums = [&](std::uint32_t run) -> SumFiles {
      return [&, run](auto) { return SumFile{run == 0 ? task_.sum_file : folder / "check"}; };
    };
    const auto [summary, verdict] = conclude(plan, further, sums, {}, folder / "a", folder / "b");
    found_.resize(summary.elements());
    read_elements(File::open(folder / "a"), summary.element, 0, found_);
    for (Complex& element : found_) element *= std::ldexp(1.0, summary.exp2);
    return verdict;
  }

  // Runs the rest under a plan for another cluster, which it returns. None if it keeps no work.
  std::optional<Plan> go_on(const Plan& old, InheritedCheckpoint& checkpoint, Rank nodes,
                            const std::optional<LeafFile>& leaves) {
    GoingOn going_on(old, leaves);
    if (!going_on.keep(checkpoint.at)) return std::nullopt;
    ClusterProfile profile{.nodes = nodes, .memory = 256 * MiB};
    profile.rates.run_flops_per_core = profile.rates.flops_per_core = 1e8;
    Plan fresh = decode_plan(encode_plan(going_on.plan_for(profile)));
    Bequest passed = going_on.pass_on({checkpoint.at, checkpoint.from}, fresh);
    checkpoint.at = passed.position;
    checkpoint.from = std::move(passed.inheritance);
    task_.resume_from = &checkpoint;
    run_gang(problem_, fresh, 2, {task_});
    return fresh;
  }

  void expect_near_first_result(const Accuracy& accuracy) const {
    for (std::size_t i = 0; i < found_.size(); ++i)
      EXPECT_LT(std::abs(found_[i] - expected_[i]), std::exp2(accuracy.log2_error));
  }

  const Circuit circuit_{18, 24, 2};
  const Problem problem_{circuit_.network, circuit_.leaves};
  Plan plan_;
  RangeTask task_;
  std::vector<FileCheckpoint> checkpoints_;
  Accuracy whole_;
  std::vector<Complex> expected_, found_;
};

TEST_F(CertifiedTest, ACertificateSurvivesExchangesAndAnyCheckpointOnAnotherGang) {
  for (FileCheckpoint& checkpoint : checkpoints_) {
    task_.resume_from = &checkpoint;
    run_gang(problem_, plan_, 2, {task_});
    EXPECT_EQ(std::get<Accuracy>(verdict(plan_)).log2_error, whole_.log2_error);
  }
}

TEST_F(CertifiedTest, ItSurvivesTwoNewLayoutsWithNearlyTheSameLimit) {
  std::size_t changes = 0;
  for (std::size_t i = 0; i < checkpoints_.size(); i += divide_up(checkpoints_.size(), 3)) {
    InheritedCheckpoint checkpoint;
    static_cast<FileCheckpoint&>(checkpoint) = checkpoints_[i];
    std::optional<Plan> plan = plan_;
    for (const Rank nodes : {9, 2}) {
      if (plan = go_on(*plan, checkpoint, nodes, problem_.leaf_file); !plan) break;
      ++changes;
      const Accuracy accuracy = std::get<Accuracy>(verdict(*plan));
      EXPECT_EQ(accuracy.assurance, Assurance::kCertified);
      EXPECT_NEAR(accuracy.log2_error, whole_.log2_error, 0.3);
      expect_near_first_result(accuracy);
    }
  }
  EXPECT_GE(changes, 4);
}

TEST_F(CertifiedTest, ANewLayoutCountsAllTheNoiseThatItsCheckpointMayHold) {
  InheritedCheckpoint checkpoint;
  static_cast<FileCheckpoint&>(checkpoint) = checkpoints_[checkpoints_.size() / 2];
  for (auto& [value, phase] : plan_.certificate->phases) {
    for (StepAllowance& step : phase.steps) step.noise *= 4;
  }
  const Plan fresh = go_on(plan_, checkpoint, 9, problem_.leaf_file).value();
  EXPECT_GE(certified_error(fresh.certificate.value(), 0, 4),
            0.99 * certified_error(*plan_.certificate, 0, 4));
}

TEST_F(CertifiedTest, ARunThatLosesItsCertificateKeepsItsWorkAndIsMeasured) {
  InheritedCheckpoint checkpoint;
  static_cast<FileCheckpoint&>(checkpoint) = checkpoints_[checkpoints_.size() / 2];
  const Plan fresh = go_on(plan_, checkpoint, 9, std::nullopt).value();
  ASSERT_EQ(std::get<NextRun>(verdict(fresh)).run, 1);
  RangeTask check = all_ranges(problem_, fresh).front();
  check.run = 1;
  check.sum_file = problem_.folder.path() / "check";
  run_gang(problem_, fresh, 2, {check});
  const Accuracy accuracy = std::get<Accuracy>(verdict(fresh, {1}));
  EXPECT_EQ(accuracy.assurance, Assurance::kMeasured);
  EXPECT_LT(accuracy.error_estimate, 1e-10);
  expect_near_first_result(whole_);
}

TEST_F(CertifiedTest, CorrectionsAndAuditsHoldNoMoreHeapThanTheProgramSays) {
  if (!Confinement::counts_memory()) GTEST_SKIP();
  const auto peak_of = [&](const Plan& plan) {
    Confinement confinement([](Bytes needed) { return needed; }, {});
    const Confined confined(&confinement);
    Supervisor supervisor;
    Executor({plan, problem_.leaf_file, nullptr, supervisor}).run(task_);
    return confinement.peak();
  };
  for (const Rank gang : {1, 3}) {
    const Plan certified = circuit_.certified_plan(gang);
    Plan plain = certified;
    plain.certificate.reset();
    plain.checks.audited = false;
    plain.program.correction_bytes = {};
    EXPECT_LE(peak_of(certified) - peak_of(plain),
              bound_memory(certified.program, 1).total() - bound_memory(plain.program, 1).total());
  }
}

TEST(OneStem, TwoHalvesBecomeOneWithTheSameFlops) {
  const Circuit circuit(16, 40);
  const auto leaves = static_cast<std::uint32_t>(circuit.network.inputs.size());
  SsaPath halves{{0, 1}};
  for (std::uint32_t leaf = 2; leaf < leaves / 2; ++leaf)
    halves.emplace_back(leaves + halves.size() - 1, leaf);
  const std::uint32_t first_half = leaves + halves.size() - 1;
  halves.emplace_back(leaves - 1, leaves - 2);
  for (std::uint32_t leaf = leaves - 3; leaf >= leaves / 2; --leaf)
    halves.emplace_back(leaves + halves.size() - 1, leaf);
  halves.emplace_back(first_half, leaves + halves.size() - 1);
  const auto plan_along = [&](const SsaPath& path) {
    return make_plan(circuit.network, {.nodes = 3}, {.path = path, .gang_size = 3});
  };
  const Plan first = plan_along(halves);
  EXPECT_FALSE(proof::stem_of(circuit.network, first.program, *circuit.order()));
  const std::vector<SsaPath> paths = proof::paths_with_one_stem(first);
  ASSERT_EQ(paths.size(), 2);
  for (const SsaPath& path : paths) {
    const Plan plan = plan_along(path);
    EXPECT_TRUE(proof::stem_of(circuit.network, plan.program, *circuit.order()));
    EXPECT_NEAR(plan.prediction.flops / first.prediction.flops, 1, 0.01);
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
    const PhaseGuard guard(context, phase, shape, run, stops);
    Part& result = values.replicated(phase.result);
    const auto execute = [&](const std::function<void()>& before_writing) {
      guard.execute(run, {&values.replicated(phase.input), 1}, operands, {&result, 1},
                    values.workspace(), context.workers, before_writing, 0);
      return result.magnitude;
    };
    const Magnitude first = execute({});
    execute(miscalculate);
    if (guard.repeats_blocks()) guard.compare(first, result.magnitude);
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

TEST(CertifiedRun, IsRefusedAfterTheLeastFaultInAPhaseThatIsDoneTwice) {
  const Circuit circuit(15, 16, 15);
  const Problem problem(circuit.network, circuit.leaves);
  Plan plan = circuit.certified_plan();
  plan.certificate->phases.at(plan.program.result).is_repeated = true;
  EXPECT_TRUE(certified_accuracy(plan, run_with_fault(plan, problem, 0)));
  EXPECT_FALSE(certified_accuracy(plan, run_with_fault(plan, problem, 1e-13)));
}

// A block's share of a replicated input is copied to the workspace, and may change there.
TEST(CertifiedRun, ANumberThatChangesInABlocksCopyOfItsInputBreaksTheSeal) {
  const Circuit circuit(18, 24, 2);
  const Problem problem(circuit.network, circuit.leaves);
  const Plan plan = circuit.certified_plan(3);
  Supervisor supervisor;
  Context context({plan, problem.leaf_file, nullptr, supervisor});
  context.auditing = Auditing::kLenient;
  Values& values = context.values;
  Loader loader(context, problem.leaf_file);
  const Phase* phase = nullptr;
  for (const Operation& operation : plan.program.operations) {
    phase = std::get_if<Phase>(&operation.action);
    if (phase && !phase->block_modes.empty()) break;
    phase ? CompiledPhase(context, *phase).execute()
          : loader.load(std::get<Load>(operation.action), 0, 0, 0);
  }
  const RunShape shape = run_shape(plan.program, *phase);
  std::vector<harrow::Run::Stop> stops;
  const harrow::Run run(shape, 1, &stops);
  std::vector<Part> operands;
  for (const Absorb& step : phase->steps) operands.push_back(values.replicated(step.operand));
  for (const bool changes : {false, true}) {
    const Part& whole = values.replicated(phase->input);
    Part input{values.workspace().data() + values.bytes(run.input_staging()), whole.magnitude};
    const Projection place(shape.input, plan.program.values[phase->input].modes);
    for (std::uint64_t i = 0; i < volume(shape.input); ++i)
      input.as<Complex>()[i] = whole.as<Complex>()[place(i)];
    seal_part(context, input, volume(shape.input));
    if (changes) input.as<Complex>()[0] += 1e-9;

    const std::uint64_t parts =
        volume(Modes(shape.output.begin(), shape.output.begin() + shape.output_part_modes));
    const std::uint64_t elements = volume(shape.output) / parts;
    std::vector<Part> output(parts);
    for (std::uint64_t i = 0; i < parts; ++i)
      output[i].data =
          values.workspace().data() + values.bytes(run.output_staging() + i * elements);
    PhaseGuard(context, *phase, shape, run, stops)
        .execute(run, {&input, 1}, operands, output, values.workspace(), context.workers, {}, 0);
    Seal imbalance;
    for (const Part& part : output) imbalance += magnitude_to_collect(context, part, elements).seal;
    EXPECT_EQ(imbalance != Seal(), changes);
  }
}

}  // namespace
}  // namespace harrow
