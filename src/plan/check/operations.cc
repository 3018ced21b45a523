#include <algorithm>

#include "network/tunables.h"
#include "plan/backward/gradient_shape.h"
#include "plan/check/parts.h"
#include "plan/check/sectors.h"
#include "plan/geometry.h"

namespace harrow::plan_check {
namespace {

bool same_set(const Modes& first, const Modes& second) {
  return std::ranges::is_permutation(first, second);
}

Modes all_modes(const Value& value) {
  return followed_by(value.block_modes, value.modes);
}

// Runs the program on modes alone. One for environments repeats work and reads values more than
// once, so there it shows only that each operation is well formed, and not that they make up the
// network.
class Walk {
 public:
  Walk(const Network& network, const Program& program)
      : network_(network),
        program_(program),
        modes_of_index_(network.sizes.size()),
        holders_(program.modes.size()),
        loaded_(network.inputs.size()),
        collected_(std::min(program.environments.size(), network.inputs.size())),
        states_(program.values.size(), State::kUnmade),
        is_tree_(program.environments.empty()) {
    for (Mode mode : program.modes) modes_of_index_[program.origins[mode.id].index].push_back(mode);
    for (const Indices& axes : network.inputs) hold(unsliced(modes_on(axes)));
    hold(unsliced(modes_on(network.output)));
    if (is_tree_ && program.sector_phases.empty() && has_parts(program)) parts_.emplace(program);
  }

  void run() {
    for (std::size_t i = 0; i < program_.operations.size(); ++i) {
      const Operation& operation = program_.operations[i];
      invariant_ = i < program_.invariant_operations;
      copies_ = std::holds_alternative<Copy>(operation.action);
      ValueIds inputs = inputs_of(operation);
      std::ranges::sort(inputs);
      require(std::ranges::adjacent_find(inputs) == inputs.end(), "a value is used twice at once");
      if (parts_) follow_parts(operation);
      const std::size_t steps =
          std::visit([this](const auto& action) { return check(action); }, operation.action);
      require(operation.steps == steps, "an operation miscounts its steps");
    }
    require(!is_tree_ || program_.result == result_of(program_.operations.back()),
            "the result is not made last");
    require(program_.result >= states_.size() || states_[program_.result] != State::kUsed,
            "the result is used");
    require(is_tree_ || program_.krylov || std::ranges::count(collected_, false) == 0,
            "an environment is missing");
    copies_ = false;
    require(same_set(all_modes(use(program_.result)), unsliced(modes_on(network_.output))),
            "the result does not have the output's modes");
    require(std::ranges::count(loaded_, false) == 0, "a leaf is never loaded");
    require(std::ranges::count(states_, State::kUsed) == std::ssize(states_),
            "a value is never used");
    if (parts_) parts_->finish();
  }

 private:
  enum class State : std::uint8_t { kUnmade, kLive, kUsed };

  Modes modes_on(const Indices& axes) const {
    Modes modes;
    for (IndexId index : axes) modes = followed_by(modes, without(modes_of_index_[index], modes));
    return modes;
  }

  Modes unsliced(const Modes& modes) const { return without(modes, program_.sliced); }

  void hold(const Modes& modes) {
    for (Mode mode : modes) ++holders_[mode.id];
  }

  const Value& change(ValueId id, State from, State to) {
    require(id < states_.size() && states_[id] == from, "a value is made or used out of turn");
    require(copies_ || !program_.values[id].on_disk(), "a value on disk is not just copied");
    states_[id] = to;
    return program_.values[id];
  }

  const Value& use(ValueId id) {
    const bool again = (!is_tree_ || parts_) && id < states_.size() && states_[id] == State::kUsed;
    return change(id, again ? State::kUsed : State::kLive, State::kUsed);
  }
  const Value& make(ValueId id) { return change(id, State::kUnmade, State::kLive); }

