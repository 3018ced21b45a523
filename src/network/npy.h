// One array in numpy's .npy format, read from a stream.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"
#include "network/memory_budget.h"

namespace harrow {

// Fills the span with the stream's next bytes, or throws.
using ByteSource = std::function<void(std::span<std::byte>)>;

struct NpyHeader {
  bool big_endian = false;
  char kind = 'c';             // numpy's: b, i, u, f, c for numbers, and S, U for text.
  std::uint64_t width = 16;    // The number after the kind: bytes, but characters for U.
  bool fortran_order = false;  // The first axis varies fastest.
  std::vector<std::uint64_t> shape;
};

// These throw Refused, with a message that continues a sentence about the array.
NpyHeader read_npy_header(const ByteSource& source);
void read_npy_numbers(const NpyHeader& header, const ByteSource& source, std::span<Complex> into);
std::string read_npy_text(const NpyHeader& header, const ByteSource& source, MemoryBudget& budget);

}  // namespace harrow
