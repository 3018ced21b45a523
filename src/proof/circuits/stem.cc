#include "proof/circuits/stem.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/hang_detection/tick.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "proof/circuits/tunables.h"
#include "tensor/correction/sampling.h"
#include "tensor/passes/pass_plan.h"

namespace harrow::proof {
namespace {

// Covers the roundings of a logarithm's sum, for up to 2^20 tensors and sums of up to 2^20.
constexpr double kSlackLog2 = 0x1p-10;
constexpr std::size_t kMostTensors = 1 << 20;

// The tensors that the running one has taken in so far, and the rest, which is its environment.
class Cut {
 public:
  Cut(const Network& network, const Program& program, const TimeOrder& order)
      : network_(network),
        program_(program),
        order_(order),
        taken_(network.inputs.size()),
        untaken_(network.inputs.size()) {
    for (const double gain : order.log2_gains) log2_gain_of_rest_ += gain;
  }

  bool take(std::uint32_t tensor) {
    if (taken_[tensor]) return false;
    taken_[tensor] = true;
    --untaken_;
    log2_gain_of_rest_ -= order_.log2_gains[tensor];
    log2_rms += order_.log2_rms[tensor];
    for (const IndexId index : network_.inputs[tensor]) {
      if (network_.sizes[index] > 1) touched_.try_emplace(index);
    }
    return true;
  }

  bool is_complete() const { return untaken_ == 0; }

  // For the running tensor with these modes. None if it lacks an index that the rest has.
  std::optional<double> log2_environment(const Modes& modes) {
    for (auto& [index, span] : touched_) span = 1;
    for (const Mode mode : modes) {
      const auto found = touched_.find(program_.origins[mode.id].index);
      if (found == touched_.end()) return std::nullopt;
      found->second *= mode.size;
    }
    double inward = 0, outward = 0, repeated = 0;
    for (auto entry = touched_.begin(); entry != touched_.end();) {
      const auto [index, span] = *entry;
      const TimeOrder::Wire& wire = order_.wires[index];
      const bool has_producer = is_taken(wire.producer), has_consumer = is_taken(wire.consumer);
      const bool is_closed = has_producer && has_consumer &&
                             std::ranges::all_of(wire.readers, [&](auto r) { return taken_[r]; });
      const auto size = static_cast<double>(network_.sizes[index]);
      if (!is_closed && span < size) return std::nullopt;
      if (has_producer && has_consumer) repeated += std::log2(span);
      if (has_producer != has_consumer) (has_producer ? inward : outward) += std::log2(size);
      entry = is_closed && span == 1 ? touched_.erase(entry) : std::next(entry);
    }
    return log2_gain_of_rest_ + (repeated + std::min(inward, outward)) / 2 + kSlackLog2;
  }

  double log2_rms = 0;

 private:
  bool is_taken(std::uint32_t tensor) const {
    return tensor != TimeOrder::kOutside && taken_[tensor];
  }

  const Network& network_;
  const Program& program_;
  const TimeOrder& order_;
  std::vector<bool> taken_;
  std::size_t untaken_;
  double log2_gain_of_rest_ = 0;
  std::map<IndexId, double> touched_;  // With the product of the running tensor's modes of each.
};

class Walk {
 public:
  Walk(const Network& network, const Program& program, const TimeOrder& order)
      : program_(program),
        cut_(network, program, order),
        makers_(program.values.size()),
        lifetimes_(program) {}

  std::optional<Stem> run() {
    for (const Operation& operation : program_.operations) {
      if (!std::holds_alternative<Load>(operation.action) && !phase_of(operation))
        return std::nullopt;
      makers_[result_of(operation)] = &operation;
    }
    std::vector<const Phase*> phases;
    ValueId start = program_.result;
    for (const Phase* phase; (phase = phase_of(*makers_[start])) != nullptr; start = phase->input)
      phases.push_back(phase);
    if (!take_operand(start) || phases.empty()) return std::nullopt;
    for (auto phase = phases.rbegin(); phase != phases.rend(); ++phase) {
      if (!follow(**phase)) return std::nullopt;
    }
    if (!cut_.is_complete() || stem_.steps.empty()) return std::nullopt;
    return std::move(stem_);
  }

 private:
  static const Phase* phase_of(const Operation& operation) {
    return std::get_if<Phase>(&operation.action);
  }