  // Only the first part of a stretch joins tensors and sums modes. The others repeat it.
  void follow_parts(const Operation& operation) {
    const PartsCheck::Effect effect = parts_->follow(operation);
    repeats_ = effect.repeats;
    for (Mode mode : effect.met) --holders_[mode.id];
  }

  // Two tensors become one.
  Modes join(const Modes& first, const Modes& second) {
    for (Mode mode : shared_with(second, first)) holders_[mode.id] -= !repeats_;
    return followed_by(first, without(second, first));
  }

  Modes sum(const Modes& modes, const Modes& summed) {
    for (Mode mode : summed) {
      require(contains(modes, mode), "a mode is summed where it is not");
      if (repeats_) continue;
      require(!is_tree_ || holders_[mode.id] == 1, "a mode is summed while another tensor has it");
      holders_[mode.id] = 0;
    }
    return without(modes, summed);
  }

  // Each returns its steps of the tree.
  std::size_t check(const Load& load) {
    require(load.leaf < loaded_.size() && !(is_tree_ && loaded_[load.leaf]),
            "a leaf is unknown or loaded twice");
    require(load.scaled || !is_tree_, "a leaf is never scaled");
    loaded_[load.leaf] = true;
    const Modes whole = modes_on(network_.inputs[load.leaf]);
    const Modes modes = unsliced(whole);
    require(!invariant_ || modes == whole, "an invariant operation loads a sliced leaf");
    const Value& result = make(load.result);
    require(result.piece_modes == 0, "a loaded block is in pieces");
    const Modes kept = all_modes(result);
    require(same_set(sum(modes, without(modes, kept)), kept),
            "a load has modes that its leaf lacks");
    return 0;
  }

  std::size_t check(const Phase& phase) {
    const bool in_sectors = program_.sectors_of(phase.result);
    const Modes running = check_steps(phase, !in_sectors);
    if (in_sectors) {
      make(phase.result);
      sectors_.check(phase);
    } else {
      check_exchange(phase, running);
    }
    return phase.steps.size();
  }

  // Returns the modes that remain.
  Modes check_steps(const Phase& phase, bool is_dense) {
    if (is_dense) check_modes(program_, phase.block_modes);
    // Two keep the threads from sharing the run of a lone block: see share_among_threads.h.
    require(phase.blocks_at_once >= 1 && phase.blocks_at_once <= program_.threads &&
                phase.blocks_at_once <= std::max<std::uint64_t>(volume(phase.block_modes), 2),
            "a phase runs more blocks at once than it has, or than there are threads");
    const Value& input = use(phase.input);
    require(!input.blocked() || input.block_modes == phase.block_modes,
            "a phase has other block modes than its input");
    require(shared_with(phase.summed_first, phase.block_modes).empty(), "a block mode is summed");
    const bool is_packed = sectors_.is_packed(phase.input);
    require(!is_packed || !is_dense, "a symmetric tensor is read as if it were dense");
    Modes running = is_packed ? sectors_.modes_of(phase.input) : all_modes(input);
    if (!program_.sector_phases.empty()) check_modes(program_, running);
    running = sum(running, phase.summed_first);
    for (const Absorb& step : phase.steps) {
      const Value& operand = use(step.operand);
      require(!operand.blocked() && !sectors_.is_packed(step.operand), "an operand is blocked");
      require(shared_with(step.summed, phase.block_modes).empty(), "a block mode is summed");
      require(shared_with(shared_with(step.summed, operand.modes), running) == step.summed,
              "a summed mode is not on both sides");
      running = sum(join(running, operand.modes), step.summed);
      check_modes(program_, running);
    }
    require(!is_dense || without(phase.block_modes, running).empty(),
            "a block mode is on no tensor");
    return running;
  }

