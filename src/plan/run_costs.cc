#include "plan/run_costs.h"

#include "base/confinement.h"
#include "plan/geometry.h"
#include "plan/tunables.h"

namespace harrow {

RunCost RunCosts::of(const Program& program, const Phase& phase, unsigned threads) {
  heed_confinement();
  const SectorPhase* sectors = program.sectors_of(phase.result);
  if (!sectors) return of(run_shape(program, phase), threads);
  RunCost cost = sectors->cost;
  cost.workspace_elements += (threads - 1) * sectors->thread_elements;
  return cost;
}

RunCost RunCosts::of(const RunShape& shape, unsigned threads) {
  if (known_.size() == kMostKnownRuns) known_.clear();
  const auto [place, is_new] = known_.try_emplace(key_of(shape, threads));
  if (is_new) place->second = run_cost(shape, threads);
  return place->second;
}

Checksum RunCosts::key_of(const RunShape& shape, unsigned threads) {
  const std::uint64_t first_number = next_number_;
  const auto add = [&](const Modes& modes) {
    words_.push_back(modes.size());
    for (Mode mode : modes) {
      if (mode.id >= numbers_.size()) numbers_.resize(mode.id + 1);
      if (numbers_[mode.id] < first_number) numbers_[mode.id] = next_number_++;
      words_.push_back((numbers_[mode.id] - first_number) << 32 | mode.size);
    }
  };
  words_ = {threads, static_cast<std::uint64_t>(shape.element), shape.input_part_modes,
            shape.output_part_modes, shape.cut_for_one_thread};
  add(shape.input);
  add(shape.summed_first);
  for (const RunStep& step : shape.steps) {
    add(step.operand);
    add(step.summed);
    words_.insert(words_.end(), step.strides.begin(), step.strides.end());
  }
  add(shape.output);
  return checksum(std::as_bytes(std::span(words_)));
}

}  // namespace harrow
