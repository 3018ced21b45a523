// A generated kernel: machine code that multiplies rows by a matrix of one exact size.
//
// It works in *turns*, each of a few groups of rows. A turn first reads its rows once, to fetch,
// weigh and screen them. It then makes their sums for a block of columns at a time, in registers,
// with the arithmetic of simd/block.inc, and writes and measures them.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "tensor/simd/simd.h"

namespace harrow::generated {

// For a complex element times a complex factor. A real factor takes one for each part.
enum class Multiplications : std::uint8_t { kOne, kThree, kFour };

// What a kernel does besides multiplying. It is compared for every chunk, and so fits a register.
struct Duties {
  bool operator==(const Duties&) const = default;

  std::uint16_t read_requests : 6, write_requests : 6;  // Lines that it requests with each term.
  std::uint16_t fetches : 1;                            // It copies its rows from a tensor.
  std::uint16_t delivers : 1;                           // It writes into a tensor.
  std::uint16_t screens : 1;   // It looks for rows that a check finds lopsided.
  std::uint16_t measures : 1;  // It finds the extent of its output.
};

// The parts of a small matrix that are zero. Bit [column][term] stands for one element.
struct Zeros {
  bool operator==(const Zeros&) const = default;

  std::uint64_t real = 0, imaginary = 0;
};

// All that decides a kernel's code.
struct KernelSpec {
  bool operator==(const KernelSpec&) const = default;

  // With AVX-512, all the rows and sums of two groups fit the registers, up to so many of each.
  static constexpr int kMostHeld = 8;
  bool holds_rows() const {
    return vector_bytes == kRowBytes && groups == 2 && inner <= kMostHeld && columns <= kMostHeld;
  }

  int registers() const { return vector_bytes == kRowBytes ? 32 : 16; }
  int vectors() const { return groups * static_cast<int>(kRowBytes) / vector_bytes; }  // In a term.
  int halves() const { return (vectors() + 1) / 2; }  // Their parts' differences fill so many.

  // The most columns whose sums fit the registers, beside their factors or their rows.
  int widest_block() const {
    constexpr int kLeastSpare = 4;
    int width = (registers() - kLeastSpare) / vectors();
    while (width * vectors() + std::min(width, vectors()) >= registers()) --width;
    return width;
  }

  Zeros zeros;  // Heeded only if it holds its rows.
  std::int32_t inner = 0, columns = 0;
  std::uint16_t stretch = 0;  // Terms that are summed from zero, before they join the total.
  std::uint8_t groups = 0;    // In a turn.
  std::uint8_t vector_bytes = 0;
  ElementType element = ElementType::kComplex128;  // Of the rows.
  Multiplications multiplications = Multiplications::kOne;
  Duties duties{};
};

// One part of a tensor. An element is at `origin` plus its whole location times its size.
struct PartAddress {
  std::uintptr_t origin;
  alignas(double) std::byte scale[sizeof(double)];  // In the run's precision.
};

// Rows that are each one stretch of a tensor: at the sum of `start`, the location of their group,
// and that of their term or column.
struct TensorRows {
  const PartAddress* parts = nullptr;
  Location start = 0;
  const Location* groups = nullptr;
  const Location* within = nullptr;
};

// Walks a list of addresses at any pace: `place` is an entry's own address over 8, in fixed point.
struct RequestCursor {
  static constexpr int kFractionBits = 16;

  std::uint64_t place, pace, offset;
};

// A kernel's arguments and its scratch memory. It leaves the rows, the groups and the requests
// advanced, so that another kernel can go on from there.
struct KernelCall {
  static constexpr int kDifferenceRows = 2 * kMostRowTermsForThree, kChains = 3;

  const Row* rows;
  const std::byte *matrix, *shared;
  std::byte* output;
  const RowOffset *group_rows, *column_rows;
  std::uint64_t turns, blocks_left;
  const double* weights;  // Null unless the rows are to be weighed. Only for doubles.
  TensorRows source, target;
  RequestCursor requests[2];

  // Each is a vector, with a figure for each of its places. Sums of squares start from `floor`.
  Row floor, read_squares, weighted_squares, squares[kChains], largest;
  // Of the doubles that were read, but for zeros: their high words, with the sign shifted out.
  Row most, least;

  Row differences[kDifferenceRows], earlier_sums[32];
};

using Kernel = void (*)(KernelCall*);

// Code that runs at any address. It is valid until the next call, and so for one thread at a time.
std::span<const std::byte> assemble(const KernelSpec& spec);

}  // namespace harrow::generated