  void check_exchange(const Phase& phase, const Modes& running) {
    const Value& result = make(phase.result);
    require(same_set(all_modes(result), running), "a phase's result has the wrong modes");
    require(!phase.block_modes.empty() || !result.blocked(),
            "a replicated phase has a blocked result");
    const Modes leaving = without(phase.block_modes, result.block_modes);
    require(std::equal(leaving.begin(), leaving.end(), result.modes.begin()),
            "leaving modes do not lead");
    require(!result.blocked() || result.piece_modes >= leaving.size(),
            "a result's pieces are wrong");
  }

  std::size_t check(const Multiply& multiply) {
    const Value& left = use(multiply.left);
    const Value& right = use(multiply.right);
    const Value& result = make(multiply.result);
    require(multiply.blocks_per_group >= 1, "a multiply has empty groups");
    require(multiply.window_elements <= volume(all_modes(left)) + volume(all_modes(right)),
            "a multiply's window is larger than its operands");
    const Modes block_modes =
        followed_by(followed_by(left.block_modes, right.block_modes), result.block_modes);
    for (const Value* value : {&left, &right, &result}) {
      require(value->blocked() && value->piece_modes == 0,
              "a multiply's value is not in whole blocks");
      require(shared_with(value->modes, block_modes).empty(),
              "a multiply's values are cut differently");
    }

    const Modes summed = without(shared_with(all_modes(left), all_modes(right)), all_modes(result));
    require(same_set(sum(join(all_modes(left), all_modes(right)), summed), all_modes(result)),
            "a multiply's result has the wrong modes");

    const Modes batch = shared_with(shared_with(left.modes, right.modes), result.modes);
    const Modes rows = without(left.modes, right.modes);
    const Modes inner = without(left.modes, result.modes);
    const Modes columns = without(right.modes, left.modes);
    require(left.modes == followed_by(followed_by(batch, rows), inner) &&
                right.modes == followed_by(followed_by(batch, inner), columns) &&
                result.modes == followed_by(followed_by(batch, rows), columns),
            "a multiply's blocks are not matrices");
    return 1;
  }

  std::size_t check(const Ones& ones) {
    require(!is_tree_ && !make(ones.result).blocked(), "ones are blocked, or out of place");
    return 0;
  }

  std::size_t check(const Gradient& gradient) {
    const Phase& phase = gradient.phase;
    const std::size_t joined = std::ranges::count(phase.steps, true, &Absorb::joins_next);
    require(
        !is_tree_ && !phase.steps.empty() && !phase.steps.back().joins_next &&
            std::ranges::search_n(phase.steps, kMostOuterProductAxes, true, {}, &Absorb::joins_next)
                .empty() &&
            gradient.operand_adjoints.size() + joined == phase.steps.size(),
        "a gradient has the wrong steps, or is out of place");
    const bool in_sectors = program_.sectors_of_gradient(phase);
    const Modes running = check_steps(phase, !in_sectors);
    const Value &input = program_.values[phase.input], &adjoint = use(phase.result);
    if (in_sectors) {
      sectors_.check(gradient);
    } else {
      require(adjoint.block_modes == phase.block_modes && same_set(all_modes(adjoint), running),
              "a gradient starts from the wrong adjoint");
      require(gradient.input_adjoint ? input.block_modes == phase.block_modes
                                     : all_modes(input).empty(),
              "a gradient's input is not cut like its phase");
    }

    const GradientShape shape = gradient_shape(program_, phase, program_.element);
    const auto make_as = [&](ValueId id, const Modes& block_modes, const Modes& modes) {
      const Value& made = make(id);
      require(made.block_modes == block_modes && made.modes == modes && made.piece_modes == 0,
              "an adjoint has the wrong layout");
    };
    if (gradient.input_adjoint) {
      make_as(*gradient.input_adjoint, phase.block_modes,
              in_sectors ? without(input.modes, phase.block_modes)
                         : shape.steps.front().backward.output);
    }
    for (std::size_t i = 0; i < shape.steps.size(); ++i) {
      make_as(gradient.operand_adjoints[i], {}, shape.steps[i].operand_adjoint);
    }
    return phase.steps.size();
  }

