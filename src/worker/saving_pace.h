// Saving goes before computing, so a gang whose saves outlast the interval would do little else.
#pragma once

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::schedule {

// From the start of one save to that of the next, if the last took `cost`, and the gang had by then
// worked on its assignment for `worked`. Slow saves get a rest between them, which is short beside
// that. An assignment's first save gets none, or short ones might never be saved again.
// One save that a failure has held up starves nothing, and leaves much unsaved. So a very slow one
// gets a rest only by the time that the save before it took, `earlier`.
inline Seconds time_between_saves(Seconds interval, Seconds cost, Seconds earlier, Seconds worked) {
  if (cost < kSlowSave || worked == Seconds{}) return interval;
  const Seconds rest = std::min(kRestsPerSave * cost, kMostShareOfRest * worked);
  const Seconds latest =
      std::max(kMostTimeWithARest, cost + kLeastRestPerSave * std::min(cost, earlier));
  return std::max(interval, std::min(cost + rest, latest));
}

// A member's work has been `stopped` for so long by its last save, whether for memory or for its
// disk. For how long it must then go on before the next, if it had `worked` so long at the
// assignment before. That bounds the share of its time that saves take, whatever the interval.
// The rest is work at risk, so it is at most half of what has been done, and never long.
inline Seconds work_owed(Seconds stopped, Seconds worked) {
  constexpr double kWorkPerStop = 9;
  if (stopped < kSlowSave) return {};
  return std::min({kWorkPerStop * stopped, worked, kMostTimeWithARest});
}

// Whether a gang may compute on while a slow disk takes its capture, if the last one took `cost`,
// which is zero unless it was saved. It must not outrun its saves to the end of its range, which
// would leave all its work at risk.
inline bool may_run_ahead_of_save(Seconds cost, Seconds work_left) {
  return cost > Seconds{} && 2 * cost <= work_left;
}

// A checkpoint that is due waits for a place that is at most half as wide, such as the end of a
// lattice's row. It waits as long as a slow disk would need for the difference, but for no more
// than a part of the shortest usual notice.
inline constexpr Seconds kLongestWaitForANarrowPlace = kMostTimeBetweenPlaces / 2;
inline constexpr double kSlowSavingRate = kAssumedCheckpointRate / 2;

inline bool is_worth_waiting(Seconds wait, double bytes_here, double bytes_there) {
  return 2 * bytes_there <= bytes_here && wait <= kLongestWaitForANarrowPlace &&
         wait.count() * kSlowSavingRate <= bytes_here - bytes_there;
}

}  // namespace harrow::schedule
