#include "tensor/sectors/step_kernel.h"

#include <cstring>
#include <utility>

#include "tensor/passes/care.h"

// As in simd/simd.cc.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/sectors/step_kernel.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::sectors::HWY_NAMESPACE {
namespace {

#include "tensor/simd/summation.inc"
#include "tensor/simd/vector.inc"

#include "tensor/sectors/sum_block.inc"

// Some of a product's columns, in blocks of one width.
struct Strip {
  const Row* rows;
  const RowNumber* sources;
  const std::byte* factors;
  Row* output;
  std::size_t groups, terms, columns, blocks, stretches;
  Lift* lift;
  LineRequests* requests;
};

// If its terms are held, its blocks are single columns.
template <class T, Sums kSums, std::size_t kColumns, std::size_t kHeld>
void multiply_strip(const Strip& given) {
  Strip left = given;  // Copies, so that the compiler knows that no store changes them.
  LineRequests requests = *left.requests;
  const std::size_t terms = kHeld ? kHeld : left.terms, columns = left.columns;
  const auto take = [&]<std::size_t kGroups>() HARROW_INLINE_LAMBDA {
    const std::ptrdiff_t quota = requests.quota(kGroups * (kHeld ? columns : kColumns));
    for (; left.groups >= kGroups; left.groups -= kGroups) {
      SumBlock<T, kSums, kGroups, kColumns, kHeld> block(left.rows, left.sources, terms,
                                                         left.factors);
      if (kHeld) requests.make(quota);
      Row* output = left.output;
      const Row* const end = output + (kHeld ? columns : left.blocks * kColumns);
      do {
        if (!kHeld) requests.make(quota);
        if constexpr (kSums == Sums::kPlain) {
          block.write_plain(kHeld ? 1 : left.stretches, output, columns);
        } else {
          block.write_lifted(left.lift->next_block(), output, columns);
        }
        block.next_columns();
      } while ((output += kColumns) != end);
      left.sources += kGroups * terms;
      left.output += kGroups * columns;
    }
  };
  constexpr std::size_t kGroups = most_groups(kSums, kColumns, kHeld ? kHeld : 1);
  take.template operator()<kGroups>();
  if constexpr (kGroups > 2) take.template operator()<2>();
  if constexpr (kGroups > 1) take.template operator()<1>();
  given.requests->next = requests.next;
}

template <class T, Sums kSums, std::size_t... kTerms>
constexpr auto list_by_terms(std::index_sequence<kTerms...>) {
  return std::array{&multiply_strip<T, kSums, 1, kTerms + 1>...};
}

template <class T, Sums kSums, std::size_t... kWidths>
constexpr auto list_by_width(std::index_sequence<kWidths...>) {
  return std::array{&multiply_strip<T, kSums, kWidths + 1, 0>...};
}

template <class T, Sums kSums>
Row* multiply(const StepCall& call) {
  constexpr std::uint32_t kWidest = most_columns(kSums);
  static constexpr auto kStrips = list_by_width<T, kSums>(std::make_index_sequence<kWidest>());
  static constexpr auto kShortStrips =
      list_by_terms<T, kSums>(std::make_index_sequence<most_held_terms(kSums)>());
  Strip strip{.rows = call.rows,
              .sources = call.sources,
              .output = call.output,
              .lift = call.lift,
              .requests = call.requests};
  for (const Product& product : call.products) {
    const std::uint32_t terms = product.terms, columns = product.columns;
    strip.factors = call.elements + product.first_element * sizeof(T);
    strip.groups = product.groups;
    strip.columns = columns;
    if (terms <= kShortStrips.size()) {
      kShortStrips[terms - 1](strip);
    } else {
      // As even as can be: 16 columns are 5, 5 and 6.
      const std::uint32_t blocks = divide_up(columns, kWidest);
      const std::uint32_t width = columns / blocks, wider = columns % blocks;
      Strip some = strip;
      some.terms = terms;
      some.stretches = stretches_of(terms, call.role);
      some.blocks = blocks - wider;
      kStrips[width - 1](some);
      some.factors += some.blocks * width * terms * sizeof(T);
      some.output += some.blocks * width;
      some.blocks = wider;
      if (wider > 0) kStrips[width](some);
    }
    strip.sources += strip.groups * terms;
    strip.output += strip.groups * columns;
  }
  return strip.output;
}

// Enough separate sums that no addition waits for the one before.
constexpr std::size_t kChains = 4;

// Calls visit(chain, vector) for the vectors of so many rows.
template <class V>
HWY_INLINE void for_each_vector(std::size_t rows, const auto& row_at, const auto& visit) {
  constexpr std::size_t kAtOnce = kChains / kRowVectors;
  const auto take = [&](std::size_t first, std::size_t count) HARROW_INLINE_LAMBDA {
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count * kRowVectors; ++i)
      visit(i, load<V>(row_at(first + i / kRowVectors).bytes + i % kRowVectors * sizeof(V)));
  };
  std::size_t row = 0;
  for (; row + kAtOnce <= rows; row += kAtOnce) take(row, kAtOnce);
  for (; row < rows; ++row) take(row, 1);
}

