// What can be done next while some of the running tensor's modes stay untouched.
//
// Each pending bundle has a past light cone: the tensor's present modes that it, or a pending
// bundle before it, sums. To spare a mode is to give up every bundle with that mode in its cone.
#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "plan/layout/bundles.h"
#include "plan/layout/tunables.h"

namespace harrow::layout {

// Which bundles are done. None goes more than a window ahead of the first that is not.
class Progress {
 public:
  BundleId first_pending() const { return first_; }
  bool is_done(BundleId id) const { return id < first_ || ahead_[id - first_]; }
  std::size_t count() const { return first_ + ahead_.count(); }
  double size() const { return size_; }  // Of the running tensor, relative as a bundle's are.

  void advance(std::span<const Bundle> bundles, std::span<const BundleId> stretch);

  bool operator==(const Progress& other) const {
    return first_ == other.first_ && ahead_ == other.ahead_;
  }

 private:
  BundleId first_ = 0;
  std::bitset<kConeWindow> ahead_;
  double size_ = 1;
};

class LightCones {
 public:
  // A capacity is the most elements that the modes touched by one stretch may span.
  LightCones(std::span<const Bundle> bundles, const Progress& progress, double capacity);

  // Some of the longest stretches that fit, each in the old order. At least one, and none is empty.
  std::vector<std::vector<BundleId>> stretches() const;

 private:
  using ModeSet = std::uint64_t;  // Bit k is for `modes_[k]`.

  struct Reachable {
    BundleId id = 0;
    ModeSet cone = 0;
    double rise = 1;  // Its widest tensor over the present one, at most.
  };
  using Stretch = std::vector<Reachable>;

  std::optional<ModeSet> bit_of(Mode mode);
  double elements_in(ModeSet set) const;
  bool fits(const Stretch& stretch) const;
  std::optional<ModeSet> cheapest_to_spare(const Stretch& stretch) const;

  double capacity_ = 0;
  BundleId first_ = 0;  // Of those pending.
  Modes modes_;
  Stretch reachable_;  // Those that would fit with only their own past.
};

}  // namespace harrow::layout
