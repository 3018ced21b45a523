// A generated kernel: machine code for a RowProduct of one exact size.
//
// Complex rows have their parts apart, so a product is one, three or four real ones, with no
// shuffle. The kernel works in *turns* of a few groups, and makes their sums for a *block* of
// columns at a time, in registers. Its plain sums are those of simd/block.inc, bit for bit.
// A lifted kernel always takes four real products, even if the matrix was rewritten for three.
#pragma once

#include <cstdint>
#include <span>

#include "tensor/simd/simd.h"

namespace harrow::generated {

// For a complex element times a complex factor. A real factor takes one for each part.
enum class Multiplications : std::uint8_t { kOne, kThree, kFour };

// Whether the sums are those of tensor/lift.h, and how many real products go into each of its
// terms.
enum class Lifting : std::uint8_t { kNone, kSingly, kInPairs };

// The parts of a small matrix that are zero. Bit [column][term] stands for one element.
struct Zeros {
  bool operator==(const Zeros&) const = default;

  std::uint64_t real = 0, imaginary = 0;
};

struct KernelCall;

// All that decides a kernel's code.
struct KernelSpec {
  using Kernel = void (*)(KernelCall*);

  static constexpr int kMostHeight = 4;

  bool operator==(const KernelSpec&) const = default;

  int registers() const { return vector_bytes == kRowBytes ? 32 : 16; }

  // The vectors of a row that one real product multiplies.
  int vectors() const {
    return multiplications == Multiplications::kOne ? row_bytes / vector_bytes : 1;
  }

  // The real products that a sum takes at a time.
  int together() const { return lifting == Lifting::kInPairs ? 2 : 1; }

  // The terms of a lifted sum, for each one of the matrix.
  int links() const { return multiplications == Multiplications::kOne ? 1 : 2 / together(); }

  Zeros zeros;
  std::uint16_t inner = 0, columns = 0, groups = 0, stretches = 1, row_bytes = kRowBytes;
  std::uint16_t vector_bytes = 0;
  Lifting lifting = Lifting::kNone;
  std::uint8_t height = 0, width = 0;  // The most groups in a turn, and columns in a block.
  Multiplications multiplications = Multiplications::kOne;
};

// A kernel's arguments, as in RowProduct, which it changes. Then its scratch memory.
struct KernelCall {
  const Row* input;
  const std::byte *matrix, *shared;
  Row* output;
  const RowOffset *batch_rows, *group_rows, *column_rows;
  std::uint64_t batches;
  const std::byte* const* lines;
  std::uint64_t line_count;
  const double* shares;  // These two are those of a Lift, if the kernel lifts.
  std::uint64_t lift_state;

  std::uint64_t batch_output, request_sites, turns_left, blocks_left;
  Row shared_sums[32];
};

using Kernel = KernelSpec::Kernel;

// Code that runs at any address. It is valid until the next call, and so for one thread at a time.
std::span<const std::byte> assemble(const KernelSpec& spec);

}  // namespace harrow::generated
