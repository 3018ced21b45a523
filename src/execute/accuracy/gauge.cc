#include "execute/accuracy/gauge.h"

#include <algorithm>
#include <ranges>

#include "execute/accuracy/tunables.h"
#include "tensor/dither.h"

namespace harrow {

bool has_gauge(const Plan& plan, std::uint32_t run) {
  const Program& program = plan.program;
  return is_perturbed(plan.checks.runs[run]) && plan.checks.loud_run != LoudRun::kNever &&
         !is_wide(program.element) && !program.is_mirrored() && program.readings.empty() &&
         !program.krylov;
}

Gauge::Gauge(const Plan& plan) : plan_(plan) {
  const Network& network = plan.network;
  std::vector<bool> is_open(network.sizes.size());
  for (const IndexId index : network.output) is_open[index] = true;
  for (const Indices& axes : plan.program.environments) {
    for (const IndexId index : axes) is_open[index] = true;
  }
  for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
    for (const IndexId index : network.inputs[leaf]) {
      if (!is_open[index]) ends_.emplace_back(index, leaf);
    }
  }
  std::ranges::sort(ends_);
  ends_.erase(std::ranges::unique(ends_).begin(), ends_.end());
}

// Each end adds its own draw, and takes away that of the next end.
std::int64_t Gauge::slope(std::uint32_t leaf, Mode mode, std::uint64_t seed) const {
  const ModeOrigin& origin = plan_.program.origins[mode.id];
  const auto own = std::ranges::lower_bound(ends_, std::pair(origin.index, leaf));
  if (own == ends_.end() || *own != std::pair(origin.index, leaf)) return 0;
  auto next = own + 1;
  if (next == ends_.end() || next->first != origin.index)
    next = std::ranges::lower_bound(ends_, std::pair(origin.index, std::uint32_t{0}));

  constexpr auto kMostUnits = static_cast<std::uint64_t>(kMostGauge / GaugeWalk::kUnit);
  const std::uint64_t choices = divide_up(kMostUnits, plan_.network.sizes[origin.index]);
  const Dither of_bond = Dither{.seed = seed}.at(origin.index);
  const auto draw = [&](std::uint32_t end) {
    return static_cast<std::int64_t>(of_bond.at(end).seed % choices);
  };
  return (draw(leaf) - draw(next->second)) * static_cast<std::int64_t>(origin.stride);
}

GaugeWalk Gauge::walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                      std::uint64_t block) const {
  const std::uint64_t seed = plan_.checks.seed_of(run);
  const auto exponent_of = [&](const Modes& modes, std::uint64_t number) {
    std::int64_t exponent = 0;
    for (const Mode mode : modes | std::views::reverse) {
      exponent += slope(load.leaf, mode, seed) * static_cast<std::int64_t>(number % mode.size);
      number /= mode.size;
    }
    return exponent;
  };
  const Value& value = plan_.program.values[load.result];
  GaugeWalk walk;
  walk.exponent_ = exponent_of(plan_.program.sliced, slice) + exponent_of(value.block_modes, block);
  for (const Mode mode : value.modes | std::views::reverse)
    walk.axes_.push_back({.slope = slope(load.leaf, mode, seed), .size = mode.size});
  return walk;
}

}  // namespace harrow
