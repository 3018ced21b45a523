#include "execute/accuracy/gauge.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/error.h"
#include "execute/tunables.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

// Null for a leaf of the trunk.
const Reading* reading_of(const Program& program, std::uint32_t leaf) {
  const auto found = std::ranges::upper_bound(program.readings, leaf, {}, &Reading::end);
  return found != program.readings.end() && found->begin <= leaf ? &*found : nullptr;
}

std::vector<bool> indices_without_gauge(const Plan& plan) {
  std::vector<bool> is_plain(plan.network.sizes.size());
  const auto include = [&](const Indices& axes) {
    for (const IndexId index : axes) is_plain[index] = true;
  };
  include(plan.network.output);
  for (const std::uint32_t leaf : plan.checks.leaves_without_gauge)
    include(plan.network.inputs.at(leaf));
  if (const std::optional<Krylov>& krylov = plan.program.krylov) {
    include(krylov->before);
    include(krylov->after);
  }
  if (!plan.checks.gauges_every_kind) std::ranges::for_each(plan.program.environments, include);
  return is_plain;
}

}  // namespace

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
  const bool is_plain_kind = !program.is_mirrored() && program.readings.empty() && !program.krylov;
  return is_perturbed(plan.checks.runs[run]) && plan.checks.loud_run != LoudRun::kNever &&
         !is_wide(program.element) && (plan.checks.gauges_every_kind || is_plain_kind);
}

void undo_gauge(const Plan& plan, std::uint32_t run, const Path& result_file,
                ResultSummary& result) {
  if (result.environments.empty() || result.are_readings || !has_gauge(plan, run)) return;
  const Gauge gauge(plan);
  File file = File::reopen(result_file);
  std::vector<Complex> elements;
  for (ResultSummary& output : result.environments) {
    GaugeWalk walk = gauge.walk(output.leaf, plan.program.environments[output.leaf], run);
    visit_elements(output, file, [](auto) {});
    output.largest = 0;
    output.fingerprint = 0;
    for (std::uint64_t done = 0; done < output.elements(); done += elements.size()) {
      elements.resize(std::min(kSumChunkElements, output.elements() - done));
      read_elements(file, output.element, output.first_element + done, elements);
      for (Complex& one : elements) one = Complex(std::complex<long double>(one) * walk.next());
      write_elements(file, output.first_element + done, elements, output);
    }
  }
}

void CutFactors::copy(std::uint64_t first, std::uint64_t count, const double* from,
                      std::span<double> to) {
  go_to(first);
  const long double head = walk_.next();
  if (!has_ratios_) {
    const std::size_t parts = to.size() / count;
    ratios_.assign(to.size(), 1);
    for (std::size_t i = parts; i < to.size(); i += parts)
      std::fill_n(&ratios_[i], parts, static_cast<double>(walk_.next() / head));
    has_ratios_ = are_chunks_alike(count);
  }
  const auto factor = static_cast<double>(head);
  const double* const ratios = ratios_.data();
  for (std::size_t i = 0; i < to.size(); ++i) to[i] = from[i] * (factor * ratios[i]);
}

void CutFactors::go_to(std::uint64_t element) {
  for (GaugeWalk::Axis& axis : walk_.axes_) {
    const std::uint64_t digit = element % axis.size;
    walk_.move(walk_.bonds_[axis.bond], (digit - std::exchange(axis.digit, digit)) * axis.stride);
    element /= axis.size;
  }
}

// They are unless a bond changes both within a chunk and from one to the next.
bool CutFactors::are_chunks_alike(std::uint64_t count) const {
  auto outer = walk_.axes_.begin();
  for (; count > 1; ++outer) count /= outer->size;
  return std::none_of(outer, walk_.axes_.end(), [&](const GaugeWalk::Axis& axis) {
    return std::ranges::count(walk_.axes_.begin(), outer, axis.bond, &GaugeWalk::Axis::bond) > 0;
  });
}

Gauge::Gauge(const Plan& plan) : plan_(plan) {
  const std::vector<bool> is_plain = indices_without_gauge(plan);
  for (std::uint32_t leaf = 0; leaf < plan.network.inputs.size(); ++leaf) {
    const Reading* reading = reading_of(plan.program, leaf);
    if (reading && reading->is_quadratic) continue;
    const Indices& axes = plan.network.inputs[leaf];
    for (auto axis = axes.begin(); axis != axes.end(); ++axis) {
      if (is_plain[*axis] || std::find(axes.begin(), axis, *axis) != axis) continue;
      (reading ? ends_in_readings_ : ends_).emplace_back(*axis, name_of(*axis, leaf));
    }
  }
  std::ranges::sort(ends_);
  std::ranges::sort(ends_in_readings_);
  for (const Operation& operation : plan.program.operations) {
    const auto* load = std::get_if<Load>(&operation.action);
    const Reading* reading = load ? reading_of(plan.program, load->leaf) : nullptr;
    if (reading && reading->is_quadratic) matrices_.emplace_back(load->result, load->leaf);
  }
  std::ranges::sort(matrices_);
}

// A plan does not say which leaves are conjugates, but a bra has the images of its ket's indices.
// Leaves that share a name by chance only share their factors.
std::uint32_t Gauge::name_of(IndexId index, std::uint32_t leaf) const {
  if (!plan_.program.is_mirrored()) return leaf;
  const std::vector<std::uint32_t>& images = plan_.program.charges.images;
  std::uint32_t own = 0, mirrored = 0;
  for (const IndexId axis : plan_.network.inputs[leaf]) {
    own += static_cast<std::uint32_t>(Dither{}.at(axis).seed);
    mirrored += static_cast<std::uint32_t>(Dither{}.at(images[axis]).seed);
  }
  if (images[index] == index) return std::min(own, mirrored);
  return index < images[index] ? own : mirrored;
}

