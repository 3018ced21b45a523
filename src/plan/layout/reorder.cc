#include "plan/layout/reorder.h"

#include <algorithm>
#include <optional>
#include <random>
#include <ranges>
#include <unordered_map>

#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

// Sizes are products of ratios, so equal ones may differ by up to this factor.
constexpr double kNearlyOne = 1 + 1e-9;

// Consecutive steps that move together. Sizes are relative to the tensor before the first step.
struct Bundle {
  std::size_t begin = 0;
  std::size_t end = 0;
  double size_before = 1;
  double growth = 1;
  double rise = 1;  // Its widest tensor over the one before it.
  Modes touched;    // Older modes that it sums.
  Modes kept;       // Older modes that it only reads. They must be in a tile, but not in a block.
  std::vector<std::uint32_t> followers;  // Bundles that must come after it.
  std::uint32_t waiting_for = 0;
};

// A step that widens the tensor would make the steps that it overtakes dearer. With the next few it
// may leave the width as it was, and then they can move as one.
std::size_t bundle_end(std::span<const StemStep> steps, std::size_t begin) {
  double growth = 1;
  for (std::size_t i = begin; i < std::min(steps.size(), begin + kMostBundledSteps); ++i) {
    growth *= steps[i].growth();
    if (growth <= kNearlyOne) return i + 1;
  }
  return begin + 1;
}

std::vector<Bundle> make_bundles(std::span<const StemStep> steps) {
  std::vector<Bundle> bundles;
  double size = 1;
  for (std::size_t begin = 0; begin < steps.size(); begin = bundles.back().end) {
    Bundle bundle{.begin = begin, .end = bundle_end(steps, begin), .size_before = size};
    Modes added;
    for (const StemStep& step : steps.subspan(begin, bundle.end - begin)) {
      for (Mode mode : step.summed) {
        if (std::ranges::find(added, mode) == added.end()) bundle.touched.push_back(mode);
      }
      bundle.kept = followed_by(without(bundle.kept, step.kept), without(step.kept, added));
      added.insert(added.end(), step.added.begin(), step.added.end());
      bundle.growth *= step.growth();
      bundle.rise = std::max(bundle.rise, bundle.growth);
    }
    bundle.kept = without(bundle.kept, bundle.touched);
    size *= bundle.growth;
    bundles.push_back(std::move(bundle));
  }
  return bundles;
}

// A mode's adder comes first and its summer last. The steps that only keep it commute.
void link(std::vector<Bundle>& bundles, std::span<const StemStep> steps) {
  struct Users {
    std::optional<std::uint32_t> adder;
    std::vector<std::uint32_t> keepers;
  };
  std::unordered_map<std::uint32_t, Users> users;
  for (std::uint32_t id = 0; id < bundles.size(); ++id) {
    const auto follow = [&](std::optional<std::uint32_t> earlier) {
      if (!earlier || *earlier == id) return;
      bundles[*earlier].followers.push_back(id);
      ++bundles[id].waiting_for;
    };
    for (std::size_t i = bundles[id].begin; i < bundles[id].end; ++i) {
      for (Mode mode : steps[i].added) users[mode.id].adder = id;
      for (Mode mode : steps[i].kept) {
        follow(users[mode.id].adder);
        users[mode.id].keepers.push_back(id);
      }
      for (Mode mode : steps[i].summed) {
        follow(users[mode.id].adder);
        for (std::uint32_t keeper : users[mode.id].keepers) follow(keeper);
        users.erase(mode.id);
      }
    }
  }
}

// Bundles that touch little together, as they are being gathered.
struct Stretch {
  std::vector<std::uint32_t> taken;
  std::vector<std::uint32_t> ready;  // Ascending, so the first is the earliest bundle left.
  double size = 1;                   // Of the running tensor after it.
  Modes local;                       // The live modes that it has added.
  double local_elements = 1;
  double widest = 1;  // Of its tensors, without their spectators.

  // By what factor the bundle enlarges the part of the tensor that the stretch touches.
  double price(const Bundle& bundle) const {
    double factor = 1;
    for (Mode mode : bundle.touched) factor *= contains(local, mode) ? 1 : mode.size;
    return factor;
  }

  double widest_with(const Bundle& bundle, double price) const {
    return price * std::max(widest, local_elements * bundle.rise);
  }

  bool may_take(std::uint32_t id, const Bundle& bundle) const {
    const bool may_overtake =
        bundle.growth <= kNearlyOne && size <= bundle.size_before * kNearlyOne;
    return may_overtake || id == ready.front();
  }
};

