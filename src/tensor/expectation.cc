#include "tensor/expectation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <type_traits>
#include <vector>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/dither.h"
#include "tensor/noise.h"
#include "tensor/scaling.h"

namespace harrow {
namespace {

using Wide = std::complex<long double>;
using Offsets = std::vector<std::uint64_t>;

// Doubles add up at most so many products, in so many separate sums. Those go on in long doubles,
// a group at a time, so that no sum is long.
constexpr std::uint64_t kStretch = 128, kSums = 4, kGroup = 1024;
// Twice the roundings that a term can meet, which covers both parts of a complex one.
constexpr double kMostError = 2 * (1.0 * kStretch / kSums + 8) * 0x1p-53;

struct Axis {
  std::uint64_t size = 1, stride = 0;
};

void extend(Offsets& offsets, Axis axis) {
  const std::size_t count = offsets.size();
  for (std::uint64_t digit = 1; digit < axis.size; ++digit) {
    for (std::size_t i = 0; i < count; ++i) offsets.push_back(offsets[i] + digit * axis.stride);
  }
}

// The places of a block at which some modes are 0.
class Rest {
 public:
  Rest(const Modes& layout, std::span<const Mode> fixed) {
    std::uint64_t stride = 1;
    for (auto mode = layout.rbegin(); mode != layout.rend(); stride *= mode++->size) {
      if (std::ranges::count(fixed, *mode) > 0) continue;
      if (near_.size() * mode->size <= kStretch) {
        extend(near_, {mode->size, stride});
      } else {
        far_.push_back({mode->size, stride});
        stretches_ *= mode->size;
      }
    }
  }

  std::uint64_t size() const { return stretches_ * near_.size(); }

  // The sum of conj(left) * right.
  template <class T>
  Wide overlap(const T* left, const T* right) const {
    std::vector<std::uint64_t> digits(far_.size());
    Wide total, group;
    for (std::uint64_t done = 0, start = 0; done < stretches_;) {
      group += left == right ? of_stretch<true>(left + start, left + start)
                             : of_stretch<false>(left + start, right + start);
      if (++done % kGroup == 0) total += std::exchange(group, {});
      hang_detection::tick();
      for (std::size_t i = 0; i < far_.size(); ++i) {
        start += far_[i].stride;
        if (++digits[i] < far_[i].size) break;
        start -= far_[i].size * far_[i].stride;
        digits[i] = 0;
      }
    }
    return total + group;
  }

 private:
  template <bool IsSquare, class T>
  Wide of_stretch(const T* left, const T* right) const {
    std::array<double, kSums> real{}, imag{};
    const auto add = [&](std::size_t sum, std::uint64_t offset) {
      const T a = left[offset], b = right[offset];
      if constexpr (std::is_same_v<T, double>) {
        real[sum] += a * b;
      } else {
        real[sum] += a.real() * b.real() + a.imag() * b.imag();
        if constexpr (!IsSquare) imag[sum] += a.real() * b.imag() - a.imag() * b.real();
      }
    };
    std::size_t i = 0;
    for (; i + kSums <= near_.size(); i += kSums) {
#pragma GCC unroll 4
      for (std::size_t sum = 0; sum < kSums; ++sum) add(sum, near_[i + sum]);
    }
    for (; i < near_.size(); ++i) add(0, near_[i]);
    return {(real[0] + real[1]) + (real[2] + real[3]), (imag[0] + imag[1]) + (imag[2] + imag[3])};
  }

