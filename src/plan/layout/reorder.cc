#include "plan/layout/reorder.h"

#include <algorithm>
#include <memory>

#include "plan/layout/light_cones.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

using Stretch = std::vector<BundleId>;

// Some stretches, one after the other.
struct Schedule {
  std::vector<bool> done;
  std::size_t count = 0;  // Of those done.
  std::vector<std::shared_ptr<const Stretch>> stretches;
};

// The schedules with one stretch more that have come farthest, the farthest first.
std::vector<Schedule> extend(const std::vector<Schedule>& beam, std::span<const Bundle> bundles,
                             double capacity) {
  std::vector<std::pair<const Schedule*, Stretch>> moves;
  for (const Schedule& schedule : beam) {
    for (Stretch& stretch : LightCones(bundles, schedule.done, capacity).stretches()) {
      moves.emplace_back(&schedule, std::move(stretch));
    }
  }
  std::ranges::stable_sort(moves, std::greater(),
                           [](const auto& move) { return move.first->count + move.second.size(); });
  std::vector<Schedule> next;
  for (auto& [before, stretch] : moves) {
    if (next.size() == kScheduleBeam) break;
    std::vector<bool> done = before->done;
    for (BundleId id : stretch) done[id] = true;
    if (std::ranges::count(next, done, &Schedule::done) > 0) continue;
    next.push_back({std::move(done), before->count + stretch.size(), before->stretches});
    next.back().stretches.push_back(std::make_shared<const Stretch>(std::move(stretch)));
  }
  return next;
}

}  // namespace

void gather_local_steps(std::span<StemStep> steps, std::span<const double> capacities) {
  if (steps.size() < 3 || capacities.empty()) return;
  const std::vector<Bundle> bundles = make_bundles(steps);
  std::vector<Schedule> beam{{.done = std::vector<bool>(bundles.size())}};
  while (beam.front().count < bundles.size()) beam = extend(beam, bundles, capacities.front());

  std::vector<StemStep> ordered;
  ordered.reserve(steps.size());
  for (const auto& stretch : beam.front().stretches) {
    const std::size_t begin = ordered.size();
    for (BundleId id : *stretch) {
      std::move(steps.begin() + bundles[id].begin, steps.begin() + bundles[id].end,
                std::back_inserter(ordered));
    }
    gather_local_steps(std::span(ordered).subspan(begin), capacities.subspan(1));
  }
  std::ranges::move(ordered, steps.begin());
}

}  // namespace harrow::layout
