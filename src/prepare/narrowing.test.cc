#include "prepare/narrowing.h"

#include "base/version.h"
#include "execute/accuracy/accuracy.h"
#include "execute/testing/executor_test.h"
#include "prepare/prepare_job.h"
#include "proof/testing/lattices.h"

namespace harrow {
namespace {

class Narrowing : public ExecutorTest {
 protected:
  struct Outcome {
    double value = 0;
    Bytes sent = 0;
  };

  Narrowing() {
    raise_active_format(own_version().format);
    profile_.rates.network_bytes_per_node = profile_.rates.network_bytes_per_link = 1e6;
    planning_.room_for_leaves = [](Rank) { return GiB; };
    planning_.spans_hosts = true;
  }

  Network write(const proof::Example& example) {
    std::filesystem::remove(leaves_.path);
    proof::write_leaves(example, leaves_);
    return proof::network_of(example);
  }

  Outcome run(const Plan& plan, Rank gang) {
    struct Counter : EagerSupervisor {
      void reached(const Position&, const ExecutionStats& stats) override {
        sent = stats.bytes_sent;
      }
      Bytes sent = 0;
    };
    std::vector<Counter> members(gang);
    const RangeTask task = all_ranges(problem_, plan).at(0);
    run_gang(problem_, plan, members, {task});
    const Path file = problem_.folder.path() / "result";
    const auto summary = assemble_result(
        plan, [&](auto) { return SumFile{task.sum_file}; }, file);
    Complex mantissa;
    read_elements(File::open(file), plan.program.element, 0, {&mantissa, 1});
    Outcome outcome{std::ldexp(mantissa.real(), summary.exp2)};
    for (const Counter& member : members) outcome.sent += member.sent;
    return outcome;
  }

  Problem problem_{1};  // Only for its files.
  LeafFile leaves_ = LeafFile::fresh(problem_.leaf_file);
  ClusterProfile profile_{.nodes = 4};
  Planning planning_{.search =
                         [this](const Network& network, const PlanRequest& request) {
                           return make_plan(network, profile_, plan_options(request, network));
                         },
                     .profile_for = [this](Rank) { return profile_; }};
};

TEST_F(Narrowing, AMirroredNormSendsAQuarterLessAndHasTheSameBitsOnAnyGang) {
  const Network network = write(proof::lattice({8, 40}, proof::Kind::kGaussian, 2));
  const Submission mirrored{.plan = {.gang_size = 4,
                                     .found_symmetry = find_mirror_alone(network, leaves_),
                                     .symmetry = true}};
  PreparedJob job{plan_as_given(network, leaves_, mirrored, planning_)};
  job.plan.leaf_identity = leaves_.identity;
  ASSERT_TRUE(job.plan.program.is_mirrored());
  const Outcome whole = run(job.plan, 4);

  narrow_if_faster(job, leaves_.path, planning_);
  ASSERT_TRUE(job.plan.checks.narrow && job.if_in_doubt);
  const Outcome narrow = run(job.plan, 4);
  EXPECT_LT(narrow.sent, 0.78 * whole.sent);
  EXPECT_NEAR(narrow.value / whole.value, 1, 1e-12);
  for (const Rank gang : {1, 3}) EXPECT_EQ(run(job.plan, gang).value, narrow.value);
}

// The mirror halves the work, but has so few blocks that alone on the cluster it would be slower.
TEST_F(Narrowing, OnABusyClusterAFormIsChosenByItsWork) {
  const Network network = write(proof::lattice({4, 40, 4}, proof::Kind::kGaussian, 2));
  profile_.nodes = 96;
  planning_.search = [&](const Network& form, const PlanRequest& request) {
    Plan plan = make_plan(form, profile_, plan_options(request, form));
    const bool is_mirrored = plan.program.is_mirrored();
    plan.prediction.flops = is_mirrored ? 1e12 : 2e12;
    plan.prediction.work = Seconds(is_mirrored ? 500 : 960);
    plan.prediction.time = Seconds(is_mirrored ? 16 : 10);
    return plan;
  };
  planning_.least_flops_to_time = INFINITY;
  planning_.spans_hosts = false;
  for (const double share : {1.0, 1.0 / 16}) {
    planning_.share = share;
    const Plan plan = prepare_job(network, leaves_, {}, planning_).plan;
    EXPECT_EQ(plan.program.is_mirrored(), share < 1);
  }
}

}  // namespace
}  // namespace harrow