  bool follow(const Phase& phase) {
    const RunShape shape = run_shape(program_, phase);
    const RunPlan passes(shape, program_.threads_per_run(phase));
    const Value& input = program_.values[phase.input];
    Modes modes = followed_by(input.block_modes, input.modes);
    const std::size_t number = makers_[phase.result] - program_.operations.data();
    StemPhase own{.result = phase.result,
                  .first_step = stem_.steps.size(),
                  .is_blocked = !phase.block_modes.empty(),
                  .runs_with_next = runs_with_next(program_, number, lifetimes_)};
    const auto in_block = [&](const Modes& some) {
      return static_cast<double>(volume(without(some, phase.block_modes)));
    };
    const auto add = [&](const Modes& operand, const Modes& summed, const PassPlan& pass) {
      const double before = in_block(modes), columns = in_block(without(operand, modes));
      modes = followed_by(modes, without(operand, modes));
      const auto multiply_adds =
          static_cast<double>(volume(followed_by(modes, without(phase.block_modes, modes))));
      const auto terms = static_cast<double>(volume(summed));
      modes = without(modes, summed);
      cut_.log2_rms += std::log2(terms) / 2;
      const std::optional<double> environment = cut_.log2_environment(modes);
      if (!environment || std::abs(*environment) > kMostLog2) return false;
      const bool is_tiled = pass.kind == PassKind::kTile;
      stem_.steps.push_back({*environment, cut_.log2_rms, terms, multiply_adds,
                             std::max(before, in_block(modes)), is_tiled});
      // For sampling, each matrix is filled up to whole rows.
      const double filled = is_tiled ? std::ceil(columns / kColumnsInRow) * kColumnsInRow : columns;
      own.operand_bytes += kBytesPerExactOperand + kBytesPerWideElement * filled / columns *
                                                       static_cast<double>(volume(operand));
      return true;
    };
    std::size_t done = 0;
    for (const PassPlan& pass : passes.passes()) {
      hang_detection::tick();
      if (!pass.has_operands && phase.summed_first.empty()) continue;
      if (!pass.has_operands && !add({}, phase.summed_first, pass)) return false;
      const std::size_t count = pass.has_operands ? pass.steps.size() : 0;
      for (const Absorb& step : std::span(phase.steps).subspan(done, count)) {
        if (!take_operand(step.operand) ||
            !add(program_.values[step.operand].modes, step.summed, pass)) {
          return false;
        }
        own.making_bytes =
            std::max(own.making_bytes, kWideTensorsAtOnce * kBytesPerWideElement * most_elements_);
      }
      done += count;
      stem_.steps.back().ends_pass = true;
    }
    own.end_step = stem_.steps.size();
    stem_.phases.push_back(own);
    return true;
  }

  bool take_operand(ValueId operand) {
    most_elements_ = 0;
    for (std::vector<ValueId> left{operand}; !left.empty();) {
      const ValueId id = left.back();
      left.pop_back();
      if (program_.values[id].blocked()) return false;
      most_elements_ = std::max<double>(most_elements_, volume(program_.values[id].modes));
      const Phase* phase = phase_of(*makers_[id]);
      if (!phase) {
        if (!cut_.take(std::get<Load>(makers_[id]->action).leaf)) return false;
        continue;
      }
      left.push_back(phase->input);
      Modes modes = without(program_.values[phase->input].modes, phase->summed_first);
      cut_.log2_rms += std::log2(volume(phase->summed_first)) / 2;
      for (const Absorb& step : phase->steps) {
        left.push_back(step.operand);
        modes = followed_by(modes, without(program_.values[step.operand].modes, modes));
        stem_.multiply_adds_of_operands += static_cast<double>(volume(modes));
        modes = without(modes, step.summed);
        most_elements_ = std::max<double>(most_elements_, volume(modes));
        cut_.log2_rms += std::log2(volume(step.summed)) / 2;
      }
    }
    return true;
  }

  const Program& program_;
  Cut cut_;
  std::vector<const Operation*> makers_;  // By value.
  const Lifetimes lifetimes_;
  Stem stem_;
  double most_elements_ = 0;  // Of any tensor from which the last operand is made.
};

}  // namespace

std::optional<Stem> stem_of(const Network& network, const Program& program,
                            const TimeOrder& order) {
  double total = 0;
  for (const double gain : order.log2_gains) total += std::abs(gain);
  if (program.element != ElementType::kComplex128 || !program.sliced.empty() ||
      !program.sector_phases.empty() || !program.readings.empty() ||
      program.values[program.result].blocked() || network.inputs.size() > kMostTensors ||
      !(total <= kMostLog2)) {
    return std::nullopt;
  }
  return Walk(network, program, order).run();
}

}  // namespace harrow::proof