  Offsets near_{0};
  std::vector<Axis> far_;  // Fastest first.
  std::uint64_t stretches_ = 1;
};

std::uint64_t stride_in(const Modes& layout, Mode mode) {
  const auto place = std::ranges::find(layout, mode);
  HARROW_CHECK(place != layout.end());
  return volume(Modes(place + 1, layout.end()));
}

// Uniform in [-1, 1).
long double draw(Dither dither, std::uint64_t place) {
  return static_cast<std::int64_t>(dither.at(place).seed) * 0x1p-63L;
}

}  // namespace

Expectations::Expectations(ElementType type, const Part& block, Modes layout)
    : type_(type), block_(block), layout_(std::move(layout)) {
  HARROW_CHECK(type == in_double(type));
  if (block.magnitude.largest == 0) return;
  const Rest all(layout_, {});
  squares_ = is_real(type) ? all.overlap(block.as<double>(), block.as<double>()).real()
                           : all.overlap(block.as<Complex>(), block.as<Complex>()).real();
  take_underflow_flag();  // Squares that small are far within kMostError.
}

double Expectations::add(const Matrix& matrix, Part& sum) const {
  return is_real(type_) ? add_as<double>(matrix, sum) : add_as<Complex>(matrix, sum);
}

template <class T>
double Expectations::add_as(const Matrix& matrix, Part& sum) const {
  // By the value of the diagonal modes, or of the others: offsets in the block and in the matrix.
  Offsets shared{0}, shared_entry{0}, own{0}, row_entry{0}, column_entry{0};
  for (std::size_t i = 0; i < matrix.columns.size(); ++i) {
    const Mode mode = matrix.columns[i];
    const bool is_diagonal = matrix.rows[i] == mode;
    extend(is_diagonal ? shared : own, {mode.size, stride_in(layout_, mode)});
    extend(is_diagonal ? shared_entry : column_entry, {mode.size, matrix.column_strides[i]});
    if (!is_diagonal) extend(row_entry, {mode.size, matrix.row_strides[i]});
  }

  const Rest rest(layout_, matrix.columns);
  Wide value;
  long double norm = 0;  // Of the matrix's moduli: no less than its largest singular value.
  double multiply_adds = 0;
  for (std::size_t outer = 0; outer < shared.size(); ++outer) {
    const T* elements = block_.as<T>() + shared[outer];
    const auto entry = [&](std::size_t row, std::size_t column) {
      return Wide(matrix.part.as<T>()[shared_entry[outer] + row_entry[row] + column_entry[column]]);
    };
    for (std::size_t row = 0; row < own.size(); ++row) {
      long double moduli = 0;
      Wide of_row;
      for (std::size_t column = 0; column < own.size(); ++column) {
        const Wide upper = entry(row, column), lower = entry(column, row);
        moduli += std::max(std::abs(upper), std::abs(lower));
        if (column < row || squares_ == 0 || (upper == Wide() && lower == Wide())) continue;
        const Wide overlap = rest.overlap(elements + own[row], elements + own[column]);
        of_row += column == row ? upper * overlap : upper * overlap + lower * std::conj(overlap);
        multiply_adds +=
            static_cast<double>(rest.size()) * (column == row && !is_real(type_) ? 0.5 : 1);
      }
      value += of_row;
      norm = std::max(norm, moduli);
    }
  }
  if (const Dither dither = matrix.of_all_blocks; dither.checks())
    value +=
        kMostError * norm * squares_ * Wide(draw(dither, 0), is_real(type_) ? 0 : draw(dither, 1));

  // The running estimate: an error e of the elements moves the value by norm * e * (2 * rms + e).
  const Magnitude &state = block_.magnitude, &given = matrix.part.magnitude;
  const long double count = volume(layout_), rms = std::sqrt(squares_ / count);
  const long double noise =
      norm * (count * state.noise * (2 * rms + state.noise) + kRounding * squares_);
  const long double scale = std::max(norm * squares_, noise);
  const int shift = scale > 0 ? std::ilogb(scale) : 0;
  const auto stored = [&](long double number) {
    const long double scaled = std::ldexp(number, -shift);
    return std::abs(scaled) < 0x1p-100 ? 0.0 : static_cast<double>(scaled);
  };
  Complex element(stored(value.real()), stored(value.imag()));
  Part term{reinterpret_cast<std::byte*>(&element),
            {.exp2 = 2 * state.exp2 + given.exp2 + shift,
             .noise = stored(noise),
             .amplification = state.amplification,
             .roundings = state.roundings + 1}};
  set_extent(term.magnitude, Extent::of(element), 1);
  if (const long double lost = state.lost_log2; std::isfinite(lost) && norm > 0) {
    const long double partner = std::max(std::log2(2 * rms), lost) + 1;
    term.magnitude.lost_log2 = static_cast<float>(lost + partner + std::log2(norm * count) - shift);
  }
  take_underflow_flag();
  const DitherScope of_sum(2);
  add_to(type_, sum, term, 1);
  return multiply_adds;
}

}  // namespace harrow
