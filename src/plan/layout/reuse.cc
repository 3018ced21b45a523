#include "plan/layout/reuse.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "plan/geometry.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

// A set of sliced modes, by their places in the program as it was given.
using SlicedSet = std::uint64_t;

std::span<Operation> varying_operations(Program& program) {
  return std::span(program.operations).subspan(program.invariant_operations);
}

bool is_replicated(const Program& program, const Operation& operation) {
  const auto* phase = std::get_if<Phase>(&operation.action);
  return !program.values[result_of(operation)].blocked() && (!phase || phase->block_modes.empty());
}

// Takes the running tensor's modes through the step, and returns its work.
double apply(const Program& program, const Absorb& step, Modes& running) {
  running = followed_by(running, without(program.values[step.operand].modes, running));
  const double multiply_adds = volume(running);
  running = without(running, step.summed);
  return multiply_adds + kWorkOfElement * volume(running) + kWorkOfOperation;
}

// Which sliced modes each value, and each share of a slice's work, depends on.
class Dependence {
 public:
  Dependence(Program& program, const Network& network) : of_value_(program.values.size()) {
    for (const Operation& operation : varying_operations(program)) {
      SlicedSet& modes = of_value_[result_of(operation)];
      if (const auto* load = std::get_if<Load>(&operation.action)) {
        modes = sliced_on(program, network.inputs[load->leaf]);
        work_[modes] += kWorkOfOperation;
        continue;
      }
      const Phase& phase = std::get<Phase>(operation.action);
      Modes running = without(program.values[phase.input].modes, phase.summed_first);
      modes = of_value_[phase.input];
      for (const Absorb& step : phase.steps) {
        modes |= of_value_[step.operand];
        work_[modes] += apply(program, step, running);
      }
    }
  }

  static SlicedSet sliced_on(const Program& program, const Indices& axes) {
    SlicedSet modes = 0;
    for (std::size_t place = 0; place < program.sliced.size(); ++place) {
      const IndexId index = program.origins[program.sliced[place].id].index;
      if (std::ranges::count(axes, index) > 0) modes |= SlicedSet{1} << place;
    }
    return modes;
  }

  SlicedSet of_value(ValueId value) const { return of_value_[value]; }

  // What must be done again when these modes change.
  double work_on(SlicedSet changed) const {
    double total = 0;
    for (const auto& [modes, work] : work_) total += (modes & changed) != 0 ? work : 0;
    return total;
  }

 private:
  std::vector<SlicedSet> of_value_;
  std::map<SlicedSet, double> work_;
};

// The sliced modes that are to vary fastest, chosen one by one for the least work done again.
class FastModes {
 public:
  FastModes(const Program& program, const Network& network, const Dependence& dependence,
            std::uint64_t most_period) {
    const SlicedSet open = Dependence::sliced_on(program, network.output);
    const double whole = dependence.work_on(~SlicedSet{0});
    for (SlicedSet taken = 0;;) {
      Choice best;
      double least = whole;
      for (std::size_t place = 0; place < program.sliced.size(); ++place) {
        const Choice choice{program.sliced[place], SlicedSet{1} << place};
        if ((choice.set & (open | taken)) != 0) continue;
        const double work = dependence.work_on(taken | choice.set);
        if (work < least && period_of(0) * choice.mode.size <= most_period) {
          best = choice;
          least = work;
        }
      }
      const double saving = (1 - least / whole) / period_of(0);
      if (!(saving >= kWorthwhileReuse)) return;
      taken |= best.set;
      fastest_first_.push_back(best);
    }
  }

  bool empty() const { return fastest_first_.empty(); }

  // For how many slices in a row these modes stay the same.
  std::uint32_t period_of(SlicedSet modes) const {
    std::uint32_t period = 1;
    for (const Choice& choice : fastest_first_) {
      if ((choice.set & modes) != 0) break;
      period *= choice.mode.size;
    }
    return period;
  }

  void move_last(Modes& sliced) const {
    for (const Choice& choice : fastest_first_ | std::views::reverse) {
      std::erase(sliced, choice.mode);
      sliced.push_back(choice.mode);
    }
  }

 private:
  struct Choice {
    Mode mode;
    SlicedSet set = 0;
  };
  std::vector<Choice> fastest_first_;
};

// The modes that are summed last vary fastest, where the next passes want their lanes.
Modes layout_for(const Modes& modes, std::span<const Absorb> steps) {
  Modes layout;
  for (const Absorb& step : steps) layout = followed_by(layout, shared_with(modes, step.summed));
  return followed_by(layout, without(modes, layout));
}

// Gives operations their periods, and cuts a phase where its period falls, if that pays.
class Rewriter {
 public:
  Rewriter(Program& program, const Dependence& dependence, const FastModes& fast)
      : program_(program), periods_(program.values.size(), fast.period_of(0)) {
    for (Operation& operation : varying_operations(program)) {
      if (auto* phase = std::get_if<Phase>(&operation.action)) {
        add_phase(std::move(*phase));
      } else {
        operation.period = fast.period_of(dependence.of_value(result_of(operation)));
        periods_[result_of(operation)] = operation.period;
        operations_.push_back(std::move(operation));
      }
    }
  }

  void replace_operations() {
    std::ranges::stable_sort(operations_, std::greater(), &Operation::period);
    program_.operations.resize(program_.invariant_operations);
    std::ranges::move(operations_, std::back_inserter(program_.operations));
  }

 private:
  void add_phase(Phase phase) {
    const std::vector<Absorb> steps = std::exchange(phase.steps, {});
    const ValueId result = phase.result;
    Modes running = without(program_.values[phase.input].modes, phase.summed_first);
    std::uint32_t period = periods_[phase.input];
    double work = 0;
    for (std::size_t i = 0; i < steps.size(); ++i) {
      const std::uint32_t next = std::min(period, periods_[steps[i].operand]);
      const double saved = work * (period - next) / period;
      if (saved > kWorkOfCutElement * volume(running) + kWorkOfOperation) {
        const auto cut = static_cast<ValueId>(program_.values.size());
        program_.values.push_back({.modes = layout_for(running, std::span(steps).subspan(i))});
        phase.result = cut;
        add_whole(std::exchange(phase, {.input = cut, .result = result}), period);
        work = 0;
      }
      period = next;
      work += apply(program_, steps[i], running);
      phase.steps.push_back(steps[i]);
    }
    periods_[result] = period;
    add_whole(std::move(phase), period);
  }

  void add_whole(Phase phase, std::uint32_t period) {
    const auto steps = static_cast<std::uint32_t>(phase.steps.size());
    operations_.push_back({.action = std::move(phase), .steps = steps, .period = period});
  }

  Program& program_;
  std::vector<std::uint32_t> periods_;  // By value, of those that the program came with.
  std::vector<Operation> operations_;
};

}  // namespace

bool reuse_between_slices(Program& program, const Network& network, std::uint64_t most_period) {
  const auto replicated = std::bind_front(is_replicated, std::cref(program));
  if (most_period < 2 || !std::ranges::all_of(varying_operations(program), replicated)) {
    return false;
  }
  const Dependence dependence(program, network);
  const FastModes fast(program, network, dependence, std::min(most_period, kMostPeriod));
  if (fast.empty()) return false;
  Rewriter(program, dependence, fast).replace_operations();
  fast.move_last(program.sliced);
  return true;
}

}  // namespace harrow::layout
