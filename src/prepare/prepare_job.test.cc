#include "prepare/prepare_job.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "plan/liveness.h"
#include "plan/testing/examples.h"
#include "store/capture_store.h"

namespace harrow {
namespace {

// With so few cores and so much memory, the search sees no use for more than two nodes.
TEST(PrepareJob, AJobIsLaidOutForTheGangThatItsDisksAskFor) {
  const ClusterProfile profile{.nodes = 12, .memory = 512 * MiB, .cores = 2};
  const Bytes disk = 12 * MiB;
  const Planning planning{.search =
                              [&](const Network& network, const PlanRequest& request) {
                                return make_plan(network, profile, plan_options(request, network));
                              },
                          .profile_for = [&](Rank) { return profile; },
                          .disks = ClusterDisks(disk)};
  const layout::Example strip = layout::strip_example(10, 40, 4);
  const Plan plan = prepare_job(strip.network, {}, {.plan = {.path = strip.path}}, planning).plan;

  EXPECT_EQ(plan.prediction.disk_warning, "");
  EXPECT_GT(plan.min_nodes, 4u);
  const std::vector<double> saved = saved_elements(plan.program, plan.min_nodes);
  for (std::size_t i = 0; i < saved.size(); ++i) {
    if (!plan.program.operations[i].checkpoint_after) continue;
    ASSERT_LE(checkpoint_disk_need(saved[i] * size_of(plan.program.element)), disk);
  }
}

TEST(PrepareJob, ASymmetricNetworkThatIsRefusedIsSearchedOnce) {
  const TemporaryFolder folder;
  const LeafFile leaves = LeafFile::fresh(folder.path() / "leaves");
  LeafWriter writer(leaves);
  for (const double entry : {2, 3}) {
    writer.append(std::vector<Complex>{0, 1, 1, 0, entry, 0, 0, 0});  // It has one particle.
    writer.end_tensor();
  }
  writer.finish();
  const Network network = parse_network(
      R"({"inputs": [[0, 1, 2], [0, 1, 2]], "output": [], "size_dict": {"0": 2, "1": 2, "2": 2}})");
  int searches = 0;
  const auto refuse = [&](const Network&, const PlanRequest& request) -> Plan {
    EXPECT_TRUE(request.found_symmetry);
    ++searches;
    throw Refused("it does not fit");
  };
  EXPECT_THROW(prepare_job(network, leaves, {}, {.search = refuse}), Refused);
  EXPECT_EQ(searches, 1);
}

// A ring of matrices, whose file the disk comes to read as that of another ring.
class SwappedLeaves : public testing::Test {
 protected:
  SwappedLeaves() {
    for (const auto& [file, value] : {std::pair(own_, 1.0), std::pair(other_, 2.0)}) {
      LeafWriter writer(file);
      for (std::size_t tensor = 0; tensor < ring_.inputs.size(); ++tensor) {
        writer.append(std::vector<Complex>(4, value));
        writer.end_tensor();
      }
      writer.finish();
    }
  }

  void swap() { std::filesystem::rename(other_.path, own_.path); }

  Plan prepare(const std::function<void()>& during_search) {
    const Planning planning{.search =
                                [&](const Network& network, const PlanRequest& request) {
                                  during_search();
                                  return make_plan(network, {}, plan_options(request, network));
                                },
                            .profile_for = [](Rank) { return ClusterProfile(); }};
    return prepare_job(ring_, own_, {}, planning).plan;
  }

  const TemporaryFolder folder_;
  const LeafFile own_ = LeafFile::fresh(folder_.path() / "own");
  const LeafFile other_ = LeafFile::fresh(folder_.path() / "other");
  const Network ring_ = parse_network(
      R"({"inputs": [[0, 1], [1, 2], [2, 0]], "output": [], "size_dict": {"0": 2, "1": 2, "2": 2}})");
};

TEST_F(SwappedLeaves, APlanNamesTheFileThatWasWritten) {
  EXPECT_EQ(prepare([] {}).leaf_identity, own_.identity);
}

TEST_F(SwappedLeaves, AreNoticedBeforeTheSearch) {
  swap();
  EXPECT_THROW(prepare([] {}), Corrupt);
}

TEST_F(SwappedLeaves, AreNoticedAfterTheSearch) {
  EXPECT_THROW(prepare([&] { swap(); }), Corrupt);
}

}  // namespace
}  // namespace harrow
