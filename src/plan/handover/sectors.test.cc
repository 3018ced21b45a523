#include <gtest/gtest.h>

#include "plan/check/check_plan.h"
#include "plan/handover/relayout.h"
#include "plan/testing/examples.h"

namespace harrow {
namespace {

// Each ket is followed by its bra, whose bonds come after all the kets'.
std::pair<Network, Symmetry> norm_of(const Network& state) {
  const auto bonds = static_cast<IndexId>(state.sizes.size());
  Network norm{.sizes = std::vector<std::uint64_t>(2 * state.sizes.size(), 2)};
  Symmetry mirror;
  mirror.charges.bases = {Basis(2)};
  for (IndexId index = 0; index < 2 * bonds; ++index)
    mirror.charges.images.push_back((index + bonds) % (2 * bonds));
  for (const Indices& axes : state.inputs) {
    const auto site = static_cast<IndexId>(norm.sizes.size());
    norm.sizes.push_back(2);
    mirror.charges.images.push_back(site);
    for (const IndexId shift : {0U, bonds}) {
      mirror.conjugates.push_back(norm.inputs.size() ^ 1U);
      Indices& own = norm.inputs.emplace_back(Indices{site});
      for (const IndexId index : axes) own.push_back(index + shift);
      TensorCharges& charges = mirror.tensors.emplace_back();
      for (const IndexId index : own) charges.axes.emplace_back(index, 0);
    }
  }
  return {std::move(norm), std::move(mirror)};
}

// A check would otherwise load its later leaves with another gauge than its earlier ones.
TEST(RelayoutInSectors, AJobKeepsItsMirrorEvenInALayoutWithoutBlocks) {
  int without_blocks = 0;
  for (const int width : {3, 4, 5, 6}) {
    const auto [norm, mirror] = norm_of(layout::strip_example(width, 8, 2).network);
    const PlanOptions options{.gang_size = 4, .symmetry = mirror, .insists_on_symmetry = true};
    const Plan old = make_plan(norm, {.nodes = 4, .memory = 64 * MiB}, options);
    if (!old.program.is_mirrored()) continue;
    const Plan fresh = Relayout(old).lay_out({.memory = 16 * GiB}, {});
    EXPECT_TRUE(fresh.program.is_mirrored()) << width;
    check_plan(fresh);
    without_blocks += std::ranges::all_of(fresh.program.sector_phases, [](const auto& phase) {
      return phase.second.shape.block_cut.legs.empty();
    });
  }
  EXPECT_GT(without_blocks, 0);
}

}  // namespace
}  // namespace harrow
