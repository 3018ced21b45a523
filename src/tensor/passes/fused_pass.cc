#include "tensor/passes/fused_pass.h"

#include <optional>

#include "tensor/noise.h"
#include "tensor/simd/three.h"

namespace harrow {
namespace {

// The first step that nearly underflowed, if a boost may still help it.
std::optional<std::size_t> faint_step(const TileTally& tally, const PackedOperands& operands,
                                      double faint) {
  for (std::size_t i = 0; tally.underflowed && i < operands.size(); ++i) {
    if (tally.before[i + 1].squares >= faint * faint) continue;
    if (operands[i].boost_log2 == -kRange.least_exp2) break;
    return i;
  }
  return std::nullopt;
}

// A lifted sum multiplies its first factors by a share, which must cost them no digit. The limit
// leaves room for a factor that shows only in a sum or a difference of parts (simd/three.h).
bool would_underflow_if_lifted(const PackedOperand& operand, std::uint64_t elements) {
  constexpr double kLeast = 0x1p-1020 * 0x1p53 * kLeastLift;
  if (operand.care.at_most() != Summation::kLifted) return false;
  const std::span numbers(reinterpret_cast<const double*>(operand.elements),
                          is_real(operand.type) ? elements : 2 * elements);
  return std::ranges::any_of(
      numbers, [](double number) { return std::abs(number) < kLeast && number != 0; });
}

// `weighed` has the rows before the step, and those after it.
Magnitude after_tile_step(const Magnitude& input, const ProductShape& shape,
                          const PackedOperand& operand, const WeighedRows* weighed,
                          bool underflowed) {
  StepGains::Norms norms{.input = std::sqrt(weighed[0].squares),
                         .operand = std::sqrt(operand.squares)};
  norms.terms = std::sqrt(weighed[0].weighted_squares);
  norms.output = std::sqrt(weighed[1].squares) * power_of_two(-operand.boost_log2);
  Magnitude factor = operand.magnitude;
  if (operand.underflowed) note_underflow(factor);
  Magnitude result = after_step(input, factor, StepGains::from(shape, norms, underflowed));
  // It is not measured between steps, and an rms of zero may only mean that the squares vanished.
  if (input.largest > 0 && factor.largest > 0) result.largest = 0x1p-511;
  return with_exponent(result, result.exp2 - operand.boost_log2);
}

}  // namespace

ElementType drop_zero_parts(ElementType type, std::byte* elements, std::uint64_t count) {
  if (is_real(type)) return type;
  return visit_element(type, [&]<class T>(T) {
    auto* const numbers = reinterpret_cast<RealOf<T>*>(elements);
    for (std::uint64_t i = 0; i < count; ++i) {
      if (numbers[2 * i + 1] != 0) return type;
    }
    for (std::uint64_t i = 0; i < count; ++i) numbers[i] = numbers[2 * i];
    return kTypeOf<RealOf<T>>;
  });
}

// In a check the tile is at the level, and an operand is at 1, so that the tile stays there. One
// that underflows at 1 is packed again at the level, and the next step takes that factor out.
void FusedPass::raise_to_level(ElementType type, std::size_t step, const Part& operand,
                               bool is_last, PackedOperand& packed) const {
  packed.level_log2 = level_log2();
  packed.boost_log2 = is_last ? 0 : -packed.level_log2;
  packed.magnitude = with_exponent(packed.magnitude, packed.magnitude.exp2 - packed.level_log2);
  packed.squares = 0;
  packed.shared = nullptr;
  pack(type, step, operand, packed);
  packed.underflowed = true;  // The noise also stands for what taking the factor out may lose.
}

// Each operand is brought to 1, and then made smaller by as much as the steps before it have
// enlarged the tile. Two figures say how much that is: what they would do to random numbers, which
// keeps a usual tile near 1, and a bound from their Frobenius norms, which keeps any tile from
// overflowing.
PackedOperands FusedPass::pack_all(const PassData& data) const {
  PackedOperands operands;
  std::byte* free = data.scratch[rows_of_threads()].bytes;
  double usual_log2 = 0, bound_log2 = 0;
  for (std::size_t i = 0; i < data.operands.size(); ++i) {
    const ProductShape shape = shape_of(i);
    const std::uint64_t terms = shape.batch * shape.inner;
    const Magnitude level = levelled(data.operands[i].magnitude);
    const auto shift = static_cast<int>(std::max(usual_log2, bound_log2 - kMostGrowthLog2 + 1));
    PackedOperand& packed = operands.emplace_back(
        PackedOperand{.magnitude = with_exponent(level, level.exp2 + level_log2() + shift),
                      .elements = free + terms * sizeof(double),
                      .weights = reinterpret_cast<double*>(free),
                      .is_corrected = data.watch && data.watch->correction});
    free = packed.elements +
           round_up(room_for_matrix(data.element, packed_elements(i)), sizeof(double));

    const double most_squares = pack(data.element, i, data.operands[i], packed);
    const double squares = packed.squares;
    const bool is_last = i + 1 == data.operands.size();
    if (level_log2() > 0 &&
        (packed.underflowed || would_underflow_if_lifted(packed, packed_elements(i)))) {
      raise_to_level(data.element, i, data.operands[i], is_last, packed);
    }
    if (is_last || squares == 0) continue;
    usual_log2 = std::max(0.0, usual_log2 + std::log2(squares / (shape.batch * shape.columns)) / 2);
    bound_log2 = std::max(0.0, bound_log2 + std::log2(most_squares) / 2);
  }
  return operands;
}

// A pass whose output underflowed and is faint is done again, with the tiles enlarged after the
// step that made them so.
Magnitude FusedPass::execute(const PassData& data, Workers& workers) const {
  PackedOperands operands = pack_all(data);
  Weigh weigh = Weigh::kHeavyTiles;
  TileTally tally = process_tiles(data, operands, weigh, workers);
  const double faint = kRange.faint * power_of_two(level_log2());
  if (tally.underflowed &&
      tally.output.largest < faint * power_of_two(operands.back().level_log2)) {
    // A boost must rest on all the tiles, or one that was not weighed could overflow.
    weigh = Weigh::kAllTiles;
    tally = process_tiles(data, operands, weigh, workers);
    while (const std::optional<std::size_t> step = faint_step(tally, operands, faint)) {
      std::int64_t& boost_log2 = operands[*step].boost_log2;
      const double squares = tally.before[*step + 1].squares;
      boost_log2 += level_log2() - std::max(exponent_of(squares), kRange.least_exp2) / 2;
      boost_log2 = std::min(boost_log2, -kRange.least_exp2);
      tally = process_tiles(data, operands, weigh, workers);
    }
  }
  return magnitude_after(data, operands, tally);
}

Magnitude FusedPass::magnitude_after(const PassData& data, const PackedOperands& operands,
                                     const TileTally& tally) const {
  Magnitude magnitude = data.magnitude;
  // Levelling the input's parts may be what underflowed.
  if (tally.underflowed) note_underflow(magnitude);
  for (std::size_t i = 0; i < operands.size(); ++i) {
    ProductShape shape = shape_of(i);
    shape.element = data.element;
    magnitude = after_tile_step(magnitude, shape, operands[i], &tally.before[i], tally.underflowed);
  }
  // The weighed tiles gave the ratio of noise to signal, and all the tiles give the signal.
  const double sampled_rms = magnitude.rms;
  set_extent(magnitude, tally.output, output_elements_);
  if (sampled_rms > 0) {
    magnitude.noise *= magnitude.rms / sampled_rms;
    magnitude.fresh_noise *= magnitude.rms / sampled_rms;
  }
  return magnitude;
}

}  // namespace harrow
