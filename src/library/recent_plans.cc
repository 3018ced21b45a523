#include "library/recent_plans.h"

#include <list>
#include <mutex>

#include "base/codec.h"
#include "base/confinement.h"
#include "prepare/planning.h"

namespace harrow::library {
namespace {

constexpr Bytes kMostBytes = 16 * MiB;
constexpr std::size_t kMostPlans = 256;

class RecentPlans {
 public:
  // Encoded, or empty.
  std::string find(const Digest& key) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(plans_, key, &Entry::key);
    if (found == plans_.end()) return "";
    plans_.splice(plans_.begin(), plans_, found);
    return found->plan;
  }

  void keep(const Digest& key, std::string plan) {
    const std::lock_guard lock(mutex_);
    bytes_ += plan.size();
    plans_.push_front({key, std::move(plan)});
    for (; bytes_ > kMostBytes || plans_.size() > kMostPlans; plans_.pop_back()) {
      bytes_ -= plans_.back().plan.size();
    }
  }

 private:
  struct Entry {
    Digest key;
    std::string plan;
  };

  std::mutex mutex_;        // Guards the rest.
  std::list<Entry> plans_;  // The last used comes first.
  Bytes bytes_ = 0;
};

template <auto search>
auto recent_or_new(const Network& network, const ClusterProfile& profile,
                   const PlanOptions& options, const std::stop_token& stop) {
  using Found = decltype(search(network, profile, options, stop));
  static RecentPlans recent;
  const Digest key = plan_key(network, profile, options);
  if (const std::string encoded = recent.find(key); !encoded.empty()) return decode<Found>(encoded);
  Found found = search(network, profile, options, stop);
  // A search that was cut short may be off by orders of magnitude.
  if (stop.stop_requested()) throw Breach(Breach::Kind::kStopped);
  recent.keep(key, encode(found));
  return found;
}

}  // namespace

Plan recent_or_new_plan(const Network& network, const ClusterProfile& profile,
                        const PlanOptions& options, const std::stop_token& stop) {
  return recent_or_new<make_plan>(network, profile, options, stop);
}

RoughPlan recent_or_new_rough_plan(const Network& network, const ClusterProfile& profile,
                                   const PlanOptions& options, const std::stop_token& stop) {
  return recent_or_new<rough_plan>(network, profile, options, stop);
}

}  // namespace harrow::library