  std::size_t check(const Collect& collect) {
    require(!is_tree_ && collect.leaf < collected_.size() && !collected_[collect.leaf],
            "an environment is unknown or collected twice");
    collected_[collect.leaf] = true;
    const Value& adjoint = use(collect.adjoint);
    require(adjoint.piece_modes == 0 &&
                without(all_modes(adjoint), modes_on(network_.inputs[collect.leaf])).empty(),
            "an adjoint is not of its leaf, or is in pieces");
    return 0;
  }

  std::size_t check(const Observe& observe) {
    require(!program_.readings.empty() && !observe.terms.empty(), "terms are out of place");
    const Value& input = use(observe.input);
    for (const auto& [matrix_id, rows, columns, result] : observe.terms) {
      check_modes(program_, rows);
      check_modes(program_, columns);
      const Value& matrix = use(matrix_id);
      const Modes own_rows = without(rows, columns);
      const auto pair_up = [&](Mode row, Mode column) {
        return row == column || (row.size == column.size && contains(own_rows, row));
      };
      require(!matrix.blocked() && same_set(matrix.modes, followed_by(own_rows, columns)) &&
                  std::ranges::equal(rows, columns, pair_up),
              "a term's rows and columns are not its matrix's");
      require(without(columns, all_modes(input)).empty() &&
                  shared_with(own_rows, all_modes(input)).empty() &&
                  shared_with(without(columns, rows), input.block_modes).empty(),
              "a term does not act within its input's blocks");
      require(all_modes(make(result)).empty(), "a term's result is no number");
    }
    return observe.terms.size();
  }

  std::size_t check(const Take& take) {
    require(parts_.has_value(), "a part is out of place");
    const Value &input = use(take.input), &result = make(take.result);
    require(!input.blocked() && !result.blocked() && without(take.fixed, input.modes).empty() &&
                same_set(result.modes, without(input.modes, take.fixed)),
            "a part is not of its value, or is blocked");
    return 0;
  }

  std::size_t check(const Join& join) {
    require(parts_.has_value(), "a part is out of place");
    const Value& result = make(join.result);
    for (const ValueId id : join.parts) {
      const Value& part = use(id);
      require(part.block_modes == result.block_modes &&
                  followed_by(join.fixed, part.modes) == result.modes &&
                  (!part.blocked() || part.piece_modes + join.fixed.size() == result.piece_modes),
              "a part is not laid out as its whole is");
    }
    return 0;
  }

  // check_krylov() has the rest.
  std::size_t check(const KrylovStep& step) {
    require(program_.krylov.has_value(), "a step of a search is out of place");
    for (const ValueId id : inputs_of({step})) use(id);
    for (const ValueId id : results_of({step})) make(id);
    return 0;
  }

  std::size_t check(const Copy& copy) {
    const Value& input = use(copy.input);
    const Value& result = make(copy.result);
    require(input.on_disk() != result.on_disk() && input.block_modes == result.block_modes &&
                input.modes == result.modes && input.piece_modes == result.piece_modes,
            "a copy is not of one tensor, between memory and disk");
    sectors_.check(copy);
    return 0;
  }

  const Network& network_;
  const Program& program_;
  std::vector<Modes> modes_of_index_;
  std::vector<std::uint32_t> holders_;  // By mode: the tensors that have it, the output among them.
  std::vector<bool> loaded_;
  std::vector<bool> collected_;
  std::vector<State> states_;
  SectorCheck sectors_{network_, program_, [this](const Indices& axes) { return modes_on(axes); }};
  std::optional<PartsCheck> parts_;
  const bool is_tree_;
  bool repeats_ = false;  // Whether the operation in hand does so: see follow_parts().
  bool invariant_ = false;
  bool copies_ = false;  // Whether the operation in hand is a Copy.
};

}  // namespace

void check_operations(const Network& network, const Program& program) {
  Walk(network, program).run();
}

}  // namespace harrow::plan_check
