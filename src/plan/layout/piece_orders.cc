#include "plan/layout/piece_orders.h"

#include <algorithm>

#include "base/confinement.h"
#include "plan/geometry.h"
#include "tensor/piece_order.h"

namespace harrow::layout {
namespace {

// A smaller block is copied in less time than the choice would take.
constexpr std::uint64_t kLeastOrderedElements = 1 << 14;

// By value: whether an operation depends on its order. A sweep's cut has several readers, so a
// value that a phase reads may also be a matrix of a multiply.
std::vector<bool> values_of_fixed_order(const Program& program) {
  std::vector<bool> is_fixed(program.values.size());
  for (const Operation& operation : program.operations) {
    if (std::holds_alternative<Phase>(operation.action) ||
        std::holds_alternative<Observe>(operation.action)) {
      continue;
    }
    for (const ValueId input : inputs_of(operation)) is_fixed[input] = true;
  }
  return is_fixed;
}

}  // namespace

// A backward sweep has layouts of its own, which mirror those of the forward one. Wide numbers
// have passes of their own.
void order_pieces(Program& program) {
  const bool is_sweep = !program.readings.empty() || program.krylov;
  if ((!program.environments.empty() && !is_sweep) || is_wide(program.element)) return;
  const std::vector<bool> is_fixed = values_of_fixed_order(program);
  std::vector<const Phase*> writers(program.values.size());
  for (const Operation& operation : program.operations) {
    const auto* const phase = std::get_if<Phase>(&operation.action);
    if (!phase || program.sectors_of(phase->result)) continue;
    writers[phase->result] = phase;
    Value& input = program.values[phase->input];
    const Phase* const writer = writers[phase->input];
    if (!writer || is_fixed[phase->input] || !input.blocked() ||
        volume(input.modes) < kLeastOrderedElements) {
      continue;
    }
    heed_confinement();
    const Modes order = best_piece_order(run_shape(program, *writer), run_shape(program, *phase));
    std::ranges::copy(order, input.modes.begin() + input.piece_modes);
  }
}

}  // namespace harrow::layout
