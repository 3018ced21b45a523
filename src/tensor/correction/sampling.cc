#include "tensor/correction/sampling.h"

#include <cstring>
#include <numeric>

#include "base/error.h"

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/correction/sampling.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/vector.inc"

using V = Vector<double>;
using Words = Vector<std::uint64_t>;
constexpr std::size_t kWidth = kNumbersIn<V>;
constexpr std::uint64_t kSign = std::uint64_t{1} << 63, kGolden = 0x9e3779b97f4a7c15;

// Weights are added up from here, and stay below twice that. So all their sums lie on one grid, as
// the draws do, and a difference of two sums is exactly how often a draw falls between them.
constexpr double kOrigin = 2048, kGrid = 0x1p-41;
constexpr std::size_t kGroupsAtOnce = 128;

HWY_INLINE V vector_at(const double* numbers) {
  return load<V>(reinterpret_cast<const std::byte*>(numbers));
}

HWY_INLINE void put(V vector, double* numbers) {
  store(vector, reinterpret_cast<std::byte*>(numbers));
}

HWY_INLINE V size_of(V numbers) {
  return V(Words(numbers) & ~kSign);
}

HWY_INLINE V most_of(V a, V b) {
  return a < b ? b : a;
}

HWY_INLINE double most_in(V numbers) {
  double most = numbers[0];
  for (std::size_t i = 1; i < kWidth; ++i) most = std::max(most, numbers[i]);
  return most;
}

