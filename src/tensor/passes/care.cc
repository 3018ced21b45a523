#include "tensor/passes/care.h"

#include <optional>

#include "tensor/simd/chunk_copy.h"
#include "tensor/simd/spread.h"

namespace harrow {
namespace {

// The real terms that are not zero: of the longest sum, and of all. The two of a complex factor
// count as one if they have a random phase.
struct TermCounts {
  std::size_t most = 0, all = 0;
};

// It stops once both are above the `enough`.
template <class T>
TermCounts count_terms(const T* factors, std::size_t columns, std::size_t terms, bool turned,
                       TermCounts enough) {
  TermCounts counts;
  for (std::size_t column = 0; column < columns; ++column) {
    std::size_t own = 0;
    for (const T factor : std::span(factors + column * terms, terms)) {
      const int parts = (std::real(factor) != 0) + (std::imag(factor) != 0);
      own += turned ? parts != 0 : parts;
    }
    counts = {std::max(counts.most, own), counts.all + own};
    if (counts.most > enough.most && counts.all > enough.all) break;
  }
  return counts;
}

// Zero if rows are not worth screening, and nothing if no sum has two terms.
std::optional<int> room_in_check(ElementType type, const std::byte* elements, std::size_t columns,
                                 std::size_t terms, const Dither& dither) {
  const TermCounts few{1, kMostUsesOfUnscreenedRow * terms};
  const TermCounts counts = visit_element(type, [&]<class T>(T) {
    return count_terms(reinterpret_cast<const T*>(elements), columns, terms, dither.turned, few);
  });
  if (counts.most <= few.most) return std::nullopt;
  if (counts.all <= few.all) return 0;
  const auto spread_of_column = simd(type).spread_of_column;
  int room = kMostSpreadLog2;
  for (std::size_t column = 0; column < columns; ++column, elements += terms * size_of(type)) {
    room = std::min(room, kMostSpreadLog2 - spread_of_column(elements, terms, dither));
    if (room < kLeastRoomForRows) return 0;
  }
  return room;
}

}  // namespace

Care::Care(ElementType type, const std::byte* elements, std::size_t columns, std::size_t terms,
           std::size_t stretches, const Dither& dither)
    : type_(type) {
  if (dither.small_terms == SmallTerms::kIgnored) return;
  if (dither.role == Role::kAnswer && drops_few(terms, stretches)) return;
  if (lifts(dither, type)) {
    const std::optional<int> room = room_in_check(type, elements, columns, terms, dither);
    if (room) at_most_ = Summation::kLifted;
    room_for_rows_ = room.value_or(0);
  } else if (simd(type).needs_care(elements, columns, terms, dither)) {
    at_most_ = Summation::kCompensated;
  } else if (dither.checks() || terms > kPlainTerms) {
    at_most_ = Summation::kCompensated;
    room_for_rows_ = kMostSpreadLog2 / 2;
  }
}

void Care::include(const Care& other) {
  if (other.at_most_ == Summation::kPlain) return;
  if (at_most_ == Summation::kPlain || other.room_for_rows_ < room_for_rows_) *this = other;
}

bool Care::has_lopsided_rows(const RowProduct& product) const {
  if (at_most_ == Summation::kCompensated) return simd(type_).has_lopsided_rows(product);
  const std::span lines(product.input, product.batch_rows.size() * product.group_rows.size() *
                                           product.inner * product.form.lines);
  return chunk_kernels(type_).spread_log2(lines, room_for_rows_) > room_for_rows_;
}

void Care::multiply(const RowProduct& product, Summation summation) const {
  const SimdKernels& kernels = simd(type_);
  switch (summation) {
    case Summation::kPlain:
      return kernels.multiply_plainly(product);
    case Summation::kLifted:
      return kernels.multiply_lifted(product);
    case Summation::kCompensated:
      return kernels.multiply_carefully(product);
  }
}

}  // namespace harrow
