#include "plan/layout/light_cones.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

namespace harrow::layout {
namespace {

constexpr std::size_t kMostModes = std::numeric_limits<std::uint64_t>::digits;

}  // namespace

void Progress::advance(std::span<const Bundle> bundles, std::span<const BundleId> stretch) {
  for (BundleId id : stretch) {
    ahead_.set(id - first_);
    size_ *= bundles[id].growth;
  }
  for (; ahead_[0]; ahead_ >>= 1) ++first_;
}

LightCones::LightCones(std::span<const Bundle> bundles, const Progress& progress, double capacity)
    : capacity_(capacity), first_(progress.first_pending()) {
  std::vector<std::optional<ModeSet>> cones(std::min(bundles.size() - first_, kConeWindow));
  const auto cone_of = [&](const Bundle& bundle) -> std::optional<ModeSet> {
    ModeSet cone = 0;
    for (BundleId earlier : bundle.earlier) {
      if (progress.is_done(earlier)) continue;
      if (!cones[earlier - first_]) return std::nullopt;
      cone |= *cones[earlier - first_];
    }
    for (const auto& [mode, adder] : bundle.touched) {
      if (adder && !progress.is_done(*adder)) continue;
      const std::optional<ModeSet> bit = bit_of(mode);
      if (!bit) return std::nullopt;
      cone |= *bit;
    }
    return cone;
  };
  for (BundleId id = first_; id < first_ + cones.size(); ++id) {
    const std::optional<ModeSet> cone = progress.is_done(id) ? std::nullopt : cone_of(bundles[id]);
    if (!cone) continue;
    const double rise = std::max(1.0, bundles[id].widest / progress.size());
    if (elements_in(*cone) * rise > capacity_) continue;
    cones[id - first_] = cone;
    reachable_.push_back({id, *cone, rise});
  }
}

// Spares each mode in turn, and then those that cost least besides, until the rest fits.
std::vector<std::vector<BundleId>> LightCones::stretches() const {
  std::vector<std::vector<BundleId>> found;
  const auto keep = [&](const Stretch& stretch) {
    std::vector<BundleId> ids;
    for (const Reachable& one : stretch) ids.push_back(one.id);
    if (!ids.empty() && std::ranges::count(found, ids) == 0) found.push_back(std::move(ids));
  };
  if (fits(reachable_)) {
    keep(reachable_);
  } else {
    for (std::size_t first = 0; first < modes_.size(); ++first) {
      Stretch stretch = reachable_;
      for (std::optional<ModeSet> spared = ModeSet{1} << first; spared;) {
        std::erase_if(stretch, [&](const Reachable& one) { return one.cone & *spared; });
        spared = fits(stretch) ? std::nullopt : cheapest_to_spare(stretch);
      }
      keep(stretch);
    }
  }
  if (found.empty()) found.push_back({first_});
  return found;
}

std::optional<LightCones::ModeSet> LightCones::bit_of(Mode mode) {
  const std::size_t place = std::ranges::find(modes_, mode) - modes_.begin();
  if (place == kMostModes) return std::nullopt;
  if (place == modes_.size()) modes_.push_back(mode);
  return ModeSet{1} << place;
}

double LightCones::elements_in(ModeSet set) const {
  double elements = 1;
  for (; set != 0; set &= set - 1) elements *= modes_[std::countr_zero(set)].size;
  return elements;
}

bool LightCones::fits(const Stretch& stretch) const {
  ModeSet touched = 0;
  double rise = 1;
  for (const Reachable& one : stretch) {
    touched |= one.cone;
    rise = std::max(rise, one.rise);
  }
  return elements_in(touched) * rise <= capacity_;
}

std::optional<LightCones::ModeSet> LightCones::cheapest_to_spare(const Stretch& stretch) const {
  std::array<std::uint32_t, kMostModes> losses{};
  for (const Reachable& one : stretch) {
    for (ModeSet rest = one.cone; rest != 0; rest &= rest - 1) ++losses[std::countr_zero(rest)];
  }
  std::optional<std::size_t> best;
  for (std::size_t mode = 0; mode < modes_.size(); ++mode) {
    if (losses[mode] > 0 && (!best || losses[mode] < losses[*best])) best = mode;
  }
  if (!best) return std::nullopt;
  return ModeSet{1} << *best;
}

}  // namespace harrow::layout
