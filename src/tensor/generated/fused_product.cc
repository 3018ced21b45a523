#include "tensor/generated/fused_product.h"

#include <cstring>
#include <limits>
#include <numeric>

namespace harrow::generated {
namespace {

constexpr std::uint32_t kMostRequestsPerTerm = 4;

int blocks_of(const KernelSpec& spec) {
  return (spec.columns - 1) / spec.widest_block() + 1;
}

bool fits(const KernelSpec& spec) {
  return spec.vectors() <= spec.registers() / 4 &&
         (spec.multiplications != Multiplications::kThree ||
          spec.halves() * spec.inner <= KernelCall::kDifferenceRows);
}

// Roughly the time of one term of a turn, in multiply-adds. Fewer sums than kSumsInFlight wait for
// each other.
double cost_of_turn(KernelSpec spec, std::uint32_t groups) {
  constexpr double kSumsInFlight = 9, kCostOfLoad = 0.25;
  if (groups == 0) return 0;
  spec.groups = groups;
  const double blocks = blocks_of(spec), width = spec.columns / blocks;
  const auto loop = [&](int height) {
    return blocks * (std::max(width * height, kSumsInFlight) + kCostOfLoad * (width + height));
  };
  return loop(spec.vectors()) +
         (spec.multiplications == Multiplications::kThree ? loop(spec.halves()) : 0);
}

// The groups in each turn but the last.
std::uint32_t best_height(KernelSpec spec, std::uint32_t groups) {
  spec.groups = 2;
  if (groups > 1 && spec.holds_rows() &&
      (spec.zeros != Zeros() || spec.multiplications == Multiplications::kThree))
    return 2;
  // More than four groups whose rows are a power of two apart would crowd the L1 cache's sets.
  const std::uint32_t most = groups % 4 == 0 && spec.columns >= 4 ? 4 : groups;
  std::uint32_t best = 1;
  double least = INFINITY;
  for (spec.groups = 1; spec.groups <= most && fits(spec); ++spec.groups) {
    const std::uint32_t turns = groups / spec.groups;
    const double cost =
        turns * cost_of_turn(spec, spec.groups) + cost_of_turn(spec, groups % spec.groups);
    if (cost >= least) continue;
    least = cost;
    best = spec.groups;
  }
  return best;
}

// The answer makes a long sum in stretches of at most kPlainTerms. A large term can then absorb
// only the small ones of its own stretch, and the other stretches' totals, so the rows need no
// screen. A check has the screen, and no stretches: two totals could cancel to exactly zero.
std::uint16_t terms_in_stretch(const RowProduct& product) {
  if (product.dither.role != Role::kAnswer) return product.inner;
  return divide_up(product.inner, divide_up(product.inner, kPlainTerms));
}

// Spreads the lines evenly over the terms, and returns how many go with each.
std::uint8_t spread(const LinesAhead& lines, std::uint32_t terms, RequestCursor& cursor) {
  const std::uint32_t count =
      std::min<std::size_t>(lines.addresses.size(), std::size_t{terms} * kMostRequestsPerTerm);
  if (count == 0) return 0;
  const std::uint32_t per_term = (count - 1) / terms + 1;
  const auto first = reinterpret_cast<std::uintptr_t>(lines.addresses.data()) / sizeof(void*);
  cursor = {.place = first << RequestCursor::kFractionBits,
            .pace = (count << RequestCursor::kFractionBits) / (per_term * terms),
            .offset = lines.offset};
  return per_term;
}

template <class Real>
using Numbers = std::array<Real, kRowBytes / sizeof(Real)>;

template <class Real>
Row filled_with(Real number) {
  Numbers<Real> numbers;
  numbers.fill(number);
  return std::bit_cast<Row>(numbers);
}

template <class Real>
double total_above(const Row& row, Real floor) {
  double total = 0;
  for (const Real number : std::bit_cast<Numbers<Real>>(row)) total += number - floor;
  return total;
}

template <class Real>
double largest_in(const Row& row) {
  return std::ranges::max(std::bit_cast<Numbers<Real>>(row));
}

int spread_log2(const KernelCall& call) {
  constexpr int kBelowExponent = 21;
  const auto most = std::ranges::max(std::bit_cast<Numbers<std::uint32_t>>(call.most));
  const auto least = std::ranges::min(std::bit_cast<Numbers<std::uint32_t>>(call.least));
  return most == 0 ? 0 : static_cast<int>((most - least) >> kBelowExponent) + 1;
}

}  // namespace

Zeros zeros_of(ElementType type, const std::byte* elements, std::size_t matrices,
               std::size_t in_matrix) {
  constexpr std::size_t kBits = 64;
  if (in_matrix > kBits) return {};
  const std::uint64_t all = ~std::uint64_t{0} >> (kBits - in_matrix);
  Zeros zeros{all, is_real(type) ? 0 : all};
  visit_element(type, [&]<class T>(T) {
    const auto* next = reinterpret_cast<const T*>(elements);
    for (std::size_t matrix = 0; matrix < matrices; ++matrix) {
      for (std::size_t i = 0; i < in_matrix; ++i, ++next) {
        zeros.real &= ~(std::uint64_t{std::real(*next) != 0} << i);
        zeros.imaginary &= ~(std::uint64_t{std::imag(*next) != 0} << i);
      }
    }
  });
  const std::size_t count = std::popcount(zeros.real) + std::popcount(zeros.imaginary);
  return 2 * count >= (is_real(type) ? 1 : 2) * in_matrix ? zeros : Zeros();
}

bool FusedProduct::serves(std::size_t inner) {
  return inner <= kPlainTerms * kPlainTerms && KernelCache::of_this_thread();
}

FusedProduct::FusedProduct(ElementType rows, ElementType factors, const RowProduct& like,
                           Zeros zeros)
    : cache_(KernelCache::of_this_thread()) {
  using enum Multiplications;
  KernelSpec spec{.zeros = zeros,
                  .inner = static_cast<int>(like.inner),
                  .columns = static_cast<int>(like.column_rows.size()),
                  .stretch = terms_in_stretch(like),
                  .vector_bytes = static_cast<std::uint8_t>(simd().vector_width * sizeof(double)),
                  .element = rows,
                  .multiplications = is_real(factors) ? kOne
                                     : like.shared    ? kThree
                                                      : kFour};
  const std::uint32_t groups = like.group_rows.size(), height = best_height(spec, groups);
  spec.groups = height;
  turns_[0] = {groups / height, spec};
  spec.groups = groups % height;
  turns_[1] = {spec.groups > 0, spec};
  for (Turns& turns : turns_) {
    if (!turns.spec.holds_rows()) turns.spec.zeros = {};
    if (turns.count > 0)
      terms_ += like.batch_rows.size() * turns.count * blocks_of(turns.spec) * like.inner;
  }
}

Findings FusedProduct::multiply(const RowProduct& product, const Extras& extras) {
  return is_single(turns_[0].spec.element) ? multiply_in<float>(product, extras)
                                           : multiply_in<double>(product, extras);
}

template <class Real>
Findings FusedProduct::multiply_in(const RowProduct& product, const Extras& extras) {
  constexpr Real kFloor = kSquaresFloor<Real>;
  KernelCall call;
  const KernelSpec& spec = turns_[0].spec;
  const Duties duties{.read_requests = spread(product.to_read, terms_, call.requests[0]),
                      .write_requests = spread(product.to_write, terms_, call.requests[1]),
                      .fetches = extras.source.parts != nullptr,
                      .delivers = extras.target.parts != nullptr,
                      .screens = extras.screens,
                      .measures = extras.measures};

  call.rows = product.input;
  call.column_rows = product.column_rows.data();
  call.source = extras.source;
  call.target = extras.target;
  if (extras.weights) call.floor = call.read_squares = call.weighted_squares = filled_with(kFloor);
  if (duties.measures) {
    std::ranges::fill(call.squares, filled_with(kFloor));
    call.largest = {};
  }
  if (duties.screens) {
    call.most = {};
    call.least = filled_with(~std::uint32_t{0});
  }

  const Bytes real_matrix = product.inner * spec.columns * sizeof(Real);
  const Bytes matrix =
      spec.multiplications == Multiplications::kOne ? real_matrix : 2 * real_matrix;
  for (std::size_t batch = 0; batch < product.batch_rows.size(); ++batch) {
    call.matrix = product.matrix + batch * matrix;
    call.shared = product.shared ? product.shared + batch * real_matrix : nullptr;
    call.weights = extras.weights ? extras.weights + batch * product.inner : nullptr;
    call.output = product.output->bytes + product.batch_rows[batch];
    call.group_rows = product.group_rows.data();
    for (Turns& turns : turns_) run(turns, duties, call);
  }

  Findings found;
  if (duties.screens) found.spread_log2 = spread_log2(call);
  if (extras.weights) {
    found.input = {total_above(call.read_squares, kFloor),
                   total_above(call.weighted_squares, kFloor)};
  }
  if (duties.measures) {
    found.output.largest = largest_in<Real>(call.largest);
    for (const Row& squares : call.squares) found.output.squares += total_above(squares, kFloor);
  }
  return found;
}

void FusedProduct::run(Turns& turns, Duties duties, KernelCall& call) {
  if (turns.count == 0) return;
  if (!turns.kernel || duties != turns.spec.duties || turns.clearings != cache_->clearings()) {
    turns.spec.duties = duties;
    turns.kernel = cache_->find(turns.spec);
    turns.clearings = cache_->clearings();
  }
  call.turns = turns.count;
  turns.kernel(&call);
}

}  // namespace harrow::generated
