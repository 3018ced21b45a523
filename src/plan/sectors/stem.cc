#include "plan/sectors/stem.h"

#include "plan/geometry.h"
#include "plan/sectors/operands.h"
#include "plan/sectors/tunables.h"

namespace harrow::sectors {
namespace {

using layout::ModeTree;
using layout::TreeId;

// A product's charges are the sums of those of its leaves.
void add_charges(const Symmetry& symmetry, const ModeTree& tree, TreeId top, const Indices& sliced,
                 BasisNumbering& numbering, SectorStep& step) {
  for (const TreeId id : leaves_of(tree, top)) {
    step.total = symmetry.charges.group.add(step.total, symmetry.tensors[id].total);
    for (const auto& [index, basis] : symmetry.tensors[id].axes) {
      const auto leg = std::ranges::find(step.operand, index, &OperandLeg::index);
      if (leg != step.operand.end()) leg->basis = numbering.sum_of(leg->basis, basis);
      if (std::ranges::count(sliced, index) > 0) step.sliced.push_back({index, basis});
    }
  }
}

// By operand: whether it and the earlier ones have the conjugates of all their leaves.
std::vector<bool> completes_images(const ModeTree& tree, std::span<const TreeId> operands,
                                   std::span<const std::uint32_t> conjugates) {
  std::vector<bool> absorbed(conjugates.size()), complete;
  for (std::ptrdiff_t missing = 0; const TreeId operand : operands) {
    for (const TreeId leaf : leaves_of(tree, operand)) {
      if (conjugates[leaf] != leaf) missing += absorbed[conjugates[leaf]] ? -1 : 1;
      absorbed[leaf] = true;
    }
    complete.push_back(missing == 0);
  }
  return complete;
}

// The running tensor has each bond from the end that it absorbs first.
std::vector<BondPhase> phases_of_bonds(const layout::Problem& problem,
                                       std::span<const TreeId> operands, const Symmetry& symmetry) {
  const norms::MirrorSigns& signs = symmetry.signs;
  std::vector<BondPhase> phases(signs.odd_values.size());
  for (const TreeId operand : operands.first(phases.empty() ? 0 : operands.size())) {
    for (const TreeId leaf : leaves_of(problem.tree, operand)) {
      for (const IndexId index : problem.network.inputs[leaf]) {
        if (phases[index].turns != 0) continue;
        phases[index] = {signs.odd_values[index],
                         signs.turn(index, leaf, symmetry.conjugates[leaf]) > 0 ? 1u : 3u};
      }
    }
  }
  return phases;
}

}  // namespace

std::optional<Stem> make_stem(const layout::Problem& problem, const Symmetry& symmetry,
                              std::vector<TreeId> operands, bool mirrored) {
  const Network& network = problem.network;
  const ModeTree& tree = problem.tree;
  const std::vector<ModeOrigin> origins = problem.table.empty_program().origins;
  Indices sliced;
  for (const Mode mode : problem.table.sliced()) sliced.push_back(origins[mode.id].index);
  Stem stem{symmetry.charges, std::move(operands)};
  if (mirrored) stem.may_end = completes_images(tree, stem.operands, symmetry.conjugates);
  if (!mirrored || !std::ranges::search_n(stem.may_end, kMostStepsOfSite, false).empty()) {
    stem.charges.images = {};
    stem.may_end.assign(stem.operands.size(), true);
  } else {
    stem.charges.phases = phases_of_bonds(problem, stem.operands, symmetry);
  }
  BasisNumbering numbering(stem.charges);
  std::vector<std::uint32_t> holders(network.sizes.size());
  for (const IndexId index : network.output) ++holders[index];
  stem.steps.reserve(stem.operands.size());
  for (const TreeId id : stem.operands) {
    SectorStep& step = stem.steps.emplace_back();
    for (const auto& [index, stride] : index_strides(tree[id].modes, origins)) {
      step.operand.push_back({index, numbering.id_of(Basis(network.sizes[index])), stride});
      ++holders[index];
    }
    step.operand.shrink_to_fit();
    add_charges(symmetry, tree, id, sliced, numbering, step);
  }

  std::vector<std::optional<BasisId>> running(network.sizes.size());
  double elements = 1;
  for (SectorStep& step : stem.steps) {
    for (OperandLeg& leg : step.operand) {
      std::optional<BasisId>& basis = running[leg.index];
      const auto size = static_cast<double>(network.sizes[leg.index]);
      if (!basis) elements *= size;
      if (--holders[leg.index] == 0) {
        elements /= size;
      } else {
        basis = leg.after = basis ? numbering.sum_of(*basis, leg.basis) : leg.basis;
      }
    }
    if (elements > kMostDenseElements) return std::nullopt;
  }
  return stem;
}

}  // namespace harrow::sectors
