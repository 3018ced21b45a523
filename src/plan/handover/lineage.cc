#include "plan/handover/lineage.h"

#include <unordered_map>

#include "base/checksum.h"
#include "plan/geometry.h"

namespace harrow::handover {
namespace {

class Tracer {
 public:
  explicit Tracer(const Plan& plan) : leaves_(plan.network.inputs.size()) {
    lineage_.values.resize(plan.program.values.size());
  }

  // False for an operation of another kind.
  bool trace(const Operation& operation, std::uint32_t number) {
    Lineage::Of made;
    if (const auto* load = std::get_if<Load>(&operation.action)) {
      made = {load->leaf, checksum(std::as_bytes(std::span(&load->leaf, 1)))};
    } else if (const auto* multiply = std::get_if<Multiply>(&operation.action)) {
      made = joined(of(multiply->left), of(multiply->right));
    } else if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      made = of(phase->input);
      for (const Absorb& step : phase->steps) made = joined(made, of(step.operand));
    } else if (const auto* take = std::get_if<Take>(&operation.action)) {
      made = of(take->input);
      made.fixed = followed_by(made.fixed, take->fixed);
    } else if (const auto* join = std::get_if<Join>(&operation.action)) {
      made = of(join->parts.front());
      made.fixed = without(made.fixed, join->fixed);
    } else {
      return false;
    }
    for (const ValueId input : inputs_of(operation)) lineage_.values[input].last_used_by = number;
    made.made_by = number;
    made.last_used_by = UINT32_MAX;
    lineage_.seconds.resize(leaves_ + lineage_.path.size());
    lineage_.seconds[made.node] += operation.seconds;
    lineage_.values[result_of(operation)] = std::move(made);
    return true;
  }

  std::optional<Lineage> finish() {
    if (lineage_.path.size() + 1 != leaves_) return std::nullopt;
    std::vector<double>& seconds = lineage_.seconds;
    for (std::size_t node = leaves_; const auto& [first, second] : lineage_.path)
      seconds[node++] += seconds[first] + seconds[second];
    return std::move(lineage_);
  }

 private:
  const Lineage::Of& of(ValueId value) const { return lineage_.values[value]; }

  // Every part repeats the steps of the first.
  Lineage::Of joined(const Lineage::Of& first, const Lineage::Of& second) {
    const std::uint64_t leaves = first.leaves + second.leaves;
    const auto [found, is_new] = nodes_.try_emplace(leaves, leaves_ + lineage_.path.size());
    if (is_new) lineage_.path.emplace_back(first.node, second.node);
    return {found->second, leaves, followed_by(first.fixed, without(second.fixed, first.fixed))};
  }

  const std::size_t leaves_;
  Lineage lineage_;
  std::unordered_map<std::uint64_t, layout::TreeId> nodes_;  // By their leaves.
};

}  // namespace

std::vector<ValueId> Lineage::live(std::uint32_t operation) const {
  std::vector<ValueId> found;
  for (ValueId id = 0; id < values.size(); ++id) {
    if (values[id].made_by < operation && operation <= values[id].last_used_by) found.push_back(id);
  }
  return found;
}

std::optional<Lineage> lineage_of(const Plan& plan) {
  Tracer tracer(plan);
  for (std::uint32_t number = 0; const Operation& operation : plan.program.operations) {
    if (!tracer.trace(operation, number++)) return std::nullopt;
  }
  return tracer.finish();
}

}  // namespace harrow::handover
