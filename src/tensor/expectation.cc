#include "tensor/expectation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <complex>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/noise.h"
#include "tensor/scaling.h"

namespace harrow {
namespace {

using Wide = std::complex<long double>;
using Offsets = std::vector<std::uint64_t>;

constexpr Bytes kChunkBytes = 16 * KiB;
constexpr std::size_t kMostOverlaps = 256;  // That one trip through the block makes.
constexpr std::int64_t kMostShift = 4000;   // Of a part. Long doubles hold products of two such.
// Twice the roundings that a term can meet, with 2 for the long doubles, which covers both parts of
// a complex one.
constexpr double kMostError = 2.0 * (OverlapKernel::kMostRoundings + 2) * 0x1p-53;

// It adds a group at a time, so that no sum is long.
class LongSum {
 public:
  void add(Wide term) {
    constexpr std::uint32_t kGroup = 1024;
    group_ += term;
    if (++terms_ % kGroup == 0) total_ += std::exchange(group_, {});
  }
  Wide total() const { return total_ + group_; }

 private:
  Wide total_, group_;
  std::uint32_t terms_ = 0;
};

void extend(Offsets& offsets, std::uint64_t size, std::uint64_t stride) {
  const std::size_t count = offsets.size();
  for (std::uint64_t digit = 1; digit < size; ++digit) {
    for (std::size_t i = 0; i < count; ++i) offsets.push_back(offsets[i] + digit * stride);
  }
}

// Uniform in [-1, 1).
long double draw(Dither dither, std::uint64_t place) {
  return static_cast<std::int64_t>(dither.at(place).seed) * 0x1p-63L;
}

}  // namespace

// Of one block.
class Expectations::Measurement {
 public:
  Measurement(const Expectations& of, std::span<const Part> block, std::span<const Part> matrices,
              const CopyChunk& copy_chunk)
      : of_(of),
        copy_chunk_(copy_chunk),
        block_(block),
        whole_(block.size() == 1 ? block.front().magnitude : whole_of(block)),
        matrices_(matrices),
        doubles_(is_real(of.type_) ? 1 : 2),
        values_(matrices.size()),
        norms_(matrices.size()) {
    for (const Part& part : block) {
      const std::int64_t shift =
          std::clamp<std::int64_t>(part.magnitude.exp2 - whole_.exp2, -kMostShift, kMostShift);
      scales_.push_back(part.magnitude.largest == 0 ? 0
                                                    : std::ldexp(1.0L, static_cast<int>(shift)));
    }
    for (std::uint32_t term = 0; term < matrices.size(); ++term)
      is_real(of.type_) ? list_overlaps<double>(term) : list_overlaps<Complex>(term);
    make_overlaps();
  }

  double multiply_adds() const { return multiply_adds_; }

  Number number(std::size_t term) const {
    const long double norm = norms_[term];
    Wide value = values_[term].total();
    if (const Dither dither = of_.terms_[term].shape.of_all_blocks; dither.checks())
      value +=
          kMostError * norm * squares_ * Wide(draw(dither, 0), doubles_ == 1 ? 0 : draw(dither, 1));

    // The running estimate: an error e of the elements moves the value by norm * e * (2 * rms + e).
    const Magnitude &state = whole_, &given = matrices_[term].magnitude;
    const long double count = of_.elements_, rms = std::sqrt(squares_ / count);
    const long double noise =
        norm * (count * state.noise * (2 * rms + state.noise) + kRounding * squares_);
    const long double scale = std::max(norm * squares_, noise);
    const int shift = scale > 0 ? std::ilogb(scale) : 0;
    const auto stored = [&](long double figure) {
      const long double scaled = std::ldexp(figure, -shift);
      return std::abs(scaled) < 0x1p-100 ? 0.0 : static_cast<double>(scaled);
    };
    Number number{{stored(value.real()), stored(value.imag())},
                  {.exp2 = 2 * state.exp2 + given.exp2 + shift,
                   .noise = stored(noise),
                   .amplification = state.amplification,
                   .roundings = state.roundings + 1}};
    set_extent(number.magnitude, Extent::of(number.element), 1);
    if (const long double lost = state.lost_log2; std::isfinite(lost) && norm > 0) {
      const long double partner = std::max(std::log2(2 * rms), lost) + 1;
      number.magnitude.lost_log2 =
          static_cast<float>(lost + partner + std::log2(norm * count) - shift);
    }
    return number;
  }

