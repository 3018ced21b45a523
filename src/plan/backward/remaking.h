// What a new gang must compute again before it can go on from a checkpoint.
//
// A checkpoint leaves out the values that are not Keeping::kSaved. To *remake* those, the gang goes
// through the program up to the checkpoint's position, and repeats only the operations that lead to
// them, reading a saved value when one of those needs it. So at each operation it holds a part of
// what the first gang held there, in the same places, and the memory bound covers it.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/program.h"

namespace harrow::backward {

// For each operation before `position`: whether it is repeated.
std::vector<bool> repeated_operations(const Program& program, std::size_t position);

// Given how long each operation takes: how long remaking takes for a checkpoint after each.
std::vector<double> remaking_seconds(const Program& program, const std::vector<double>& seconds);

}  // namespace harrow::backward
