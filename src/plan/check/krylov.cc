#include "plan/check/krylov.h"

#include <algorithm>

#include "plan/check/rules.h"
#include "plan/geometry.h"
#include "plan/krylov/product.h"

namespace harrow::plan_check {
namespace {

using Stage = KrylovStep::Stage;

// Where each mode of a vector comes from: the number of its bond, and its stride there.
std::vector<std::pair<std::size_t, std::uint64_t>> places(const Program& program,
                                                          const Value& value,
                                                          const Indices& bonds) {
  std::vector<std::pair<std::size_t, std::uint64_t>> found;
  for (const Mode mode : followed_by(value.block_modes, value.modes)) {
    const auto bond = std::ranges::find(bonds, program.origins[mode.id].index);
    require(bond != bonds.end(), "a vector has an index that is no bond");
    found.emplace_back(bond - bonds.begin(), program.origins[mode.id].stride);
  }
  require(std::ssize(found) == std::ranges::count_if(program.origins,
                                                     [&](const ModeOrigin& origin) {
                                                       return std::ranges::count(bonds,
                                                                                 origin.index) > 0;
                                                     }),
          "a vector lacks a bond");
  return found;
}

bool is_cut_alike(const Value& one, const Value& other) {
  const auto sizes_agree = [](const Modes& first, const Modes& second) {
    return std::ranges::equal(first, second, {}, &Mode::size, &Mode::size);
  };
  return sizes_agree(one.block_modes, other.block_modes) && sizes_agree(one.modes, other.modes) &&
         one.piece_modes == other.piece_modes;
}

// Between the steps there is a tree, which has the vector and each leaf once.
void check_product(const Plan& plan, ValueId vector, ValueId product) {
  const Program& program = plan.program;
  std::vector<std::size_t> tensors(program.values.size());
  tensors[vector] = 1;
  for (const Operation& operation :
       std::span(program.operations).subspan(2, program.operations.size() - 3)) {
    const auto* load = std::get_if<Load>(&operation.action);
    require(load ? load->scaled
                 : std::holds_alternative<Phase>(operation.action) ||
                       std::holds_alternative<Multiply>(operation.action),
            "a product has an operation that no tree has");
    std::size_t& count = tensors[result_of(operation)] = load ? 1 : 0;
    for (const ValueId input : inputs_of(operation)) {
      require(tensors[input] > 0, "a product uses a value that is not its own, or one twice");
      count += std::exchange(tensors[input], 0);
    }
  }
  require(tensors[product] == plan.network.inputs.size() + 1, "a product is not of the whole row");
}

}  // namespace

Network with_own_indices_held(const Plan& plan) {
  Network network = plan.network;
  const auto end = static_cast<IndexId>(network.sizes.size());
  require(end > 2, "a row lacks its further indices");
  network.inputs.push_back({end - 2, end - 1});
  return network;
}

void check_krylov(const Plan& plan) {
  const Program& program = plan.program;
  const Krylov& row = program.krylov.value();
  try {
    krylov::check_row(plan.network, row);
  } catch (const Refused& refusal) {
    require(false, refusal.what());
  }
  require(plan.slices == row.most_products && plan.ranges() == 1 && program.sliced.empty() &&
              program.slices_at_once == 1 && program.invariant_operations == 1 &&
              program.operations.size() > 3 && program.operations[1].period == 1,
          "a search's products are not one chain");
  require(!plan.sampling && program.sector_phases.empty() && program.readings.empty() &&
              plan.complex_result == ComplexResult::kNone &&
              plan.checks.assurance != Assurance::kBounded,
          "a search has samples, sectors, readings, another form or a bound");
  require(program.environments == krylov::further_outputs(row) &&
              count_elements(plan.network, plan.network.output) == row.eigenvalues,
          "a search's outputs are not its eigenvalues");

  const auto step_at = [&](std::size_t number, Stage stage) -> const KrylovStep& {
    const auto* step = std::get_if<KrylovStep>(&program.operations[number].action);
    require(step && step->stage == stage, "a step of a search is missing");
    return *step;
  };
  const KrylovStep &begin = step_at(0, Stage::kBegin), &give = step_at(1, Stage::kGive),
                   &take = step_at(program.operations.size() - 1, Stage::kTake);
  for (const KrylovStep* step : {&begin, &give, &take}) {
    require(
        step->state == give.state && step->basis == give.basis && step->finished == program.result,
        "the steps of a search have different values");
  }
  const Value &state = program.values[give.state], &vector = program.values[give.vector];
  require(!state.blocked() && !program.values[program.result].blocked() &&
              volume(state.modes) * size_of(program.element) >= krylov::state_bytes(row),
          "a search's state has no room");
  const auto is_like_vector = [&](ValueId id) {
    return is_cut_alike(program.values[id], vector) &&
           program.values[id].keeping == Keeping::kSaved;
  };
  require(begin.vector == give.vector && give.basis.size() == row.vectors + 1 &&
              std::ranges::all_of(give.basis, is_like_vector) && is_like_vector(take.vector) &&
              places(program, vector, row.before) ==
                  places(program, program.values[take.vector], row.after),
          "a search's vectors are not laid out alike");
  check_product(plan, give.vector, take.vector);
}

}  // namespace harrow::plan_check
