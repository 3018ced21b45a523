// Doubles in 48 bits each, for exchanges that the links bound. A *group* of 32 shares the exponent
// of its largest, so the error is relative to that, and not to each number.
//
// A random fraction of the group's last place is added before rounding, and taken off again after
// widening (subtractive dither). The error is then spread evenly over one last place, whatever the
// number was. So it has no bias, and two runs with different dithers never make the same error,
// even on a number far below the last place. Zeros stay zeros.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace harrow {

inline constexpr std::size_t kNumbersInGroup = 32;
inline constexpr Bytes kWideGroupBytes = 8 * kNumbersInGroup;
inline constexpr Bytes kNarrowGroupBytes = 6 * kNumbersInGroup + 2;
// A number moves by at most about this share of its group's largest, or else by the second figure.
inline constexpr double kNarrowRounding = 0x1p-47, kLeastNarrowRounding = 0x1p-960;

// Each converts one group of finite numbers. `from` and `to` may overlap, and need no alignment.
struct NarrowKernels {
  using Kernel = void (*)(const std::byte* from, std::byte* to, std::uint64_t seed);

  Kernel narrow;
  Kernel widen;  // With the seed that narrowed it.
};

// They give the same bits on every processor.
NarrowKernels narrow_kernels();

}  // namespace harrow
