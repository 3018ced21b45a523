#include "execute/krylov/steps.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/codec.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/verdict.h"
#include "execute/environments.h"
#include "execute/krylov/basis.h"
#include "execute/krylov/eigenvectors.h"
#include "execute/operations/collect.h"
#include "execute/readings.h"
#include "execute/transfers.h"
#include "plan/krylov/product.h"
#include "plan/liveness.h"
#include "tensor/amplification.h"
#include "tensor/dither.h"
#include "tensor/noise.h"
#include "tensor/scaling.h"

namespace harrow::krylov {
namespace {

struct State {
  Search search;
  // The search sees the row over 2^exp2, which the first product that is not zero decides.
  std::optional<std::int64_t> exp2;
  double noise = 0;  // The most that the running estimate has given for the norm of a product's.
  bool is_amplified = false;
};

// Other members get an empty one.
State read_state(Context& context, const KrylovStep& step) {
  if (context.rank != 0) return {};
  const char* bytes = context.values.replicated(step.state).as<char>();
  std::uint64_t size = 0;
  std::memcpy(&size, bytes, sizeof size);
  return decode<State>({bytes + sizeof size, size});
}

void write_state(Context& context, const KrylovStep& step, const State& state) {
  const std::string record = encode(state);
  const std::uint64_t size = record.size();
  HARROW_CHECK(sizeof size + size <= state_bytes(context.program.krylov.value()));
  char* bytes = context.values.replicated(step.state).as<char>();
  std::memcpy(bytes, &size, sizeof size);
  record.copy(bytes + sizeof size, size);
}

template <typename T>
T of_rank_0(Context& context, const T& own) {
  if (context.gang_size == 1) return own;
  std::string record = encode(own);
  std::uint64_t size = record.size();
  broadcast(context, {bytes_at(size)});
  record.resize(size);
  broadcast(context, {std::as_writable_bytes(std::span(record))});
  return decode<T>(record);
}

void give(Context& context, const KrylovStep& step) {
  // A gang that does a run again keeps its invariant values, but must not go on from them.
  State state = context.slice == 0 ? State() : read_state(context, step);
  const auto [next, needs_start] =
      of_rank_0(context, std::pair(state.search.size, state.search.needs_start));
  Basis basis(context, step);
  if (needs_start) {
    basis.draw(next, thread_dither().at(context.plan.checks.seed).seed);
    const double norm = basis.orthogonalise(next).norm;
    if (context.rank == 0) state.search.start(norm);
    write_state(context, step, state);
  }
  basis.copy_to(step.vector, next);
}

// None if the product is zero.
std::optional<std::int64_t> exponent_of(Context& context, std::span<const Magnitude> pieces) {
  std::array<double, 1> most{-INFINITY};
  for (const Magnitude& piece : pieces)
    most[0] = std::max(most[0], static_cast<double>(piece.exp2) + std::logb(piece.largest));
  combine_across_gang(context, most, [](double one, double other) { return std::max(one, other); });
  return std::isfinite(most[0]) ? std::optional(std::llround(most[0])) : std::nullopt;
}

void note_errors(Context& context, const KrylovStep& step, std::span<const Magnitude> pieces,
                 std::int64_t exp2, State& state) {
  const Value& vector = context.program.values[step.vector];
  const std::uint64_t elements = volume(vector.modes) / count_block_pieces(vector);
  std::array<double, 2> sums{};
  for (const Magnitude& piece : pieces) {
    const double log2_error = std::max<double>(std::log2(piece.noise), piece.lost_log2);
    const double error = std::exp2(log2_error + static_cast<double>(piece.exp2 - exp2));
    sums[0] += static_cast<double>(elements) * std::pow(std::min(error, kLargestNoise), 2);
    sums[1] += Amplification(piece.amplification).is_suspect() ? 1 : 0;
  }
  combine_across_gang(context, sums);
  state.noise = std::max(state.noise, std::sqrt(sums[0]));
  state.is_amplified |= sums[1] > 0;
}

Goal goal_of(const Context& context, const KrylovStep& step) {
  const Krylov& row = context.program.krylov.value();
  return {.eigenvalues = row.eigenvalues,
          .vectors = row.vectors,
          .most_products = row.most_products,
          .dimension = whole_elements(context.program.values[step.vector]),
          .is_real = is_real(context.program.element),
          .tolerance = context.plan.checks.goal.tolerance,
          .is_check = thread_dither().checks(),
          .gives_vectors = row.gives_vectors};
}

// In the search's units. A check's row has a factor on each leaf.
double atol_of(const Context& context, const State& state) {
  const WideFactor inverse = inverse_factors_of_readings(context.plan, context.run).front();
  return allowed_error(context.plan.checks.goal, 0, state.exp2.value_or(0) + inverse.exp2) /
         static_cast<double>(inverse.mantissa);
}

// A product that dwarfs the first one shows that underflow has left nothing of the row, not even
// its size. So no `atol` may pass the zeros that the search then gives.
void give_up(State& state) {
  constexpr std::int64_t kBeyondAnyRowLog2 = std::int64_t{1} << 32;
  std::ranges::fill(state.search.values, Complex());
  state.search.is_finished = true;
  state.exp2 = kBeyondAnyRowLog2;
}

void take(Context& context, const KrylovStep& step) {
  State state = read_state(context, step);
  auto [size, exp2] = of_rank_0(context, std::pair(state.search.size, state.exp2));
  Basis basis(context, step);
  const std::vector<Magnitude> pieces = basis.magnitudes(step.vector);
  state.exp2 = exp2 ? exp2 : exponent_of(context, pieces);
  note_errors(context, step, pieces, state.exp2.value_or(0), state);
  basis.copy_from(step.vector, state.exp2.value_or(0), size + 1);
  context.values.release(step.vector);
  const auto [overlaps, norm] = basis.orthogonalise(size + 1);

  Rotation own;
  if (context.rank == 0) {
    const auto is_in_range = [](Complex part) { return std::abs(part) < kLargestNoise; };
    if (is_in_range(norm) && std::ranges::all_of(overlaps, is_in_range)) {
      own = state.search.advance(goal_of(context, step), overlaps, norm);
    } else {
      give_up(state);
    }
    write_state(context, step, state);
  }
  const auto [rotation, is_finished] = of_rank_0(context, std::pair(own, state.search.is_finished));
  basis.rotate(rotation);
  *context.values.replicated(step.finished).data = static_cast<std::byte>(is_finished);
}

// A check moves each eigenvalue by a last place of the row's scale, so that two zeros do not agree.
// It moves a sensitive one by its `own_doubt`.
// One that it has not settled is moved by about that whole scale, so that it confirms nothing.
std::pair<Complex, double> with_noise(const State& state, std::uint32_t place, double own_doubt) {
  const Search& search = state.search;
  const bool is_settled = place < search.settled;
  const double doubt =
      is_settled ? std::max(0x1p-52 * search.scale, own_doubt) : std::max(search.scale, 0x1p-500);
  const double angle = static_cast<double>(thread_dither().at(place).seed) * 0x1p-54;
  const Complex move = thread_dither().checks() ? std::polar(doubt, angle) : Complex();
  return {search.values[place] + move, std::min(std::max(doubt, state.noise), kLargestNoise)};
}

void add_output(const SumLayout& layout, RangeSum& sum, std::size_t output, const State& state,
                std::vector<Complex> elements, double noise) {
  Extent extent;
  for (const Complex element : elements) extent.include(Extent::of(element));
  elements.resize(layout.chunk_elements);
  Part part{reinterpret_cast<std::byte*>(elements.data()),
            {.exp2 = state.exp2.value_or(0),
             .noise = noise,
             .amplification = state.is_amplified ? UINT32_MAX : 0}};
  set_extent(part.magnitude, extent, 1);
  sum.add(layout.output_starts[output], part);
}

// The next vector is no longer needed, and so holds each guide in turn.
std::vector<Eigenvector> find_vectors(Context& context, const KrylovStep& step, const State& state,
                                      const LeafFile& leaf_file, std::uint32_t spare) {
  const Goal goal = goal_of(context, step);
  Basis basis(context, step);
  Matrix guides{spare, goal.eigenvalues};
  for (std::uint32_t j = 0; j < guides.columns; ++j) {
    basis.draw(spare, Dither().at(j).seed);
    guides.put(0, j, {spare, 1, basis.overlaps(spare)});
  }
  const auto is_positive = [&] { return all_positive(leaf_file); };
  return of_rank_0(context, context.rank == 0
                                ? eigenvectors_of(state.search, goal, guides, is_positive)
                                : std::vector<Eigenvector>());
}

// A check moves each by its doubt. One that was not found is random, and so confirms nothing. A
// real basis gives the real part and then any imaginary part.
void collect_vectors(Context& context, const KrylovStep& step, const State& state,
                     const LeafFile& leaf_file, const SumLayout& layout, RangeSum* sum) {
  const std::uint32_t spare = of_rank_0(context, state.search.size);
  std::vector<Eigenvector> vectors = find_vectors(context, step, state, leaf_file, spare);
  Basis basis(context, step);
  context.values.begin_operation(context.program.operations.size() - 1);  // It may have resumed.
  for (std::size_t output = 1 + vectors.size(); auto& [multiples, doubt] : vectors) {
    const DitherScope of_output(output);
    const OutputAdder adder(context.plan, context.modes_by_index, layout, output++,
                            context.program.values[step.vector], 0);
    const auto collect = [&, doubt = doubt](bool is_imaginary) {
      basis.copy_to(step.vector, spare);
      pass_through_rank_0(context, step.vector, [&](std::uint64_t block, Part part) {
        part.magnitude.noise =
            std::max<double>(part.magnitude.noise, doubt * part.magnitude.largest);
        part.magnitude.amplification = state.is_amplified ? UINT32_MAX : 0;
        const DitherScope of_block(2 * block + is_imaginary);
        adder.add(block, context.values.element(), part, *sum, is_imaginary);
      });
    };
    if (multiples.empty()) {
      basis.draw(spare, thread_dither().at(context.plan.checks.seed).seed);
      collect(false);
      continue;
    }
    const double move = thread_dither().seed % 2 == 0 ? doubt : -doubt;
    for (Complex& multiple : multiples) multiple *= thread_dither().checks() ? 1 + move : 1;
    basis.combine(spare, multiples);
    collect(false);
    if (!is_real(context.values.element())) continue;
    if (std::ranges::all_of(multiples, [](Complex one) { return one.imag() == 0; })) continue;
    for (Complex& multiple : multiples) multiple = multiple.imag();
    basis.combine(spare, multiples);
    collect(true);
  }
  take_underflow_flag();
}

}  // namespace

void execute_step(Context& context, const KrylovStep& step) {
  if (step.stage == KrylovStep::Stage::kBegin) {
    Basis(context, step).allocate();
  } else {
    step.stage == KrylovStep::Stage::kGive ? give(context, step) : take(context, step);
  }
  take_underflow_flag();  // What vanishes beside a norm of 1 is far below its roundings.
}

bool collect_if_finished(Context& context, const LeafFile& leaf_file, const SumLayout& layout,
                         RangeSum* sum) {
  const auto& step = std::get<KrylovStep>(context.program.operations.back().action);
  if (*context.values.replicated(step.finished).data == std::byte()) return false;
  const State state = read_state(context, step);
  if (context.program.krylov.value().gives_vectors)
    collect_vectors(context, step, state, leaf_file, layout, sum);
  if (!sum) return true;
  std::vector<Complex> all;
  double most_noise = 0;
  const std::vector<double> doubts =
      state.search.doubts(goal_of(context, step), atol_of(context, state),
                          thread_dither().at(state.search.values.size()));
  for (std::uint32_t place = 0; place < state.search.values.size(); ++place) {
    const auto [value, noise] = with_noise(state, place, doubts[place]);
    add_output(layout, *sum, place + 1, state, {value}, noise);
    all.push_back(value);
    most_noise = std::max(most_noise, noise);
  }
  add_output(layout, *sum, 0, state, all, most_noise);
  return true;
}

}  // namespace harrow::krylov
