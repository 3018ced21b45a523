// The dealer's tunables. journal/decisions/dealing-while-running.md has the measurements.
#pragma once

#include "base/units.h"

namespace harrow::dealing {

// A member takes at most so many times its first share. One slow member is relieved by a few
// percent more for each of the others, and the memory is kept from planning all the while.
inline constexpr double kMostGrowth = 1.25;
inline constexpr std::uint64_t kUnitsPerBlock = 64;
inline constexpr double kRoomPrecision = 1.0 / 128;

// A review costs about two votes, and comes after at least this much work.
inline constexpr Seconds kLeastSpell{1};
// What the latest spell counts for in a member's cost.
inline constexpr double kWeightOfSpell = 0.4;
// New shares must promise to save this share of the gang's time.
inline constexpr double kLeastGain = 0.04;

// If no member's load explains this share of a spell, the links are taken to need all of the spell.
inline constexpr double kWaitingForLinks = 0.4;
// A move completes no step and cannot be saved, and a job must do a step within 60 s. A slow member
// that needs a longer one is left to the coordinator.
inline constexpr Seconds kLongestMove{15};

}  // namespace harrow::dealing