 private:
  // Between the elements of one row and of one column of a matrix. It serves the mirrored entry
  // too.
  struct Overlap {
    std::uint32_t term = 0;
    std::uint64_t row = 0, column = 0;  // Offsets in the block.
    std::uint64_t far_row = 0;          // The part of the first that chooses the chunk.
    Complex upper, lower;
    LongSum sum;
  };

  template <class T>
  void list_overlaps(std::uint32_t number) {
    const Term& term = of_.terms_[number];
    const Shape& shape = term.shape;
    // By the value of the diagonal modes, or of the others: offsets in the block and in the matrix.
    Offsets shared{0}, shared_entry{0}, own{0}, row_entry{0}, column_entry{0};
    for (std::size_t i = 0; i < shape.columns.size(); ++i) {
      const std::uint64_t size = shape.columns[i].size;
      const bool is_diagonal = shape.rows[i] == shape.columns[i];
      extend(is_diagonal ? shared : own, size, term.strides[i]);
      extend(is_diagonal ? shared_entry : column_entry, size, shape.column_strides[i]);
      if (!is_diagonal) extend(row_entry, size, shape.row_strides[i]);
    }
    for (std::size_t outer = 0; outer < shared.size(); ++outer) {
      const T* entries = matrices_[number].as<T>() + shared_entry[outer];
      for (std::size_t row = 0; row < own.size(); ++row) {
        long double moduli = 0;
        for (std::size_t column = 0; column < own.size(); ++column) {
          const Complex upper = entries[row_entry[row] + column_entry[column]];
          const Complex lower = entries[row_entry[column] + column_entry[row]];
          if (upper == Complex() && lower == Complex()) continue;
          moduli += std::max(std::abs(Wide(upper)), std::abs(Wide(lower)));
          if (column < row) continue;
          if (overlaps_.size() == kMostOverlaps) make_overlaps();
          const std::uint64_t left = shared[outer] + own[row];
          overlaps_.push_back({number, left, shared[outer] + own[column], left - left % of_.chunk_,
                               upper, column == row ? Complex() : lower});
        }
        norms_[number] = std::max(norms_[number], moduli);
      }
    }
  }

  void make_overlaps() {
    LongSum squares;
    const std::uint64_t end = whole_.largest == 0 ? 0 : of_.elements_;
    for (std::uint64_t start = 0; start < end; start += of_.chunk_) {
      hang_detection::tick();
      const Wide of_chunk = sum_in_chunk(of_.identity_, start, start);
      squares.add(of_chunk);
      const Term* term = nullptr;
      std::uint64_t far = 0;  // The part of `start` that the term's modes make.
      for (Overlap& overlap : overlaps_) {
        if (const Term* own = &of_.terms_[overlap.term]; std::exchange(term, own) != own) {
          far = 0;
          for (const auto [size, stride] : own->far) far += start / stride % size * stride;
        }
        if (overlap.far_row != far) continue;
        const bool is_whole =
            overlap.row == overlap.column && term->far.size() == term->strides.size();
        overlap.sum.add(is_whole ? of_chunk
                                 : sum_in_chunk(*term, start - far + overlap.row,
                                                start - far + overlap.column));
      }
    }
    squares_ = squares.total().real();
    for (const Overlap& one : overlaps_) {
      const Wide sum = one.sum.total();
      values_[one.term].add(Wide(one.upper) * sum + Wide(one.lower) * std::conj(sum));
    }
    overlaps_.clear();
  }

  struct Copy {
    std::uint64_t first = UINT64_MAX;
    std::vector<double> numbers;
  };

  const double* numbers_at(std::uint64_t element, Copy& copy) {
    const double* const stored =
        block_[element / of_.part_].as<double>() + doubles_ * (element % of_.part_);
    if (!copy_chunk_) return stored;
    const std::uint64_t within = element % of_.chunk_;
    if (std::exchange(copy.first, element - within) != element - within) {
      copy.numbers.resize(doubles_ * of_.chunk_);
      copy_chunk_(copy.first, of_.chunk_, stored - doubles_ * within, copy.numbers);
    }
    return copy.numbers.data() + doubles_ * within;
  }

