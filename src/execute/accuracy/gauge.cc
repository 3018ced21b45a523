#include "execute/accuracy/gauge.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "tensor/dither.h"

namespace harrow {

// By square roots, which have the same bits on every machine.
const std::array<long double, GaugeWalk::kGaugeLevels> GaugeWalk::kPowers = [] {
  std::array<long double, kGaugeLevels> powers{1};
  long double root = 2;
  for (int step = kGaugeLevels / 2; step > 0; step /= 2) {
    root = std::sqrt(root);
    for (int level = 0; level < kGaugeLevels; level += 2 * step)
      powers[level + step] = powers[level] * root;
  }
  return powers;
}();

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

std::uint32_t Gauge::next_end(IndexId index, std::uint32_t leaf) const {
  auto end = std::ranges::lower_bound(ends_, std::pair(index, leaf));
  if (end == ends_.end() || *end != std::pair(index, leaf)) return leaf;
  ++end;
  if (end == ends_.end() || end->first != index)
    end = std::ranges::lower_bound(ends_, std::pair(index, std::uint32_t{0}));
  return end->second;
}

GaugeWalk Gauge::walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                      std::uint64_t block) const {
  const Program& program = plan_.program;
  const Dither of_run{.seed = plan_.checks.seed_of(run)};
  GaugeWalk walk;
  const auto bond_of = [&](IndexId index) {
    const auto found = std::ranges::find(walk.bonds_, index, &GaugeWalk::Bond::index);
    const auto place = static_cast<std::size_t>(found - walk.bonds_.begin());
    if (place == walk.bonds_.size()) {
      const Dither of_bond = of_run.at(index);
      walk.bonds_.push_back(
          {index, of_bond.at(load.leaf).seed, of_bond.at(next_end(index, load.leaf)).seed});
    }
    return place;
  };
  const auto fix_digits = [&](const Modes& modes, std::uint64_t number) {
    for (const Mode mode : modes | std::views::reverse) {
      const auto [index, stride] = program.origins[mode.id];
      if (next_end(index, load.leaf) != load.leaf) {
        const std::size_t bond = bond_of(index);
        walk.move(walk.bonds_[bond], number % mode.size * stride);
      }
      number /= mode.size;
    }
  };
  const Value& value = program.values[load.result];
  fix_digits(program.sliced, slice);
  fix_digits(value.block_modes, block);
  for (const Mode mode : value.modes | std::views::reverse) {
    const auto [index, stride] = program.origins[mode.id];
    walk.axes_.push_back({.bond = bond_of(index), .stride = stride, .size = mode.size});
  }
  return walk;
}

}  // namespace harrow
