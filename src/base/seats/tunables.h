// When a computing thread changes its core. The figures are in journal/decisions/idle-cores.md.
#pragma once

#include <chrono>
#include <cstdint>

namespace harrow::seats {

// A thread moves to a core that has this many fewer threads than its own. With 1, they would only
// swap places.
inline constexpr std::uint32_t kLeastDifference = 2;
// It moves only where a thread has come or gone within this time. Any other core may be busy with
// a program that the table does not know.
inline constexpr std::chrono::milliseconds kFreshFor{8};
// Counts start from nothing this often, so that a thread that was killed or stopped is forgotten.
inline constexpr std::chrono::milliseconds kTerm{1024};

}  // namespace harrow::seats
