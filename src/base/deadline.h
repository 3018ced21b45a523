// Waits are given in Seconds, but timers take whole ticks of the Clock.
#pragma once

#include "base/units.h"

namespace harrow {

inline Clock::time_point deadline_after(Seconds time, Clock::time_point start = Clock::now()) {
  return start + std::chrono::duration_cast<Clock::duration>(time);
}

}  // namespace harrow
