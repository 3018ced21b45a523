#include "prepare/proved_norms.h"

#include "execute/accuracy/accuracy.h"
#include "execute/testing/executor_test.h"
#include "prepare/going_on.h"
#include "prepare/prepare_job.h"
#include "proof/testing/lattices.h"
#include "tensor/guards/run_audit.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {
namespace {

using proof::Kind;

// A fault multiplies one entry, after one pass, by 1 + share. Both are chosen modulo their counts.
struct Fault {
  double share = 0;
  std::uint64_t pass = 0;
  std::optional<std::uint64_t> entry;  // None for the largest.
};

// All the steps of a plan that takes in its leaves one by one, as one audited run.
class AuditedSweep {
 public:
  AuditedSweep(const Plan& plan, const LeafFile& leaf_file) : gaps_{INFINITY} {
    for (const Operation& operation : plan.program.operations) {
      if (!std::holds_alternative<Phase>(operation.action)) continue;
      const std::vector<double>& own = plan.norm_proof.value().log2_gaps.at(result_of(operation));
      gaps_.insert(gaps_.end(), own.begin() + 1, own.end());
    }
    HARROW_CHECK(gaps_.size() == plan.network.inputs.size());
    LeafReader reader(leaf_file);
    Modes open;
    for (const Indices& axes : plan.network.inputs) {
      std::vector<double>& leaf = leaves_.emplace_back();
      for (const Complex value : norms::read_leaf(reader, parts_.size()))
        leaf.push_back(value.real());
      const std::span bytes = std::as_writable_bytes(std::span(leaf));
      parts_.push_back({bytes.data(), normalize(shape_.element, bytes)});
      Modes modes;
      for (const IndexId index : axes)
        modes.push_back({index, static_cast<std::uint32_t>(plan.network.sizes[index])});
      const RunStep step{modes, Layout::dense(modes).strides, shared_with(modes, open)};
      parts_.size() == 1 ? void(shape_.input = modes) : shape_.steps.push_back(step);
      harrow::apply(step, open);
    }
    run_.emplace(shape_, 1, &stops_);
    audit_.emplace(shape_, *run_, stops_, 1);
  }

  // Its value, and whether it has passed.
  std::pair<long double, bool> execute(const Fault& fault) const {
    Workers workers(1);
    std::vector<std::byte> workspace(2 * run_cost(shape_, 1).workspace_elements * sizeof(double));
    const std::span operands = std::span(parts_).subspan(1);
    RunAudit::Execution audit(*audit_, operands, workspace, workers);
    audit.most_log2_gaps = gaps_;
    std::optional<TileWeights> weights;
    PassWatch watch;
    const auto before_pass = [&](std::size_t pass, const Part& tensor) {
      const TileModes* const modes = run_->tile_modes(pass);
      watch = {.weights = modes ? &weights.emplace(shape_.element, *modes) : nullptr};
      audit.before_pass(pass, {&tensor, 1}, watch);
    };
    const auto at_stop = [&](std::size_t stop, Part& tensor) {
      const std::span entries(tensor.as<double>(), volume(stops_[stop].layout));
      const auto size = [](double entry) { return std::abs(entry); };
      if (stop == fault.pass % stops_.size()) {
        (fault.entry ? entries[*fault.entry % entries.size()]
                     : *std::ranges::max_element(entries, {}, size)) *= 1 + fault.share;
      }
      audit.after_pass(watch);
      before_pass(stop + 1, tensor);
    };
    Row value{};
    Part output{value.bytes};
    before_pass(0, parts_[0]);
    run_->execute({&parts_[0], 1}, operands, {&output, 1}, workspace, workers, {}, 0, at_stop,
                  &watch);
    audit.after_pass(watch);
    const Signature signature = Signature::of(*output.as<double>(), output.magnitude, 1);
    return {std::ldexp(static_cast<long double>(*output.as<double>()),
                       static_cast<int>(output.magnitude.exp2)),
            audit.finish(signature) == AuditOutcome::kPassed};
  }

 private:
  std::vector<double> gaps_;
  std::vector<std::vector<double>> leaves_;
  std::vector<Part> parts_;
  RunShape shape_{.element = ElementType::kFloat64};
  std::vector<Run::Stop> stops_;
  std::optional<Run> run_;
  std::optional<RunAudit> audit_;
};

class ProvedNorm : public ExecutorTest {
 protected:
  ProvedNorm() { setenv("HARROW_TEST_EAGER_PROOFS", "1", 1); }
  ~ProvedNorm() override { unsetenv("HARROW_TEST_EAGER_PROOFS"); }

  PreparedJob prove(const proof::Example& example, double tolerance, Rank gang = 1) {
    leaves_ = LeafFile::fresh(problem_.leaf_file);
    std::filesystem::remove(leaves_.path);
    proof::write_leaves(example, leaves_);
    const ClusterProfile profile{.nodes = gang};
    const auto search = [&](const Network& network, const PlanRequest& request) {
      PlanOptions options{.path = request.path, .gang_size = gang};
      if (gang == 1 && !request.path) options.path = path_(network.inputs.size());
      return make_plan(network, profile, options);
    };
    const Planning planning{.search = search,
                            .profile_for = [&](Rank) { return profile; },
                            .room_for_leaves = [](Rank) { return GiB; },
                            .proof_threads = 1};
    const Submission submission{.accuracy = {.tolerance = tolerance}};
    PreparedJob job = prepare_job(proof::network_of(example), leaves_, submission, planning);
    job.plan = decode_plan(encode_plan(job.plan));
    leaves_.identity = job.plan.leaf_identity;
    return job;
  }

