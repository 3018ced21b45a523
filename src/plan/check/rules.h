// What the two halves of check_plan() share: check_plan.cc, and operations.cc.
#pragma once

#include <string_view>

#include "base/error.h"
#include "plan/plan.h"

namespace harrow::plan_check {

// Leaves room in 64 bits for bytes, and for sums over values.
inline constexpr double kMostElements = 0x1p56;

inline void require(bool holds, std::string_view rule) {
  if (!holds) throw Corrupt("the plan is invalid: {}", rule);
}

// That they are distinct modes of the program, and not too many to count.
void check_modes(const Program& program, const Modes& modes);

// The network, the modes and the values' own modes must have been checked.
void check_operations(const Network& network, const Program& program);

}  // namespace harrow::plan_check
