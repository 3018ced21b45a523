#include "tensor/passes/tile_pass.h"

#include <atomic>
#include <optional>

#include "tensor/noise.h"
#include "tensor/simd/three.h"

namespace harrow {
namespace {

// Keeps only the real parts of complex elements, if that is all they have. Returns the type left.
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

// Packs one step's operand, scaled as `packed.magnitude` says. Returns the squares of the matrix
// that has the most.
double pack(ElementType type, const TileStep& step, const Part& operand, PackedOperand& packed) {
  const SimdKernels& kernels = simd(type);
  const UnderflowWatch watch(type);
  const std::uint64_t matrices = iterations(step.matrices);
  const Bytes matrix_bytes = step.inner * step.column_offsets.size() * size_of(type);
  double most_squares = 0;
  Odometer from(step.matrices);
  for (std::uint64_t matrix = 0; matrix < matrices; ++matrix, from.advance()) {
    const std::span weights(packed.weights + matrix * step.inner, step.inner);
    kernels.pack({{&operand, 1}, packed.magnitude.exp2},
                 {from[0], step.column_offsets, step.inner_offsets},
                 packed.elements + matrix * matrix_bytes, weights.data());
    double squares = 0;
    for (const double weight : weights) squares += weight;
    packed.squares += squares;
    most_squares = std::max(most_squares, squares);
  }
  packed.type = drop_zero_parts(type, packed.elements, matrices * matrix_bytes / size_of(type));
  packed.multiply = simd(packed.type).multiply;
  packed.careful = simd(packed.type)
                       .needs_care(packed.elements, matrices * step.column_offsets.size(),
                                   step.inner, thread_dither());
  if (step.seed_for_three && !is_real(packed.type)) {
    packed.shared = kernels.prepare_three(packed.elements, matrices * step.column_offsets.size(),
                                          step.inner, *step.seed_for_three);
  }
  packed.underflowed = watch.underflowed();
  return most_squares;
}

// In a check the tile is at the level, and an operand is at 1, so that the tile stays there. One
// that underflows at 1 is packed again at the level, and the next step takes that factor out.
void raise_to_level(ElementType type, const TileStep& step, const Part& operand, bool is_last,
                    PackedOperand& packed) {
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
PackedOperands pack_all(const std::vector<TileStep>& steps, const PassData& data, Row* room) {
  PackedOperands operands;
  std::byte* free = room->bytes;
  double usual_log2 = 0, bound_log2 = 0;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const std::uint64_t matrices = iterations(steps[i].matrices);
    const std::uint64_t terms = matrices * steps[i].inner, columns = steps[i].column_offsets.size();
    const Magnitude level = levelled(data.operands[i].magnitude);
    const auto shift = static_cast<int>(std::max(usual_log2, bound_log2 - kMostGrowthLog2 + 1));
    PackedOperand& packed = operands.emplace_back(
        PackedOperand{.magnitude = with_exponent(level, level.exp2 + level_log2() + shift),
                      .elements = free + terms * sizeof(double),
                      .weights = reinterpret_cast<double*>(free)});
    free =
        packed.elements + round_up(room_for_matrix(data.element, terms * columns), sizeof(double));

    const double most_squares = pack(data.element, steps[i], data.operands[i], packed);
    const double squares = packed.squares;
    const bool is_last = i + 1 == steps.size();
    if (packed.underflowed && level_log2() > 0) {
      raise_to_level(data.element, steps[i], data.operands[i], is_last, packed);
    }
    if (is_last || squares == 0) continue;
    usual_log2 = std::max(0.0, usual_log2 + std::log2(squares / (matrices * columns)) / 2);
    bound_log2 = std::max(0.0, bound_log2 + std::log2(most_squares) / 2);
  }
  return operands;
}

// The first step that nearly underflowed, if a boost may still help it.
std::optional<std::size_t> faint_step(const TileTally& tally, const PackedOperands& operands,
                                      const Range& range, double faint) {
  for (std::size_t i = 0; tally.underflowed && i < operands.size(); ++i) {
    if (tally.before[i + 1].squares >= faint * faint) continue;
    if (operands[i].boost_log2 == -range.least_exp2) break;
    return i;
  }
  return std::nullopt;
}

// Without weighed tiles, a step is taken to treat the tensor as it would white noise.
Magnitude after_tile_step(const Magnitude& input, const ProductShape& shape,
                          const PackedOperand& operand, const WeighedRows* weighed,
                          bool underflowed) {
  StepGains::Norms norms{.input = std::sqrt(shape.batch * shape.inner),
                         .operand = std::sqrt(operand.squares)};
  norms.terms = norms.output = norms.operand;
  if (weighed) {
    norms.input = std::sqrt(weighed[0].squares);
    norms.terms = std::sqrt(weighed[0].weighted_squares);
    norms.output = std::sqrt(weighed[1].squares) * power_of_two(-operand.boost_log2);
  }
  Magnitude factor = operand.magnitude;
  if (operand.underflowed) note_underflow(shape.element, factor);
  Magnitude result = after_step(input, factor, StepGains::from(shape, norms, underflowed));
  // It is not measured between steps, and an rms of zero may only mean that the squares vanished.
  if (input.largest > 0 && factor.largest > 0) result.largest = 0x1p-511;
  return with_exponent(result, result.exp2 - operand.boost_log2);
}

}  // namespace

std::uint64_t TilePass::scratch_rows(const PassPlan& plan, std::uint64_t operand_elements) {
  // An element of an operand has at most one weight, and is aligned for it.
  const Bytes element =
      sizeof(double) + round_up(room_for_matrix(plan.first_shape.element, 1), sizeof(double));
  return TileWorker::scratch_rows(plan.tile_rows) * plan.threads +
         divide_up(operand_elements * element, sizeof(Row));
}

TilePass::TilePass(const PassPlan& plan, const Layout& input, const Layout& output)
    : tables_(plan, input, output),
      tile_rows_(plan.tile_rows),
      output_elements_(plan.output_elements),
      threads_(plan.threads) {}

// A pass whose output underflowed and is faint is done again, with the tiles enlarged after the
// step that made them so.
Magnitude TilePass::execute(const PassData& data, Workers& workers) const {
  Row* const room = data.scratch + threads_ * TileWorker::scratch_rows(tile_rows_);
  PackedOperands operands = pack_all(tables_.steps, data, room);
  const Range range = range_of(data.element);
  Weigh weigh = is_single(data.element) ? Weigh::kNoTiles : Weigh::kHeavyTiles;
  TileTally tally = process_tiles(data, operands, weigh, workers);
  const double faint = range.faint * power_of_two(level_log2());
  if (tally.underflowed &&
      tally.output.largest < faint * power_of_two(operands.back().level_log2)) {
    // A boost must rest on all the tiles, or one that was not weighed could overflow.
    weigh = Weigh::kAllTiles;
    tally = process_tiles(data, operands, weigh, workers);
    while (const std::optional<std::size_t> step = faint_step(tally, operands, range, faint)) {
      std::int64_t& boost_log2 = operands[*step].boost_log2;
      const double squares = tally.before[*step + 1].squares;
      boost_log2 += level_log2() - std::max(exponent_of(squares), range.least_exp2) / 2;
      boost_log2 = std::min(boost_log2, -range.least_exp2);
      tally = process_tiles(data, operands, weigh, workers);
    }
  }
  return magnitude_after(data, operands, tally, weigh);
}

TileTally TilePass::process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                                  Workers& workers) const {
  const std::uint64_t spectators = iterations(tables_.spectators), lanes = lanes_of(data.element);
  // Threads take neighbouring tiles several at a time, lest they write the same cache lines.
  const std::uint64_t stretch =
      threads_ == 1 ? spectators : lanes * divide_up(spectators, 16 * lanes * threads_);
  std::atomic<std::uint64_t> next = 0;
  return tally_tasks<TileTally>(workers, threads_, [&](std::uint64_t task) {
    Row* const scratch = data.scratch + task * TileWorker::scratch_rows(tile_rows_);
    TileWorker worker(tables_, data, operands, tile_rows_, scratch, weigh);
    const UnderflowWatch watch(data.element);
    for (std::uint64_t first; (first = next.fetch_add(stretch)) < spectators;) {
      worker.process(first, std::min(first + stretch, spectators));
    }
    worker.tally.underflowed |= watch.underflowed();
    return worker.tally;
  });
}

Magnitude TilePass::magnitude_after(const PassData& data, const PackedOperands& operands,
                                    const TileTally& tally, Weigh weigh) const {
  Magnitude magnitude = data.magnitude;
  // Levelling the input's parts may be what underflowed.
  if (tally.underflowed) note_underflow(data.element, magnitude);
  for (std::size_t i = 0; i < operands.size(); ++i) {
    const TileStep& step = tables_.steps[i];
    const ProductShape shape{.batch = iterations(step.matrices),
                             .inner = step.inner,
                             .columns = step.column_rows.size(),
                             .element = data.element};
    const WeighedRows* weighed = weigh == Weigh::kNoTiles ? nullptr : &tally.before[i];
    magnitude = after_tile_step(magnitude, shape, operands[i], weighed, tally.underflowed);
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

Bytes TilePass::table_bytes() const {
  return sizeof(*this) + tables_.table_bytes();
}

}  // namespace harrow