template <class V>
HWY_INLINE double total_of(V numbers) {
  return summation::among<kNumbersIn<V>, true>(numbers)[0];
}

template <class Real>
WeighedRows weigh(const Row* rows, const RowNumber* sources, std::size_t groups,
                  std::span<const double> weights) {
  using V = Vector<Real>;
  const V floor = broadcast(kSquaresFloor<Real>);
  V all = {}, weighted = floor;
  for (const double weight : weights) {
    V sums[kChains] = {floor, floor, floor, floor};
    for_each_vector<V>(
        groups,
        [&](std::size_t group) -> const Row& { return rows[sources[group * weights.size()]]; },
        [&](std::size_t i, V some)
            HARROW_INLINE_LAMBDA { sums[i] = multiply_add(some, some, sums[i]); });
    const V squares = (sums[0] + sums[1]) + (sums[2] + sums[3]) - floor * kChains;
    all += squares;
    weighted = multiply_add(squares, broadcast(static_cast<Real>(weight)), weighted);
    ++sources;
  }
  return {total_of(all), total_of(weighted - floor)};
}

template <class Real>
Extent measure(std::span<const Row> rows) {
  using V = Vector<Real>;
  using summation::most_of;
  const V floor = broadcast(kSquaresFloor<Real>);
  V sums[kChains] = {floor, floor, floor, floor}, most[kChains] = {};
  for_each_vector<V>(
      rows.size(), [&](std::size_t row) -> const Row& { return rows[row]; },
      [&](std::size_t i, V some) HARROW_INLINE_LAMBDA {
        most[i] = most_of(most[i], summation::sizes(some));
        sums[i] = multiply_add(some, some, sums[i]);
      });
  const V largest = most_of(most_of(most[0], most[1]), most_of(most[2], most[3]));
  return {summation::among<kNumbersIn<V>, false>(largest)[0],
          total_of((sums[0] + sums[1]) + (sums[2] + sums[3]) - floor * kChains)};
}

template <class T>
constexpr StepKernels list_kernels() {
  StepKernels kernels{multiply<T, Sums::kPlain>, nullptr, nullptr, weigh<RealOf<T>>,
                      measure<RealOf<T>>};
  if constexpr (HWY_NATIVE_FMA) {
    kernels.multiply_lifted = multiply<T, Sums::kLifted>;
    kernels.multiply_turned = multiply < T, is_real(kTypeOf<T>) ? Sums::kLifted : Sums::kTurned > ;
  }
  return kernels;
}

template <class T>
const StepKernels kKernels = list_kernels<T>();

}  // namespace

const StepKernels& kernels(ElementType type) {
  return *visit_element(type, []<class T>(T) { return &kKernels<T>; });
}

}  // namespace harrow::sectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow::sectors {

HWY_EXPORT(kernels);

const StepKernels& step_kernels(ElementType type) {
  return HWY_DYNAMIC_DISPATCH(kernels)(type);
}

}  // namespace harrow::sectors
#endif
