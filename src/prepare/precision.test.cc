#include "prepare/precision.h"

#include <gtest/gtest.h>

#include "prepare/prepare_job.h"

namespace harrow {
namespace {

// Whether a failed check of a ring with signs would lead to a wide plan.
bool goes_wide_if_in_doubt(const Submission& submission) {
  const TemporaryFolder folder;
  const LeafFile leaves = LeafFile::fresh(folder.path() / "leaves");
  LeafWriter writer(leaves);
  for (const double entry : {0.1, 0.2, 0.7}) {
    writer.append(std::vector<Complex>{entry, -0.3, 0.9, 1.1});
    writer.end_tensor();
  }
  writer.finish();
  const Network ring = parse_network(
      R"({"inputs": [[0, 1], [1, 2], [2, 0]], "output": [], "size_dict": {"0": 2, "1": 2, "2": 2}})");
  const Planning planning{.search =
                              [](const Network& network, const PlanRequest& request) {
                                return make_plan(network, {}, plan_options(request, network));
                              },
                          .profile_for = [](Rank) { return ClusterProfile(); }};
  const PreparedJob job = prepare_job(ring, leaves, submission, planning);
  return job.if_in_doubt && job.if_in_doubt->wide;
}

// Format 9 stored that mark for the jobs of older Python clients, and those may be planned again.
TEST(Precision, AJobThatMayHideRoundingStaysInDoubles) {
  EXPECT_TRUE(goes_wide_if_in_doubt({}));
  EXPECT_FALSE(goes_wide_if_in_doubt({.may_hide_rounding = true}));
}

}  // namespace
}  // namespace harrow
