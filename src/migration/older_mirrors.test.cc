#include "migration/older_mirrors.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace harrow {
namespace {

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