// SplitMix64, as in Dither::at().
template <class Bits>
HWY_INLINE Bits mixed(Bits bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

struct Pair {
  V high, low;
};

HWY_INLINE Pair exact_sum(V a, V b) {
  const V sum = a + b, part = sum - a;
  return {sum, (a - (sum - part)) + (b - part)};
}

double round_at_random(std::span<wide::Row> rows, std::uint64_t seed) {
  Words places;
  for (std::size_t i = 0; i < kWidth; ++i) places[i] = seed + (i + 1) * kGolden;
  V largest = {};
  for (wide::Row& row : rows) {
    for (std::size_t lane = 0; lane < wide::kLanes; lane += kWidth, places += kWidth * kGolden) {
      const auto [sum, rest] = exact_sum(vector_at(row.high + lane), vector_at(row.low + lane));
      const Words inward = (Words(rest) ^ Words(sum)) >> 63;
      const V neighbour = rest == 0 ? sum : V(Words(sum) + 1 - inward - inward);
      const V fraction = V(mixed(places) >> 12 | Words(V() + 1)) - 1;
      put(size_of(neighbour - sum) * fraction < size_of(rest) ? neighbour : sum, row.high + lane);
      largest = most_of(largest, size_of(sum));
    }
  }
  return most_in(largest);
}

// A row has kVectors vectors. With its parts apart those are two, each with one part of all lanes.
// Otherwise both places of a lane get its squares, and only the first has weight.
template <bool kApart>
class Corrector {
 public:
  HWY_INLINE Corrector(const RowProduct& product, StepSampler& sampler, SampleRoom& room)
      : product_(product),
        sampler_(sampler),
        room_(room),
        terms_(product.inner),
        sets_(divide_up(product.column_rows.size(), kColumnsInRow)),
        most_drawn_(SampleRoom::most_samples(terms_, product.column_rows.size())),
        coins_(product.dither.seed) {}

  HWY_INLINE void run() {
    const std::size_t groups = product_.batch_rows.size() * product_.group_rows.size();
    for (std::size_t first = 0; first < groups; first += kGroupsAtOnce)
      sample(first, std::min(kGroupsAtOnce, groups - first));
    if (drawn_ > 0) correct_drawn();
  }

 private:
  static constexpr std::size_t kPlaces = kApart ? kWidth : kRowBytes / sizeof(double);
  static constexpr std::size_t kBytes = kApart ? 2 * sizeof(V) : kRowBytes;
  static constexpr std::size_t kToImaginary = kApart ? sizeof(V) : sizeof(double);
  static constexpr std::size_t kNextLane = kApart ? 1 : 2;

  HWY_INLINE const std::byte* terms_of(std::size_t group) const {
    return product_.input->bytes + group * terms_ * kBytes;
  }

  HWY_INLINE V squares_of(const std::byte* rows, auto terms) const {
    V first = V() + kSquaresFloor<double>, second = first;
    const std::size_t count = terms;
#pragma GCC unroll 8
    for (std::size_t k = 0; k < count; ++k) {
      const V one = load<V>(rows + k * kBytes);
      first = multiply_add(one, one, first);
      if constexpr (kApart) {
        const V other = load<V>(rows + k * kBytes + sizeof(V));
        second = multiply_add(other, other, second);
      }
    }
    return first + (kApart ? second : swap_parts(first));
  }

  // Writes where each sample's stretch ends, in its lane. One of weight 1 or more gets none.
  HWY_INLINE double weigh(std::size_t first, std::size_t groups, auto terms) {
    const V gain = broadcast(sampler_.gain), least = broadcast(sampler_.least_weight + 2 * kGrid);
    V most = {};
    for (std::size_t place = 0; place < kPlaces; place += kWidth) {
      V end = broadcast(kOrigin);
      put(end, ends_[0] + place);
      const std::byte* rows = terms_of(first) + place * sizeof(double);
      for (std::size_t group = 1; group <= groups; ++group, rows += terms * kBytes) {
        const V squares = squares_of(rows, terms), weight = multiply_add(squares, gain, least);
        most = most_of(most, squares);
        end += weight < 1 ? weight : V();
        put(end, ends_[group] + place);
      }
    }
    return most_in(most);
  }

  HWY_INLINE void sample(std::size_t first, std::size_t groups) {
    const double most = terms_ == 8   ? weigh(first, groups, kFixed<8>)
                        : terms_ == 4 ? weigh(first, groups, kFixed<4>)
                        : terms_ == 2 ? weigh(first, groups, kFixed<2>)
                                      : weigh(first, groups, terms_);
    sampler_.most_squares = std::max(sampler_.most_squares, most);
    if (!(most * sampler_.gain + sampler_.least_weight < 0.99)) {
      for (std::size_t group = 0; group < groups; ++group) {
        for (std::size_t place = 0; place < kPlaces; place += kNextLane) {
          if (ends_[group + 1][place] == ends_[group][place]) take(first + group, place, 1);
        }
      }
    }

    // The lanes' stretches lie end to end, and each unit of that line has one draw.
    double start = 0, unit = 0, draw = fraction();
    for (std::size_t place = 0; place < kPlaces; place += kNextLane) {
      const double end = start + (ends_[groups][place] - kOrigin);
      while (draw < end) {
        const double point = draw - start + kOrigin;
        std::size_t group = 0;
        for (std::size_t left = groups; left > 1; left -= left / 2)
          group += ends_[group + left / 2][place] <= point ? left / 2 : 0;
        const double after = ends_[group + 1][place];
        double draws = 0;
        for (; draw - start + kOrigin < after; draw = ++unit + fraction()) ++draws;
        take(first + group, place, draws / (after - ends_[group][place]));
      }
      start = end;
    }
  }

  HWY_INLINE std::uint64_t next_coins() {
    return mixed(coins_ += kGolden);
  }
  HWY_INLINE double fraction() {
    return static_cast<double>(static_cast<std::int64_t>(next_coins() >> 23)) * kGrid;
  }

  // The real and the imaginary parts of its terms are two columns of coefficients.
  HWY_INLINE void take(std::size_t group, std::size_t place, double factor) {
    const std::byte* term = terms_of(group) + place * sizeof(double);
    wide::Coefficient* coefficient = &room_.coefficients[drawn_ * terms_ * 2];
    for (std::size_t k = 0; k < terms_; ++k, term += kBytes) {
      for (const std::size_t part : {std::size_t{0}, kToImaginary}) {
        const double number = load<double>(term + part) * sampler_.scale;
        *coefficient++ = {number, 0, 4 * std::abs(number)};
      }
    }
    const auto in_batch = static_cast<std::uint32_t>(product_.group_rows.size());
    const std::uint32_t batch = static_cast<std::uint32_t>(group) / in_batch;
    for (std::size_t set = 0; set < sets_; ++set) {
      room_.groups[drawn_ * sets_ + set] = {
          .input = static_cast<std::uint32_t>((batch * sets_ + set) * terms_),
          .output = static_cast<std::uint32_t>(2 * (drawn_ * sets_ + set)),
          .matrix = static_cast<std::uint32_t>(drawn_)};
    }
    const RowOffset rows =
        product_.batch_rows[batch] + product_.group_rows[group - batch * in_batch];
    room_.drawn[drawn_] = {product_.output->bytes + rows + place * sizeof(double), factor};
    if (++drawn_ == most_drawn_) correct_drawn();
  }

  HWY_NOINLINE void correct_drawn() {
    const std::span columns = product_.column_rows;
    const std::span corrected(room_.corrected.data(), drawn_ * sets_);
    const auto each_column = [&](auto visit) {
      for (std::size_t i = 0; i < drawn_; ++i) {
        for (std::size_t c = 0; c < columns.size(); ++c) {
          visit(room_.drawn[i].output + columns[c],
                corrected[i * sets_ + c / kColumnsInRow].high + c % kColumnsInRow * 2);
        }
      }
    };
    if (columns.size() % kColumnsInRow != 0) std::ranges::fill(corrected, wide::Row{});
    each_column([](const std::byte* plain, double* pair) {
      pair[0] = load<double>(plain);
      pair[1] = load<double>(plain + kToImaginary);
    });
    const std::span<const Location> counted = room_.terms;
    wide::kernels().multiply({.input = sampler_.matrices,
                              .output = room_.sums.data(),
                              .matrices = {room_.coefficients.data()},
                              .groups = std::span(room_.groups).first(corrected.size()),
                              .terms = counted.first(terms_),
                              .columns = counted.first(2)});

    V signs;
    for (std::size_t i = 0; i < kWidth; ++i) signs[i] = i % 2 == 0 ? -1 : 1;
    for (std::size_t i = 0, row = 0; i < drawn_; ++i) {
      for (const std::size_t end = row + sets_; row < end; ++row) {
        const wide::Row &of_real = room_.sums[2 * row], &of_imaginary = room_.sums[2 * row + 1];
        for (std::size_t lane = 0; lane < wide::kLanes; lane += kWidth) {
          const auto [high, rest] =
              exact_sum(vector_at(of_real.high + lane),
                        signs * swap_parts(vector_at(of_imaginary.high + lane)));
          const V low = rest + vector_at(of_real.low + lane) +
                        signs * swap_parts(vector_at(of_imaginary.low + lane));
          put((high - vector_at(corrected[row].high + lane) + low) * room_.drawn[i].factor,
              corrected[row].low + lane);
        }
      }
    }
    sampler_.largest_rounded =
        std::max(sampler_.largest_rounded, round_at_random(corrected, next_coins()));
    each_column([](std::byte* plain, const double* pair) {
      store(pair[0], plain);
      store(pair[1], plain + kToImaginary);
    });
    drawn_ = 0;
  }

  const RowProduct& product_;
  StepSampler& sampler_;
  SampleRoom& room_;
  const std::size_t terms_, sets_, most_drawn_;
  std::uint64_t coins_;
  std::size_t drawn_ = 0;
  alignas(kRowBytes) double ends_[kGroupsAtOnce + 1][kPlaces];
};

void correct(const RowProduct& product, StepSampler& sampler, SampleRoom& room) {
  const bool is_apart = product.form.parts_apart;
  HARROW_CHECK(product.form.lines * kRowBytes == (is_apart ? 2 * sizeof(V) : kRowBytes));
  if (is_apart) return Corrector<true>(product, sampler, room).run();
  Corrector<false>(product, sampler, room).run();
}

constexpr SamplingKernels kKernels{correct, round_at_random};

}  // namespace

const SamplingKernels& own_sampling_kernels() {
  return kKernels;
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(own_sampling_kernels);

const SamplingKernels& sampling_kernels() {
  return HWY_DYNAMIC_DISPATCH(own_sampling_kernels)();
}

std::size_t SampleRoom::most_samples(std::size_t terms, std::size_t columns) {
  constexpr std::size_t kMostSamples = 16, kMostNumbers = 128;
  return std::clamp<std::size_t>(kMostNumbers / std::max(terms, columns), 1, kMostSamples);
}

void SampleRoom::fit(std::size_t count, std::size_t columns) {
  const auto grow = [](auto& vector, std::size_t size) {
    if (vector.size() < size) vector.resize(size);
  };
  const std::size_t samples = most_samples(count, columns);
  const std::size_t rows = samples * divide_up(columns, kColumnsInRow);
  grow(drawn, samples);
  grow(coefficients, samples * count * 2);
  grow(groups, rows);
  grow(terms, std::max<std::size_t>(count, 2));
  std::iota(terms.begin(), terms.end(), 0);
  grow(sums, 2 * rows);
  grow(corrected, rows);
}

}  // namespace harrow
#endif
