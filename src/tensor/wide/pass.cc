#include "tensor/wide/pass.h"

#include "tensor/noise.h"

namespace harrow::wide {
namespace {

constexpr std::int64_t kMostBoostLog2 = 1022;

// The modes with the least strides in the layout, as few as have so many elements. The least is
// last.
Modes innermost(Modes modes, const Layout& layout, std::uint64_t elements) {
  std::ranges::sort(modes, std::greater(),
                    [&](Mode mode) { return std::pair(layout.stride(mode), mode); });
  while (!modes.empty() && volume(modes) / modes.front().size >= elements)
    modes.erase(modes.begin());
  return modes;
}

}  // namespace

WidePass::Factor WidePass::factor_of(std::span<const Part> parts, const Magnitude& whole,
                                     bool is_matrix) {
  const Magnitude magnitude = is_matrix ? at_level_of_one(whole) : levelled(whole);
  return {read_with(parts, magnitude.exp2 - (is_matrix ? kMatrixLevelLog2 : 0)), magnitude};
}

Magnitude WidePass::execute(const PassData& data, Workers& workers) const {
  Attempt attempt{.input = factor_of(data.input.parts, data.magnitude, input_is_matrix_),
                  .output = as_stored(data.output),
                  .boosts_log2 = std::vector<std::int64_t>(shapes_.size()),
                  .scratch = reinterpret_cast<Row*>(data.scratch),
                  .dither = thread_dither()};
  for (const Part& operand : data.operands) {
    attempt.operands.push_back(factor_of({&operand, 1}, operand.magnitude, !input_is_matrix_));
  }

  std::vector<Seen> seen = compute(attempt, workers);
  for (std::size_t step = 0; step < seen.size(); ++step) {
    const Seen own = seen[step];
    const std::int64_t lacking = level_log2() - exponent_of(own.output.largest);
    if (-lacking >= kFaintLog2 || (own.output.largest == 0 && !own.underflowed)) continue;
    attempt.boosts_log2[step] = std::min(lacking, kMostBoostLog2);
    seen = compute(attempt, workers);
  }

  Magnitude magnitude = attempt.input.magnitude;
  for (std::size_t step = 0; step < seen.size(); ++step) {
    const ProductShape& shape = shapes_[step];
    const Seen& own = seen[step];
    const std::int64_t boost_log2 = attempt.boosts_log2[step];
    const StepGains::Norms norms{.input = std::sqrt(own.input),
                                 .terms = std::sqrt(own.terms),
                                 .output = own.output.norm() * power_of_two(-boost_log2),
                                 .operand = std::sqrt(own.operand)};
    magnitude = after_step(magnitude, attempt.operands[step].magnitude,
                           StepGains::from(shape, norms, own.underflowed));
    magnitude = with_exponent(magnitude, magnitude.exp2 - boost_log2);
    set_extent(magnitude, own.output, shape.batch * shape.rows * shape.columns);
  }
  return magnitude;
}

Modes in_lane_order(const Modes& spectators, const Layout& input, const Layout& output) {
  const Modes lanes = innermost(spectators, input, kLanes);
  const Modes next = without(innermost(spectators, output, kLanes), lanes);
  const Modes others = innermost(without(without(spectators, lanes), next), input, UINT64_MAX);
  return followed_by(followed_by(others, next), lanes);
}

}  // namespace harrow::wide