  AccuracyVerdict verdict_on(const Plan& plan, const RangeTask& task) const {
    const Path folder = problem_.folder.path();
    const RunSums sums = [&](auto) -> SumFiles {
      return [&](auto) { return SumFile{task.sum_file}; };
    };
    return conclude(plan, {}, sums, {}, folder / "a", folder / "b").verdict;
  }

  Problem problem_{1};  // Only for its files.
  LeafFile leaves_{Path()};
  std::function<SsaPath(std::size_t)> path_ = norms::sweep;  // For a gang of one.
};

// In the user's gauge, the second state's entries that matter are far smaller than the largest.
TEST_F(ProvedNorm, AFaultInAnyEntryFailsAChecksumOrLeavesTheResultWithinItsTolerance) {
  for (const Kind kind : {Kind::kDecaying, Kind::kBadGauge}) {
    const Plan plan = prove(proof::lattice({6, 5}, kind, 1), 1e-10).plan;
    const AuditedSweep sweep(plan, leaves_);
    const auto [value, is_sound] = sweep.execute({});
    ASSERT_TRUE(is_sound);
    int mattered = 0, passed = 0;
    std::mt19937_64 random(1);
    for (int trial = 0; trial < 320; ++trial) {
      const auto [found, passes] = sweep.execute({std::pow(10, -trial % 16), random(), random()});
      const bool matters = std::abs(found / value - 1) > 1e-10;
      EXPECT_FALSE(matters && passes) << trial;
      mattered += matters;
      passed += passes;
    }
    EXPECT_GT(mattered, 20);
    EXPECT_GT(passed, 20);
  }
}

TEST_F(ProvedNorm, TheChecksumsThresholdFollowsTheTolerance) {
  const proof::Example state = proof::lattice({6, 5}, Kind::kDecaying, 1);
  const Fault subtle{5e-14, 3};
  const Plan loose = prove(state, 1e-10).plan;
  EXPECT_TRUE(AuditedSweep(loose, leaves_).execute(subtle).second);
  const Plan tight = prove(state, 6e-13).plan;
  EXPECT_TRUE(AuditedSweep(tight, leaves_).execute({}).second);
  EXPECT_FALSE(AuditedSweep(tight, leaves_).execute(subtle).second);
}

TEST_F(ProvedNorm, ARunThatMissesAThresholdIsKeptAndAsksForItsCheck) {
  const PreparedJob job = prove(proof::lattice({8, 10}, Kind::kDecaying, 1), 1e-10, 3);
  const Plan& plan = job.plan;
  EXPECT_TRUE(job.if_in_doubt.value().unproved);
  const RangeTask task = all_ranges(problem_, plan).front();
  run_gang(problem_, plan, 3, {task});
  EXPECT_EQ(std::get<Accuracy>(verdict_on(plan, task)).assurance, Assurance::kBounded);
  for (const Operation& operation : plan.program.operations) {
    if (!makes_blocks(plan.program, operation) || std::holds_alternative<Load>(operation.action))
      continue;
    Plan strict = plan;
    std::ranges::fill(strict.norm_proof.value().log2_gaps.at(result_of(operation)), -1e6);
    run_gang(problem_, strict, 3, {task});
    EXPECT_EQ(std::get<NextRun>(verdict_on(strict, task)).run, 1);
  }
}

// Its last step would be one sum of 4^7 terms.
TEST_F(ProvedNorm, AnOrderWhoseLongSumsSpoilTheBoundIsFlattened) {
  path_ = [](std::size_t leaves) {
    SsaPath path;
    std::array<std::size_t, 2> halves{0, leaves - 1};
    for (std::size_t next = 1; next < leaves / 2; ++next) {
      for (const std::size_t half : {0, 1}) {
        path.emplace_back(halves[half], half == 0 ? next : leaves - 1 - next);
        halves[half] = leaves + path.size() - 1;
      }
    }
    path.emplace_back(halves[0], halves[1]);
    return path;
  };
  const proof::Example state = proof::lattice({7, 6}, Kind::kDecaying, 1);
  const auto most_roundings = [&](double tolerance) {
    return std::ranges::max(prove(state, tolerance).plan.norm_proof.value().roundings);
  };
  EXPECT_GT(most_roundings(1e-6), 1 << 14);
  EXPECT_LT(most_roundings(1e-12), 100);
}

TEST_F(ProvedNorm, AProofFollowsItsJobToOtherLayoutsAndCoversTheStepsOfAll) {
  Plan plan = prove(proof::lattice({8, 10}, Kind::kDecaying, 1), 1e-10, 3).plan;
  const RangeTask task = all_ranges(problem_, plan).front();
  for (const Rank gang : {1, 5}) {
    ClusterProfile profile{.nodes = gang};
    profile.rates.flops_per_core = 1e4;
    Plan fresh = GoingOn(plan).plan_for(profile);
    run_gang(problem_, decode_plan(encode_plan(fresh)), gang, {task});
    EXPECT_EQ(std::get<NextRun>(verdict_on(fresh, task)).run, 1);

    fresh.norm_proof = prove_again(fresh, plan, leaves_, GiB);
    EXPECT_GT(fresh.norm_proof.value().log2_error, plan.norm_proof.value().log2_error);
    plan = decode_plan(encode_plan(fresh));
    run_gang(problem_, plan, gang, {task});
    EXPECT_EQ(std::get<Accuracy>(verdict_on(plan, task)).assurance, Assurance::kBounded);
  }
}

}  // namespace
}  // namespace harrow
