// For tests: deals the blocks at random, at two votes in three.
#pragma once

#include <functional>
#include <numeric>
#include <random>

#include "execute/dealing/dealer.h"

namespace harrow {

// No member gets more than half as much again as its first share, so pools stay tight.
class RestlessDealer : public Dealer {
 public:
  RestlessDealer(BlockShare first, std::uint64_t seed, std::function<void(const Weights&)> on_deal)
      : room_(std::min(kWhole, divide_up(3 * kWhole * first.weight, 2 * first.total))),
        random_(seed),
        on_deal_(std::move(on_deal)) {}

  BlockShare room() const override { return {room_, kWhole}; }
  bool wants_review(const Effort&) override { return random_() % 3 > 0; }
  void dealt(const Weights& weights, Seconds) override { on_deal_(weights); }

  std::optional<Weights> deal(std::span<const Effort> efforts, const Weights&, Bytes) override {
    Weights weights;
    for (const Effort& effort : efforts) weights.push_back(effort.room.weight);
    for (std::uint64_t spare = std::reduce(weights.begin(), weights.end()) - kWhole; spare > 0;) {
      std::uint64_t& weight = weights[random_() % weights.size()];
      const std::uint64_t less = std::min(spare, random_() % weight);
      weight -= less;
      spare -= less;
    }
    return weights;
  }

 private:
  static constexpr std::uint64_t kWhole = 1 << 12;

  const std::uint64_t room_;
  std::mt19937_64 random_;
  const std::function<void(const Weights&)> on_deal_;
};

}  // namespace harrow
