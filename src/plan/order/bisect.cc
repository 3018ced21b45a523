#include "plan/order/bisect.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <queue>

#include "base/confinement.h"
#include "plan/order/path.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// Splits one part of the graph at a time into sides 0 and 1.
class Cutter {
 public:
  Cutter(const Graph& graph, Random& random)
      : graph_(graph),
        random_(random),
        side_(graph.size()),
        free_(graph.size()),
        counts_(graph.indices().pins.size()) {}

  // Reorders `part` so that one side comes first, and returns that side's size. Each side gets at
  // least `least` tensors.
  std::size_t split(std::span<TensorId> part, std::size_t least) {
    part_ = part;
    least_ = least;
    for (TensorId tensor : part) {
      side_[tensor] = 0;
      for (Leg leg : graph_.legs(tensor)) ++counts_[leg.index][0];
    }
    sizes_ = {part.size(), 0};
    grow();
    while (refine()) continue;
    for (TensorId tensor : part) {
      free_[tensor] = false;
      for (Leg leg : graph_.legs(tensor)) counts_[leg.index] = {};
    }
    std::ranges::stable_partition(part, [&](TensorId tensor) { return side_[tensor] == 0; });
    return sizes_[0];
  }

  std::size_t moves() const { return moves_; }

 private:
  struct Offer {
    double gain = 0;
    std::uint32_t luck = 0;
    TensorId tensor = 0;

    auto operator<=>(const Offer&) const = default;
  };

  // By how much the cut narrows if the tensor changes sides.
  double gain(TensorId tensor) const {
    const unsigned side = side_[tensor];
    double gain = 0;
    for (Leg leg : graph_.legs(tensor)) {
      const auto& count = counts_[leg.index];
      gain += graph_.indices().widths[leg.index] * ((count[1 - side] > 0) - (count[side] > 1));
    }
    return gain;
  }

  void offer(TensorId tensor) {
    offers_.push({gain(tensor), static_cast<std::uint32_t>(random_.bits()), tensor});
  }

  void flip(TensorId tensor) {
    const unsigned from = std::exchange(side_[tensor], 1 - side_[tensor]);
    --sizes_[from];
    ++sizes_[1 - from];
    for (Leg leg : graph_.legs(tensor)) {
      --counts_[leg.index][from];
      ++counts_[leg.index][1 - from];
    }
  }

  void move(TensorId tensor) {
    heed_confinement();
    ++moves_;
    flip(tensor);
    free_[tensor] = false;
    for (Leg leg : graph_.legs(tensor)) {
      const auto holders = graph_.holders(leg.index);
      if (holders.size() > kMostNeighbours) continue;
      for (TensorId neighbour : holders) {
        if (free_[neighbour]) offer(neighbour);
      }
    }
  }

  std::optional<Offer> best_offer() {
    while (!offers_.empty()) {
      const Offer best = offers_.top();
      offers_.pop();
      const bool allowed = free_[best.tensor] && sizes_[side_[best.tensor]] > least_;
      if (allowed && best.gain == gain(best.tensor)) return best;
    }
    return std::nullopt;
  }

  void free_all() {
    offers_ = {};
    for (TensorId tensor : part_) free_[tensor] = true;
  }

  void grow() {
    free_all();
    const std::size_t size = least_ + random_.below(part_.size() + 1 - 2 * least_);
    for (std::size_t next = random_.below(part_.size()); sizes_[1] < size;) {
      while (!free_[part_[next]]) next = (next + 1) % part_.size();
      const std::optional<Offer> best = best_offer();
      move(best ? best->tensor : part_[next]);
    }
  }

  // Moves each tensor at most once, best first, then goes back to the narrowest cut on the way.
  bool refine() {
    free_all();
    for (TensorId tensor : part_) offer(tensor);
    Tensors since_best;
    double gained = 0;
    double most_gained = 0;
    while (const std::optional<Offer> best = best_offer()) {
      move(best->tensor);
      since_best.push_back(best->tensor);
      gained += best->gain;
      if (gained > most_gained + kWidthTolerance) {
        most_gained = gained;
        since_best.clear();
      }
    }
    for (TensorId tensor : since_best) flip(tensor);
    return most_gained > 0;
  }

  const Graph& graph_;
  Random& random_;
  std::vector<std::uint8_t> side_;                    // By tensor.
  std::vector<bool> free_;                            // By tensor: in the part, and not yet moved.
  std::vector<std::array<std::uint32_t, 2>> counts_;  // By index: its holders on each side.
  std::span<TensorId> part_;
  std::size_t least_ = 0;
  std::array<std::size_t, 2> sizes_{};
  std::priority_queue<Offer> offers_;
  std::size_t moves_ = 0;
};

// The recursion is shallow, since no side has less than a fixed share of its part.
TensorId join_part(std::span<TensorId> part, double share, Cutter& cutter, PathBuilder& builder) {
  heed_confinement();
  if (part.size() == 1) return part.front();
  const std::size_t first = cutter.split(part, std::max<std::size_t>(1, share * part.size()));
  const TensorId left = join_part(part.first(first), share, cutter, builder);
  return builder.join(left, join_part(part.subspan(first), share, cutter, builder));
}

}  // namespace

SsaPath bisection_path(const Graph& graph, Random& random, Effort& effort, const Tensors& last) {
  Cutter cutter(graph, random);
  PathBuilder builder(graph);
  Tensors all(graph.size());
  std::iota(all.begin(), all.end(), 0);
  for (TensorId tensor : last) std::erase(all, tensor);
  TensorId root = join_part(all, random.between(kLeastSideShare, 0.5), cutter, builder);
  for (TensorId tensor : last) root = builder.join(root, tensor);
  effort.spend(kRotationsPerCutMove * cutter.moves());
  return builder.path();
}

}  // namespace harrow::order
