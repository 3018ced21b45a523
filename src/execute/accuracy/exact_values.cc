#include "execute/accuracy/exact_values.h"

#include <map>

#include "base/hang_detection/tick.h"
#include "network/norms/small_tensor.h"
#include "plan/geometry.h"

namespace harrow {

ExactValues::ExactValues(const Plan& plan, LeafFile leaf_file)
    : plan_(plan), makers_(plan.program.values.size()), leaf_file_(std::move(leaf_file)) {
  for (const Operation& operation : plan.program.operations)
    makers_[result_of(operation)] = &operation;
}

WideTensor ExactValues::make(ValueId value) {
  hang_detection::tick();
  if (const auto* leaf = std::get_if<Load>(&makers_[value]->action)) return load(*leaf);
  const Phase& phase = std::get<Phase>(makers_[value]->action);
  WideTensor tensor = make(phase.input);
  if (!phase.summed_first.empty()) tensor = tensor.summed_over(phase.summed_first);
  for (const Absorb& step : phase.steps) {
    const WideTensor operand = make(step.operand);
    tensor = tensor.absorbing(operand,
                              {operand.modes, Layout::dense(operand.modes).strides, step.summed});
  }
  return tensor.laid_out(plan_.program.values[value].modes);
}

// No index of such a network is summed within one leaf.
WideTensor ExactValues::load(const Load& load) {
  std::vector<Complex> entries;
  {
    const std::lock_guard lock(mutex_);
    if (!leaves_) leaves_.emplace(leaf_file_);
    entries = norms::read_leaf(*leaves_, load.leaf);
  }
  const Indices& axes = plan_.network.inputs[load.leaf];
  const Modes& modes = plan_.program.values[load.result].modes;
  std::vector<Complex> elements(volume(modes));
  for (std::uint64_t element = 0; element < elements.size(); ++element) {
    std::uint64_t offset = 0;
    bool is_padding = false;
    for (const IndexId index : axes) {
      std::uint64_t at = 0, digits = element;
      for (auto mode = modes.rbegin(); mode != modes.rend(); digits /= mode++->size) {
        const ModeOrigin origin = plan_.program.origins[mode->id];
        if (origin.index == index) at += digits % mode->size * origin.stride;
      }
      is_padding |= at >= plan_.network.sizes[index];
      offset = offset * plan_.network.sizes[index] + at;
    }
    if (!is_padding) elements[element] = entries.at(offset);
  }
  return WideTensor::of(modes, elements);
}

}  // namespace harrow
