#include "plan/krylov/product.h"

#include <algorithm>
#include <bit>
#include <set>

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/layout/build_program.h"
#include "plan/layout/route.h"

namespace harrow::krylov {
namespace {

using Stage = KrylovStep::Stage;

constexpr ValueId kVector = 0;  // See build_from_value().

// `from` and `to` pair up.
Modes renamed(Modes modes, const Modes& from, const Modes& to) {
  for (Mode& mode : modes) mode = to.at(std::ranges::find(from, mode) - from.begin());
  return modes;
}

// Those in which the product would begin, if it could choose.
Modes best_block_modes(const Program& free, layout::TreeId leaf, const Modes& before) {
  std::optional<ValueId> vector;
  for (const Operation& operation : free.operations) {
    const auto* load = std::get_if<Load>(&operation.action);
    if (load && load->leaf == leaf) vector = load->result;
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (phase && phase->input == vector && without(phase->block_modes, before).empty())
      return phase->block_modes;
  }
  return free.values[vector.value()].block_modes;
}

// The last phase lays its result out for the first steps of the next product.
void suit_product_to_next(Program& program, const Modes& before, const Modes& after,
                          unsigned lanes) {
  const auto* last = std::get_if<Phase>(&program.operations.back().action);
  if (!last) return;
  Modes by_turn;
  for (const Operation& operation : program.operations) {
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      for (const Absorb& step : phase->steps)
        by_turn = followed_by(by_turn, renamed(shared_with(step.summed, before), before, after));
    }
  }
  Value& product = program.values[program.result];
  const std::size_t fixed = product.blocked() ? product.piece_modes : last->block_modes.size();
  std::sort(product.modes.begin() + fixed, product.modes.end(), [&](Mode one, Mode other) {
    return std::pair(std::ranges::find(by_turn, one), one) <
           std::pair(std::ranges::find(by_turn, other), other);
  });
  if (product.blocked()) layout::put_tile_beside_lanes(product, lanes);
}

void add_steps(Program& program, const layout::Problem& problem) {
  const auto add_value = [&](Value value) {
    program.values.push_back(std::move(value));
    return static_cast<ValueId>(program.values.size() - 1);
  };
  const auto last_index = static_cast<IndexId>(problem.network.sizes.size() - 1);
  KrylovStep give{.stage = Stage::kGive,
                  .state = add_value({.modes = problem.table.modes_on({last_index})}),
                  .vector = kVector,
                  .finished = add_value({.modes = problem.table.modes_on({last_index - 1})})};
  program.krylov = problem.krylov;
  while (give.basis.size() <= problem.krylov.value().vectors)
    give.basis.push_back(add_value(program.values[kVector]));
  KrylovStep begin = give, take = give;
  begin.stage = Stage::kBegin;
  take.stage = Stage::kTake;
  take.vector = std::exchange(program.result, give.finished);
  program.operations.insert(program.operations.begin(), {Operation{begin}, Operation{give}});
  program.operations.push_back({take});
  program.invariant_operations = 1;
  program.environments = further_outputs(problem.krylov.value());
}

}  // namespace

void check_row(const Network& row, const Krylov& krylov) {
  const auto& [before, after, eigenvalues, vectors, most_products, gives_vectors] = krylov;
  std::set<IndexId> bonds(before.begin(), before.end());
  bonds.insert(after.begin(), after.end());
  if (before.empty() || before.size() != after.size() || bonds.size() != 2 * before.size() ||
      *bonds.rbegin() >= row.sizes.size()) {
    throw Refused("`before` and `after` must list equally many labels, and none twice");
  }
  for (std::size_t k = 0; k < before.size(); ++k) {
    if (row.sizes[before[k]] == row.sizes[after[k]]) continue;
    throw Refused("`before[{0}]` has size {1}, but `after[{0}]` has size {2}", k,
                  row.sizes[before[k]], row.sizes[after[k]]);
  }
  const double most = std::min<double>(kMostEigenvalues, count_elements(row, before));
  if (eigenvalues < 1 || eigenvalues > most)
    throw Refused("this row can give 1 to {} eigenvalues, and not {}", most, eigenvalues);
  if (vectors < least_vectors(eigenvalues) || vectors > kMostVectors) {
    throw Refused("krylov_vectors must be from {} to {} for {}, and not {}",
                  least_vectors(eigenvalues), kMostVectors, format_count(eigenvalues, "eigenvalue"),
                  vectors);
  }
  if (most_products < 2 || most_products > kMostProducts)
    throw Refused("most_products must be from 2 to {}, and not {}", kMostProducts, most_products);
  const double elements = eigenvalues * count_elements(row, after);
  if (gives_vectors && elements > kMostVectorElements) {
    throw Refused(
        "the eigenvectors have {:.0f} elements in all, but a result holds at most {:.0f}; ask for "
        "fewer, or leave out `vectors`",
        elements, kMostVectorElements);
  }
}

std::vector<Indices> further_outputs(const Krylov& krylov) {
  std::vector<Indices> outputs(krylov.eigenvalues);
  if (krylov.gives_vectors) outputs.insert(outputs.end(), krylov.eigenvalues, krylov.after);
  return outputs;
}

Bytes state_bytes(const Krylov& krylov) {
  constexpr Bytes kOtherNumbers = 32;
  const Bytes rows = krylov.vectors + 1;
  return (rows * rows + krylov.most_products + kOtherNumbers) * sizeof(Complex);
}

Network with_own_indices(Network row, const Krylov& krylov) {
  row.output = {static_cast<IndexId>(row.sizes.size())};
  row.sizes.push_back(krylov.eigenvalues);
  row.sizes.push_back(std::bit_ceil(state_bytes(krylov)) / size_of(row.element));
  return row;
}

Network product_network(Network row, const Krylov& krylov) {
  row.inputs.push_back(krylov.before);
  row.output = krylov.after;
  return row;
}

double basis_elements(const layout::Problem& problem) {
  return (problem.krylov.value().vectors + 1) * problem.tree[problem.tree.root()].elements;
}

Program build_search(const layout::Problem& problem, const layout::Limits& limits,
                     const GangRates& rates) {
  const auto& [table, tree] = std::tie(problem.table, problem.tree);
  const auto leaf = static_cast<layout::TreeId>(problem.network.inputs.size() - 1);
  const Modes before = table.modes_on(problem.krylov.value().before);
  const Modes after = table.modes_on(problem.krylov.value().after);
  const Modes blocks =
      best_block_modes(build_with_free_leaf(table, tree, limits, rates, leaf), leaf, before);
  Program program =
      build_from_value(table, tree, limits, rates, leaf, blocks, renamed(blocks, before, after));
  suit_product_to_next(program, before, after, limits.lanes);
  const Value& product = program.values[program.result];
  program.values[kVector].modes = renamed(product.modes, after, before);
  program.values[kVector].piece_modes = product.piece_modes;
  add_steps(program, problem);
  return program;
}

}  // namespace harrow::krylov
