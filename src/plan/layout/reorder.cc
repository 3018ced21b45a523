#include "plan/layout/reorder.h"

#include <algorithm>

#include "plan/layout/light_cones.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

using Stretch = std::vector<BundleId>;

// A beam search for the fewest stretches. The longest one now may leave only short ones next.
class Scheduler {
 public:
  Scheduler(std::span<const Bundle> bundles, double capacity)
      : bundles_(bundles), capacity_(capacity) {}

  std::vector<Stretch> stretches() {
    while (beam_.front().progress.count() < bundles_.size()) extend();
    std::vector<Stretch> stretches;
    for (std::size_t link = beam_.front().link; link != 0; link = trail_[link].before) {
      stretches.push_back(std::move(trail_[link].stretch));
    }
    std::ranges::reverse(stretches);
    return stretches;
  }

 private:
  struct Link {
    std::size_t before = 0;
    Stretch stretch;
  };

  struct Schedule {
    Progress progress;
    std::size_t link = 0;  // Of its last stretch.
  };

  // Keeps the schedules with one stretch more that have come farthest, the farthest first.
  void extend() {
    std::vector<std::pair<Progress, Link>> moves;
    for (const Schedule& schedule : beam_) {
      for (Stretch& stretch : LightCones(bundles_, schedule.progress, capacity_).stretches()) {
        Progress after = schedule.progress;
        after.advance(bundles_, stretch);
        moves.emplace_back(after, Link{schedule.link, std::move(stretch)});
      }
    }
    std::ranges::stable_sort(moves, std::greater(),
                             [](const auto& move) { return move.first.count(); });
    beam_.clear();
    for (auto& [progress, link] : moves) {
      if (beam_.size() == kScheduleBeam) break;
      if (std::ranges::count(beam_, progress, &Schedule::progress) > 0) continue;
      beam_.push_back({progress, trail_.size()});
      trail_.push_back(std::move(link));
    }
  }

  std::span<const Bundle> bundles_;
  double capacity_ = 0;
  std::vector<Schedule> beam_ = {Schedule()};
  std::vector<Link> trail_ = {Link()};
};

}  // namespace

void gather_local_steps(std::span<StemStep> steps, std::span<const double> capacities) {
  if (steps.size() < 3 || capacities.empty()) return;
  const std::vector<Bundle> bundles = make_bundles(steps);
  std::vector<StemStep> ordered;
  ordered.reserve(steps.size());
  for (const Stretch& stretch : Scheduler(bundles, capacities.front()).stretches()) {
    const std::size_t begin = ordered.size();
    for (BundleId id : stretch) {
      std::move(steps.begin() + bundles[id].begin, steps.begin() + bundles[id].end,
                std::back_inserter(ordered));
    }
    gather_local_steps(std::span(ordered).subspan(begin), capacities.subspan(1));
  }
  std::ranges::move(ordered, steps.begin());
}

}  // namespace harrow::layout
