#include "plan/order/greedy.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <tuple>

#include "base/confinement.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

class Greedy {
 public:
  Greedy(const Graph& graph, const StepRank& rank)
      : graph_(graph), rank_(rank), builder_(graph), holders_(graph.indices().pins.size()) {}

  PathBuilder run() && {
    for (TensorId tensor = 0; tensor < graph_.size(); ++tensor) enter(tensor);
    while (!steps_.empty()) {
      std::ranges::pop_heap(steps_, std::greater<>());
      const Step step = steps_.back();
      steps_.pop_back();
      if (stale(step)) continue;
      leave(step.left);
      leave(step.right);
      enter(builder_.join(step.left, step.right));
      if (steps_.size() > 2 * steps_after_pruning_) prune();
    }
    return std::move(builder_);
  }

 private:
  struct Step {
    double rank = 0;
    TensorId left = 0;
    TensorId right = 0;

    auto operator<=>(const Step&) const = default;
  };

  bool stale(const Step& step) const {
    return builder_.used(step.left) || builder_.used(step.right);
  }

  void prune() {
    std::erase_if(steps_, [&](const Step& step) { return stale(step); });
    std::ranges::make_heap(steps_, std::greater<>());
    steps_after_pruning_ = std::max(steps_.size(), graph_.size());
  }

  void leave(TensorId tensor) {
    for (Leg leg : builder_.legs(tensor)) std::erase(holders_[leg.index], tensor);
  }

  // Offers the steps between `tensor` and its neighbours; on a crowded index, only the newest.
  void enter(TensorId tensor) {
    heed_confinement();
    Tensors neighbours;
    for (Leg leg : builder_.legs(tensor)) {
      Tensors& holders = holders_[leg.index];
      const std::size_t count = holders.size() > kMostNeighbours ? 1 : holders.size();
      neighbours.insert(neighbours.end(), holders.end() - count, holders.end());
      holders.push_back(tensor);
    }
    std::ranges::sort(neighbours);
    neighbours.erase(std::unique(neighbours.begin(), neighbours.end()), neighbours.end());
    std::vector<Step> offers;
    for (TensorId neighbour : neighbours) {
      if (const auto rank = rank_of(neighbour, tensor))
        offers.push_back({*rank, neighbour, tensor});
    }
    if (offers.size() > most_offers_) {
      std::ranges::nth_element(offers, offers.begin() + most_offers_);
      offers.resize(most_offers_);
    }
    for (const Step& step : offers) {
      steps_.push_back(step);
      std::ranges::push_heap(steps_, std::greater<>());
    }
  }

  std::optional<double> rank_of(TensorId left, TensorId right) {
    const Overlap overlap = builder_.overlap(left, right);
    StepWidths widths{.left = builder_.width(left), .right = builder_.width(right)};
    widths.work = widths.left + widths.right - overlap.shared;
    widths.result = widths.work - overlap.summed;
    return rank_(widths);
  }

  const Graph& graph_;
  const StepRank& rank_;
  PathBuilder builder_;
  std::vector<Tensors> holders_;  // By index: the unused tensors that have it.
  std::vector<Step> steps_;       // A heap.
  std::size_t steps_after_pruning_ = 0;
  // By one tensor, which keeps its best.
  const std::size_t most_offers_ = std::max(kLeastOffers, kMostOffers / (graph_.size() + 1));
};

}  // namespace

PathBuilder join_greedily(const Graph& graph, const StepRank& rank) {
  return Greedy(graph, rank).run();
}

SsaPath greedy_path(const Graph& graph, Random& random) {
  const double operand_weight = std::exp2(random.between(0, 2));
  const double noise = random.between(0, 0.3);
  const auto rank = [&](const StepWidths& step) -> std::optional<double> {
    if (step.result > kHopelessWidth) return std::nullopt;
    const double growth =
        std::exp2(step.result) - operand_weight * (std::exp2(step.left) + std::exp2(step.right));
    return std::asinh(growth) + noise * random.fraction();
  };
  PathBuilder builder = join_greedily(graph, rank);
  builder.finish();
  return builder.path();
}

}  // namespace harrow::order
