#include "plan/layout/reorder.h"

#include <algorithm>
#include <optional>
#include <unordered_map>

#include "plan/layout/tunables.h"

namespace harrow::layout {
namespace {

constexpr double kRounding = 1 + 1e-9;

// Consecutive steps that move together. Sizes are relative to the tensor before the first step.
struct Bundle {
  std::size_t begin = 0;
  std::size_t end = 0;
  double size_before = 1;
  double growth = 1;
  double rise = 1;                       // Its widest tensor over the one before it.
  Modes touched;                         // Older modes that it sums.
  std::vector<std::uint32_t> followers;  // Bundles that must come after it.
  std::uint32_t waiting_for = 0;
};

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
      added.insert(added.end(), step.added.begin(), step.added.end());
      bundle.growth *= step.growth();
      bundle.rise = std::max(bundle.rise, bundle.growth);
    }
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

// Takes, again and again, the ready bundle that touches the least that the stretch has not.
class Scheduler {
 public:
  Scheduler(std::span<const StemStep> steps, double capacity)
      : steps_(steps), capacity_(capacity), bundles_(make_bundles(steps)) {
    link(bundles_, steps);
    for (std::uint32_t id = 0; id < bundles_.size(); ++id) {
      if (bundles_[id].waiting_for == 0) ready_.push_back(id);
    }
  }

  std::vector<std::size_t> order() {
    std::vector<std::size_t> order;
    while (!ready_.empty()) {
      const std::uint32_t id = next();
      take(id);
      for (std::size_t i = bundles_[id].begin; i < bundles_[id].end; ++i) order.push_back(i);
    }
    return order;
  }

 private:
  // By what factor the bundle enlarges the part of the tensor that the stretch touches.
  double price(const Bundle& bundle) const {
    double factor = 1;
    for (Mode mode : bundle.touched) {
      if (std::ranges::find(local_, mode) == local_.end()) factor *= mode.size;
    }
    return factor;
  }

  double widest_with(const Bundle& bundle) const {
    return price(bundle) * std::max(widest_, elements_of(local_) * bundle.rise);
  }

  bool may_overtake(const Bundle& bundle) const {
    return bundle.growth <= kRounding && size_ <= bundle.size_before * kRounding;
  }

  // The first ready bundle is the earliest one left, which may always come next.
  std::uint32_t next() {
    std::optional<std::uint32_t> best;
    double best_price = 0;
    for (std::uint32_t id : ready_) {
      const Bundle& bundle = bundles_[id];
      if (id != ready_.front() && !may_overtake(bundle)) continue;
      if ((best && price(bundle) >= best_price) || widest_with(bundle) > capacity_) continue;
      best = id;
      best_price = price(bundle);
      if (best_price == 1) break;
    }
    if (best) return *best;
    local_.clear();
    widest_ = 1;
    return ready_.front();
  }

  void take(std::uint32_t id) {
    const Bundle& bundle = bundles_[id];
    widest_ = widest_with(bundle);
    size_ *= bundle.growth;
    for (const StemStep& step : steps_.subspan(bundle.begin, bundle.end - bundle.begin)) {
      for (Mode mode : step.summed) std::erase(local_, mode);
      local_.insert(local_.end(), step.added.begin(), step.added.end());
    }
    std::erase(ready_, id);
    for (std::uint32_t follower : bundle.followers) {
      if (--bundles_[follower].waiting_for > 0) continue;
      ready_.insert(std::ranges::lower_bound(ready_, follower), follower);
    }
  }

  std::span<const StemStep> steps_;
  double capacity_ = 0;
  std::vector<Bundle> bundles_;
  std::vector<std::uint32_t> ready_;  // Ascending.
  double size_ = 1;
  Modes local_;        // The live modes that this stretch has added.
  double widest_ = 1;  // Of the stretch so far, without its spectators.
};

}  // namespace

void gather_local_steps(std::span<StemStep> steps, double capacity) {
  if (steps.size() < 3) return;
  std::vector<StemStep> ordered;
  ordered.reserve(steps.size());
  for (std::size_t i : Scheduler(steps, capacity).order()) ordered.push_back(std::move(steps[i]));
  std::ranges::move(ordered, steps.begin());
}

}  // namespace harrow::layout
