#include "plan/layout/bundles.h"

#include <algorithm>
#include <unordered_map>

#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

constexpr double kRounding = 1 + 1e-9;

// A step that widens the tensor would make the steps that it overtakes dearer. With the next few it
// may leave the width as it was, and then they can move as one.
std::size_t bundle_end(std::span<const StemStep> steps, std::size_t begin) {
  double growth = 1;
  for (std::size_t i = begin; i < std::min(steps.size(), begin + kMostBundledSteps); ++i) {
    growth *= steps[i].growth();
    if (growth <= kRounding) return i + 1;
  }
  return begin + 1;
}

// A mode's adder comes first and its summer last. The steps that only keep it commute.
void link_by_modes(std::vector<Bundle>& bundles, std::span<const StemStep> steps) {
  struct Users {
    std::optional<BundleId> adder;
    std::vector<BundleId> keepers;
  };
  std::unordered_map<std::uint32_t, Users> users;
  for (BundleId id = 0; id < bundles.size(); ++id) {
    Bundle& bundle = bundles[id];
    const auto follow = [&](std::optional<BundleId> earlier) {
      if (earlier && *earlier != id) bundle.earlier.push_back(*earlier);
    };
    for (const StemStep& step : steps.subspan(bundle.begin, bundle.end - bundle.begin)) {
      for (Mode mode : step.added) users[mode.id].adder = id;
      for (Mode mode : step.kept) {
        follow(users[mode.id].adder);
        users[mode.id].keepers.push_back(id);
      }
      for (Mode mode : step.summed) {
        const Users& before = users[mode.id];
        if (before.adder != id) bundle.touched.push_back({mode, before.adder});
        follow(before.adder);
        std::ranges::for_each(before.keepers, follow);
        users.erase(mode.id);
      }
    }
  }
}

// One that widens the tensor overtakes none, and none overtakes one that narrows it.
void link_by_growth(std::vector<Bundle>& bundles) {
  BundleId since_widening = 0;
  std::optional<BundleId> narrowing;
  for (BundleId id = 0; id < bundles.size(); ++id) {
    Bundle& bundle = bundles[id];
    if (narrowing) bundle.earlier.push_back(*narrowing);
    if (bundle.growth * kRounding < 1) narrowing = id;
    if (bundle.growth <= kRounding) continue;
    for (; since_widening < id; ++since_widening) bundle.earlier.push_back(since_widening);
  }
}

}  // namespace

std::vector<Bundle> make_bundles(std::span<const StemStep> steps) {
  std::vector<Bundle> bundles;
  double size = 1;
  for (std::size_t begin = 0; begin < steps.size(); begin = bundles.back().end) {
    Bundle bundle{.begin = begin, .end = bundle_end(steps, begin), .widest = size};
    for (const StemStep& step : steps.subspan(begin, bundle.end - begin)) {
      bundle.growth *= step.growth();
      bundle.widest = std::max(bundle.widest, size * bundle.growth);
    }
    size *= bundle.growth;
    bundles.push_back(std::move(bundle));
  }
  link_by_modes(bundles, steps);
  link_by_growth(bundles);
  return bundles;
}

}  // namespace harrow::layout
