// Saving goes before computing, so a gang whose saves outlast the interval would do little else.
#pragma once

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::schedule {

// From the start of one save to that of the next, if the last took `cost`, and the gang had by then
// worked on its assignment for `worked`. Slow saves get a rest between them, which is short beside
// that. An assignment's first save gets none, or short ones might never be saved again.
inline Seconds time_between_saves(Seconds interval, Seconds cost, Seconds worked) {
  if (cost < kSlowSave || worked == Seconds{}) return interval;
  const Seconds rest = std::min(kRestsPerSave * cost, kMostShareOfRest * worked);
  return std::max(interval, std::min(cost + rest, kMostTimeWithARest));
}

}  // namespace harrow::schedule
