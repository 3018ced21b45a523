// The *spread* of some numbers is the power of two within which they lie, but for zeros.
#pragma once

#include "tensor/tunables.h"

namespace harrow {

// The terms of a check's plain sum span at most this. Where both its factors are measured, one may
// use what the other leaves. In the answer a factor counts as having no spread unless it is
// lopsided, and then as having too much.
inline constexpr int kMostSpreadLog2 = 36, kTooSpread = kMostSpreadLog2 + 1;
static_assert(kLopsidedInChecks * kLopsidedInChecks == std::uint64_t{1} << kMostSpreadLog2);

}  // namespace harrow
