#include "plan/sectors/older_mirrors.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

bool gets_mirror(std::uint32_t format, bool fits_without, std::vector<std::uint32_t> orders = {2}) {
  PlanOptions options;
  options.symmetry.emplace().charges.group.orders = std::move(orders);
  options.symmetry->conjugates = options.symmetry->charges.images = {1, 0};
  const auto search = [&](const PlanOptions& with) {
    Plan plan;
    plan.program.charges = with.symmetry->charges;
    if (!fits_without && !plan.program.is_mirrored()) throw Refused("it does not fit");
    return plan;
  };
  return search_for_format(format, options, search).program.is_mirrored();
}

TEST(OlderMirrors, BesideOlderNodesOnlyAJobThatNeedsTheMirrorGetsIt) {
  EXPECT_TRUE(gets_mirror(8, true));
  EXPECT_FALSE(gets_mirror(7, true));
  EXPECT_TRUE(gets_mirror(7, false));
}

TEST(OlderMirrors, BesideOlderNodesNoJobGetsTheMirrorAlone) {
  EXPECT_TRUE(gets_mirror(8, false, {}));
  EXPECT_THROW(gets_mirror(7, false, {}), Refused);
}

TEST(OlderMirrors, AStoredPlanThatHalvesAnImaginaryFactorIsNotRun) {
  Plan plan;
  plan.network.inputs = {
      {0, 1}, {0}, {}, {}};  // A ket with its bra's index, that bra, and factors.
  plan.network.sizes = {2, 2};
  plan.program.charges.images = {1, 0};
  plan.program.charges.phases.resize(2);
  const auto run_with = [&](Complex factor, Complex other = 1) {
    const TemporaryFolder folder(std::filesystem::temp_directory_path());
    const LeafFile file(folder.path() / "leaves");
    LeafWriter writer(file);
    const Complex i(0, 1);
    for (const auto& leaf : {std::vector<Complex>{1, 1, i, -i}, {1, -i}, {factor}, {other}})
      writer.append(leaf), writer.end_tensor();
    writer.finish();
    require_sound_mirror(plan, file);
  };
  EXPECT_NO_THROW(run_with(-3));
  EXPECT_NO_THROW(run_with({0, 1}, {0, -1}));
  EXPECT_THROW(run_with({0, 1}), Refused);
}

}  // namespace
}  // namespace harrow