// Grows each stretch several times over, breaking ties at random, and keeps the longest.
class Scheduler {
 public:
  Scheduler(std::span<const StemStep> steps, double capacity)
      : steps_(steps), capacity_(capacity), bundles_(make_bundles(steps)) {
    link(bundles_, steps);
    for (Bundle& bundle : bundles_) {
      if (capacity > kTileElements) bundle.kept.clear();
      bundle.touched = followed_by(bundle.touched, bundle.kept);
    }
  }

  // The steps of each stretch, by their old numbers.
  std::vector<std::vector<std::size_t>> stretches() {
    Stretch start;
    for (std::uint32_t id = 0; id < bundles_.size(); ++id) {
      if (bundles_[id].waiting_for == 0) start.ready.push_back(id);
    }
    std::vector<std::vector<std::size_t>> stretches;
    while (!start.ready.empty()) {
      Stretch longest = longest_from(start);
      std::vector<std::size_t>& order = stretches.emplace_back();
      for (std::uint32_t id : longest.taken) {
        for (std::uint32_t follower : bundles_[id].followers) --bundles_[follower].waiting_for;
        for (std::size_t i = bundles_[id].begin; i < bundles_[id].end; ++i) order.push_back(i);
      }
      start = {.ready = std::move(longest.ready), .size = longest.size};
    }
    return stretches;
  }

 private:
  Stretch longest_from(const Stretch& start) {
    had_choice_ = false;
    Stretch longest = grow(start, 0);
    for (int attempt = 1; attempt < kStretchAttempts && had_choice_; ++attempt) {
      Stretch stretch = grow(start, kStretchNoise);
      if (stretch.taken.size() > longest.taken.size()) longest = std::move(stretch);
    }
    return longest;
  }

  // Leaves the bundles as they were.
  Stretch grow(Stretch stretch, double noise) {
    while (const std::optional<std::uint32_t> id = cheapest(stretch, noise)) take(stretch, *id);
    if (stretch.taken.empty()) take(stretch, stretch.ready.front());
    for (std::uint32_t id : stretch.taken) {
      for (std::uint32_t follower : bundles_[id].followers) ++bundles_[follower].waiting_for;
    }
    return stretch;
  }

  std::optional<std::uint32_t> cheapest(const Stretch& stretch, double noise) {
    std::optional<std::uint32_t> best;
    double best_price = 0;
    for (std::uint32_t id : stretch.ready | std::views::take(kMostReadySteps)) {
      const Bundle& bundle = bundles_[id];
      if (!stretch.may_take(id, bundle)) continue;
      double price = stretch.price(bundle);
      if (stretch.widest_with(bundle, price) > capacity_) continue;
      if (price == 1) return id;
      price *= 1 + noise * random_() / random_.max();
      if (best) had_choice_ = true;
      if (best && price >= best_price) continue;
      best = id;
      best_price = price;
    }
    return best;
  }

  void take(Stretch& stretch, std::uint32_t id) {
    const Bundle& bundle = bundles_[id];
    stretch.taken.push_back(id);
    stretch.widest = stretch.widest_with(bundle, stretch.price(bundle));
    stretch.size *= bundle.growth;
    for (Mode mode : bundle.kept) {
      if (!contains(stretch.local, mode)) stretch.local.push_back(mode);
    }
    for (const StemStep& step : steps_.subspan(bundle.begin, bundle.end - bundle.begin)) {
      for (Mode mode : step.summed) std::erase(stretch.local, mode);
      stretch.local.insert(stretch.local.end(), step.added.begin(), step.added.end());
    }
    stretch.local_elements = elements_of(stretch.local);
    std::erase(stretch.ready, id);
    for (std::uint32_t follower : bundle.followers) {
      if (--bundles_[follower].waiting_for > 0) continue;
      stretch.ready.insert(std::ranges::lower_bound(stretch.ready, follower), follower);
    }
  }

  std::span<const StemStep> steps_;
  double capacity_ = 0;
  std::vector<Bundle> bundles_;
  std::minstd_rand random_;  // Always the same seed: a layout is a function of its inputs.
  bool had_choice_ = false;
};

}  // namespace

void gather_local_steps(std::span<StemStep> steps, std::span<const double> capacities) {
  if (steps.size() < 3 || capacities.empty()) return;
  const auto stretches = Scheduler(steps, capacities.front()).stretches();
  std::vector<StemStep> ordered;
  ordered.reserve(steps.size());
  for (const std::vector<std::size_t>& stretch : stretches) {
    for (std::size_t i : stretch) ordered.push_back(std::move(steps[i]));
    gather_local_steps(std::span(ordered).last(stretch.size()), capacities.subspan(1));
  }
  std::ranges::move(ordered, steps.begin());
}

}  // namespace harrow::layout
