#include "prepare/forms.h"

#include <gtest/gtest.h>

#include "proof/testing/lattices.h"

namespace harrow {
namespace {

class RivalOfProof : public testing::Test {
 protected:
  // A few of its sites are diagonal in two bonds, which gives its proof a rival.
  void make_state(bool is_complex) {
    const proof::Example example = proof::lattice({12, 30}, proof::Kind::kDecaying, is_complex);
    network_ = proof::network_of(example);
    LeafWriter writer(leaves_);
    for (std::size_t tensor = 0; norms::Values values : example.values()) {
      values[0] = 6;  // Near a product state, whose proof is easy.
      if (tensor++ / 2 % 37 == 17)
        std::fill_n(values.begin() + values.size() / 4, values.size() / 2, 0);
      writer.append(values);
      writer.end_tensor();
    }
    writer.finish();
  }

  // Only the proof's own form is ever found to fit.
  PreparedJob plan_on(const ClusterProfile& profile) {
    const auto search = [&](const Network& form, const PlanRequest& request) {
      const bool has_merged_sites = 2 * form.inputs.size() == network_.inputs.size();
      if (has_merged_sites) return make_plan(form, profile, plan_options(request, form));
      ++rivals_searched_;
      throw Refused("the rival does not fit");
    };
    const Planning planning{.search = search,
                            .profile_for = [&](Rank) { return profile; },
                            .room_for_leaves = [](Rank) { return GiB; },
                            .proof_threads = 1};
    return plan_best_form(network_, leaves_, {}, planning);
  }

  const TemporaryFolder folder_;
  LeafFile leaves_ = LeafFile::fresh(folder_.path() / "leaves");
  Network network_;
  int rivals_searched_ = 0;
};

TEST_F(RivalOfProof, IsNotSearchedIfItIsFarDearer) {
  make_state(true);
  EXPECT_TRUE(plan_on({.nodes = 6, .memory = 128 * MiB}).plan.norm_proof);
  EXPECT_EQ(rivals_searched_, 0);
}

TEST_F(RivalOfProof, DoesNotRefuseAJobWhoseProofFits) {
  make_state(false);
  EXPECT_TRUE(plan_on({.nodes = 6, .memory = 16 * GiB}).plan.norm_proof);
  EXPECT_GT(rivals_searched_, 0);
}

}  // namespace
}  // namespace harrow