// Each name takes the draws of the next one that equally many ends have, so the levels cancel.
Gauge::Draws Gauge::in_circle(End end) const {
  const auto bond = std::ranges::equal_range(ends_, end.first, {}, &End::first);
  const auto own = std::ranges::equal_range(bond, end);
  if (own.empty()) return {};
  for (auto next = own;;) {
    next = std::ranges::equal_range(bond, next.end() == bond.end() ? bond.front() : *next.end());
    if (next.size() == own.size()) return {end.second, next.front().second};
  }
}

// Whose draws the trunk's ends before this one add up to.
std::optional<std::uint32_t> Gauge::left_by_trunk(End before) const {
  const IndexId index = before.first;
  const auto next = std::ranges::lower_bound(ends_, before);
  if (next == ends_.begin() || std::prev(next)->first != index) return std::nullopt;
  if (next == ends_.end() || next->first != index) {  // The trunk closes it, or else hands it on.
    const End in_last{index, plan_.program.readings.back().begin};
    const auto closing = std::ranges::lower_bound(ends_in_readings_, in_last);
    if (closing == ends_in_readings_.end() || closing->first != index) return std::nullopt;
  }
  return std::prev(next)->second;
}

// Each end takes back what the ends before it have left, and the last of a reading leaves nothing.
Gauge::Draws Gauge::in_sweep(End end) const {
  const auto [index, leaf] = end;
  const Reading* reading = reading_of(plan_.program, leaf);
  if (reading && reading->is_quadratic) return {.other = left_by_trunk(end)};
  if (!std::ranges::binary_search(reading ? ends_in_readings_ : ends_, end)) return {};
  if (!reading) return {left_by_trunk({index, leaf + 1}), left_by_trunk(end)};
  const auto place = std::ranges::lower_bound(ends_in_readings_, end);
  const auto first = std::ranges::lower_bound(ends_in_readings_, End{index, reading->begin});
  const auto last = std::ranges::lower_bound(ends_in_readings_, End{index, reading->end});
  return {place + 1 == last ? std::nullopt : std::optional(leaf),
          place == first ? left_by_trunk(end) : std::prev(place)->second};
}

std::size_t Gauge::add_bond(GaugeWalk& walk, IndexId index, std::uint32_t leaf,
                            std::uint32_t run) const {
  const auto found = std::ranges::find(walk.bonds_, index, &GaugeWalk::Bond::index);
  if (found != walk.bonds_.end()) return found - walk.bonds_.begin();
  const Program& program = plan_.program;
  const End end{index, name_of(index, leaf)};
  Draws draws;
  if (!program.readings.empty()) {
    draws = in_sweep(end);
  } else if (std::ranges::count(plan_.network.inputs[leaf], index) > 0) {
    draws = in_circle(end);
  }
  const IndexId image = program.is_mirrored() ? program.charges.images[index] : index;
  const Dither of_bond = Dither{.seed = plan_.checks.seed_of(run)}.at(std::min(index, image));
  const auto multiplier = [&](std::optional<std::uint32_t> name) {
    return name ? of_bond.at(*name).seed : 0;
  };
  walk.bonds_.push_back({index, multiplier(draws.own), multiplier(draws.other)});
  return walk.bonds_.size() - 1;
}

GaugeWalk Gauge::walk(ValueId id, std::uint32_t leaf, std::uint32_t run, std::uint64_t slice,
                      std::uint64_t block) const {
  const Program& program = plan_.program;
  GaugeWalk walk;
  const auto fix_digits = [&](const Modes& modes, std::uint64_t number) {
    for (const Mode mode : modes | std::views::reverse) {
      const auto [index, stride] = program.origins[mode.id];
      const std::size_t bond = add_bond(walk, index, leaf, run);
      walk.move(walk.bonds_[bond], number % mode.size * stride);
      number /= mode.size;
    }
  };
  const Value& value = program.values[id];
  fix_digits(program.sliced, slice);
  fix_digits(value.block_modes, block);
  for (const Mode mode : value.modes | std::views::reverse) {
    const auto [index, stride] = program.origins[mode.id];
    const std::size_t bond = add_bond(walk, index, leaf, run);
    walk.axes_.push_back({.bond = bond, .stride = stride, .size = mode.size});
  }
  return walk;
}

GaugeWalk Gauge::walk(const Load& load, std::uint32_t run, std::uint64_t slice,
                      std::uint64_t block) const {
  const Reading* reading = reading_of(plan_.program, load.leaf);
  if (reading && reading->is_quadratic) return {};
  return walk(load.result, load.leaf, run, slice, block);
}

GaugeWalk Gauge::walk(const Observe& observe, std::uint32_t run, std::uint64_t block) const {
  const ValueId matrix = observe.terms.front().matrix;
  const auto found = std::ranges::lower_bound(matrices_, std::pair(matrix, 0U));
  HARROW_CHECK(found != matrices_.end() && found->first == matrix);
  return walk(observe.input, found->second, run, 0, block);
}

// Off the diagonal of a repeated index, an environment is zero.
GaugeWalk Gauge::walk(std::uint32_t leaf, const Indices& axes, std::uint32_t run) const {
  GaugeWalk walk;
  for (const IndexId index : axes | std::views::reverse) {
    const std::size_t known = walk.bonds_.size(), bond = add_bond(walk, index, leaf, run);
    walk.axes_.push_back(
        {.bond = bond, .stride = bond == known ? 1U : 0U, .size = plan_.network.sizes[index]});
  }
  return walk;
}

}  // namespace harrow
