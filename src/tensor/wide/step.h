// What every wide step needs around its kernel: its tables, its matrix, and a check's noise.
#pragma once

#include <vector>

#include "tensor/dither.h"
#include "tensor/wide/kernel.h"

namespace harrow::wide {

// The real numbers in an element.
constexpr std::uint64_t parts_of(ElementType type) {
  return is_real(type) ? 1 : 2;
}

// A tensor's parts, to be read with this exponent.
std::vector<Stored> read_with(std::span<const Part> parts, std::int64_t exp2);
// The same, to be written.
std::vector<Stored> as_stored(std::span<const Part> parts);

// The same true values, with the largest between 1 and 2.
Magnitude at_level_of_one(const Magnitude& magnitude);

// From the location of an element to that of its first real number.
constexpr Location in_numbers(Location location, std::uint64_t parts) {
  return location + (parts - 1) * offset_of(location);
}

// Some consecutive iterations of loops.
struct Span {
  const Loops& loops;
  std::uint64_t first = 0;
  std::uint64_t count = iterations(loops);
};

// The locations of a span's real numbers in one of its layouts, in place of what `into` holds.
void list_numbers(const Span& span, std::size_t layout, std::uint64_t parts,
                  std::vector<Location>& into);
// Likewise of each element's first number alone, with `start` added.
void list_elements(const Span& span, std::size_t layout, std::uint64_t parts, Location start,
                   std::vector<Location>& into);

// Rows of scratch memory for so many real matrices, and their places in it.
std::uint64_t rows_for_matrices(std::uint64_t matrices, std::uint64_t terms, std::uint64_t columns);
Matrices matrices_at(Row* scratch, std::uint64_t matrices, std::uint64_t terms);

// Packs the matrix whose elements begin at the sums of `terms` and `columns`, as the one with this
// number. The tensor must be read with its largest entry near 2^kMatrixLevelLog2. Returns the
// elements' squares, at the level of 1.
double pack(std::span<const Stored> tensor, std::span<const Location> terms,
            std::span<const Location> columns, std::uint64_t parts, std::uint64_t number,
            Matrices& into);

// As in Sums, for a run with this dither.
double noise_of(const Dither& dither);

// Whether this thread has underflowed since it last asked. If so, a check adds noise to these rows,
// to stand for what they may have lost: see dither.h. The loss has been enlarged by 2^boost_log2.
bool cover_any_underflow(std::span<Row> rows, const Dither& dither, std::int64_t boost_log2);

}  // namespace harrow::wide