  Wide sum_in_chunk(const Term& term, std::uint64_t left, std::uint64_t right) {
    const std::uint64_t left_part = left / of_.part_, right_part = right / of_.part_;
    const double* const first = numbers_at(left, copies_[0]);
    const double* const second =
        numbers_at(right, copies_[left / of_.chunk_ != right / of_.chunk_]);
    const auto sum = left == right ? term.kernel.of_one : term.kernel.of_two;
    Wide total;
    for (std::span rest(term.starts); !rest.empty();) {
      const std::size_t count = std::min(rest.size(), OverlapKernel::kMostStarts);
      total += sum(first, second, rest.first(count));
      rest = rest.subspan(count);
    }
    // A complex square takes half a multiply-add.
    multiply_adds_ +=
        static_cast<double>(term.starts.size() * term.kernel.width) * (doubles_ == 1   ? 1
                                                                       : left == right ? 0.25
                                                                                       : 0.5);
    return total * (scales_[left_part] * scales_[right_part]);
  }

  const Expectations& of_;
  const CopyChunk& copy_chunk_;
  std::array<Copy, 2> copies_;  // Of the chunk in hand, and of its partner.
  const std::span<const Part> block_;
  const Magnitude whole_;
  std::vector<long double> scales_;  // By part, for the exponent of the whole.
  const std::span<const Part> matrices_;
  const std::uint64_t doubles_;  // In an element.
  std::vector<Overlap> overlaps_;
  std::vector<LongSum> values_;
  std::vector<long double>
      norms_;                // Of each matrix's moduli: no less than its largest singular value.
  long double squares_ = 0;  // Of the stored elements.
  double multiply_adds_ = 0;
};

Expectations::Expectations(ElementType type, const Modes& layout, std::size_t part_modes,
                           std::vector<Shape> shapes)
    : type_(type),
      elements_(volume(layout)),
      part_(volume(Modes(layout.begin() + part_modes, layout.end()))) {
  HARROW_CHECK(type == in_double(type));
  for (const Mode mode : layout | std::views::drop(part_modes) | std::views::reverse) {
    if (chunk_ * mode.size * size_of(type) > kChunkBytes) break;
    chunk_ *= mode.size;
  }
  identity_ = term_for({}, layout);
  for (Shape& shape : shapes) terms_.push_back(term_for(std::move(shape), layout));
}

Expectations::Term Expectations::term_for(Shape shape, const Modes& layout) const {
  Term term;
  std::vector<Axis> near;
  const std::uint64_t doubles = is_real(type_) ? 1 : 2;
  std::uint64_t run = chunk_;
  for (const Mode mode : shape.columns) {
    const auto place = std::ranges::find(layout, mode);
    HARROW_CHECK(place != layout.end());
    const std::uint64_t stride = term.strides.emplace_back(volume(Modes(place + 1, layout.end())));
    (stride < chunk_ ? near : term.far).push_back({mode.size, stride});
    run = std::min(run, stride);
  }
  term.kernel = overlap_kernel(type_, run * doubles);
  for (std::uint64_t first = 0; first < chunk_; first += run) {
    if (std::ranges::any_of(near, [&](Axis axis) { return first / axis.stride % axis.size != 0; }))
      continue;
    for (std::uint64_t done = 0; done < run * doubles; done += term.kernel.width)
      term.starts.push_back(static_cast<std::uint16_t>(first * doubles + done));
  }
  term.shape = std::move(shape);
  return term;
}

double Expectations::measure(std::span<const Part> block, std::span<const Part> matrices,
                             std::span<Number> numbers, const CopyChunk& copy_chunk) const {
  HARROW_CHECK(matrices.size() == terms_.size() && numbers.size() == terms_.size());
  const Measurement measurement(*this, block, matrices, copy_chunk);
  for (std::size_t term = 0; term < numbers.size(); ++term)
    numbers[term] = measurement.number(term);
  take_underflow_flag();  // Squares that small are far within kMostError.
  return measurement.multiply_adds();
}

}  // namespace harrow
