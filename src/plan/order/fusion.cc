#include "plan/order/fusion.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <unordered_map>

#include "plan/order/path.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// A running tensor, and a step that is being tried on it.
class Front {
 public:
  // Of the operand's indices: those of the running tensor that it sums and keeps, those that it
  // adds, and those that are summed within it.
  struct Step {
    double summed = 0, kept = 0, added = 0, within = 0;

    double operand() const { return summed + kept + added; }
    double growth() const { return added - summed; }
  };

  explicit Front(const Graph& graph)
      : graph_(graph), waits_(graph.size()), held_(graph.indices().pins.size()), tried_(held_) {}

  void start(const Legs& legs, const Tensors& waiting) {
    for (const TensorId tensor : waiting) waits_[tensor] = true;
    settle(legs);
    spared_.clear();
  }

  // The step has been taken, and has left these legs.
  void settle(const Legs& legs) {
    for (const IndexId index : std::exchange(indices_, {})) tried_[index] = 0;
    tensors_.clear();
    steps_.resize(1);
    for (const Leg leg : std::exchange(legs_, legs)) held_[leg.index] = 0;
    for (const Leg leg : legs) held_[leg.index] = leg.pins;
  }

  const Legs& legs() const { return legs_; }
  const Tensors& tensors() const { return tensors_; }
  const Indices& indices() const { return indices_; }
  double width(IndexId index) const { return graph_.indices().widths[index]; }
  bool waits(TensorId tensor) const { return waits_[tensor]; }
  bool holds(IndexId index) const { return held_[index] > 0; }
  bool sums(IndexId index) const {
    return held_[index] + tried_[index] == graph_.indices().pins[index];
  }

  Step step() const { return steps_.back(); }

  // No advance sums these, until others are spared.
  void spare(Indices indices) { spared_ = std::move(indices); }
  bool spares_some() const { return !spared_.empty(); }

  void add(TensorId tensor) {
    waits_[tensor] = false;
    tensors_.push_back(tensor);
    Step step = steps_.back();
    for (const auto [index, pins] : graph_.legs(tensor)) {
      double& unsummed = holds(index) ? step.kept : step.added;
      if (tried_[index] == 0) {
        indices_.push_back(index);
        unsummed += width(index);
      }
      tried_[index] += pins;
      if (!sums(index)) continue;
      unsummed -= width(index);
      (holds(index) ? step.summed : step.within) += width(index);
    }
    steps_.push_back(step);
  }

  void keep_first(std::size_t tensors) {
    for (; tensors_.size() > tensors; tensors_.pop_back(), steps_.pop_back()) {
      waits_[tensors_.back()] = true;
      for (const Leg leg : graph_.legs(tensors_.back())) tried_[leg.index] -= leg.pins;
    }
    while (!indices_.empty() && tried_[indices_.back()] == 0) indices_.pop_back();
  }

  // Sums the index, and then all the new ones that it can. If false, nothing has changed.
  bool advance(IndexId index) {
    if (!try_summing(index)) return false;
    for (std::size_t i = 0; i < indices_.size();) {
      i = !holds(indices_[i]) && try_summing(indices_[i]) ? 0 : i + 1;
    }
    return true;
  }

 private:
  bool try_summing(IndexId index) {
    if (sums(index) || graph_.holders(index).size() > kMostNeighbours) return false;
    const std::size_t before = tensors_.size();
    const double growth = step().growth();
    for (const TensorId holder : graph_.holders(index)) {
      if (waits_[holder]) add(holder);
    }
    const Step now = step();
    const bool is_light = now.operand() <= (before == 0 ? kWidestRegrouped : kWidestFused);
    const bool spares = std::ranges::none_of(spared_, [&](IndexId one) { return sums(one); });
    if (sums(index) && is_light && spares && now.growth() <= growth + kWidthTolerance) return true;
    keep_first(before);
    return false;
  }

  const Graph& graph_;
  std::vector<bool> waits_;                  // By tensor.
  std::vector<std::uint32_t> held_, tried_;  // By index: pins in the running tensor, and the step.
  Legs legs_;
  Indices spared_;
  Tensors tensors_;  // These two are the step's, in the order in which they came.
  Indices indices_;
  std::vector<Step> steps_{1};  // Before its first tensor, and after each.
};

// The last steps, as far back as they fit one pass over memory.
class Tile {
 public:
  // The width that the step would add.
  double growth(const Front& front) const {
    double width = 0;
    for (const IndexId index : front.indices()) {
      if (front.holds(index) && std::ranges::count(local_, index) == 0) width += front.width(index);
    }
    return width;
  }

  void include(const Front& front) {
    width_ += growth(front);
    if (width_ > kTileWidth + kWidthTolerance) {
      local_.clear();
      width_ = growth(front);
    }
    local_.insert(local_.end(), front.indices().begin(), front.indices().end());
    std::erase_if(local_, [&](IndexId index) { return front.sums(index); });
  }

 private:
  Indices local_;
  double width_ = 0;
};

class Fuser {
 public:
  Fuser(const Graph& graph, double local_width, PathBuilder& path, Random& random, Effort& effort)
      : graph_(graph),
        local_width_(local_width),
        path_(path),
        random_(random),
        effort_(effort),
        front_(graph) {}

  // Where no index can be summed without widening the tensor, the old order decides.
  TensorId absorb(TensorId running, const Tensors& old_order) {
    front_.start(path_.legs(running), old_order);
    note_sums(old_order);
    for (const TensorId next : old_order) {
      while (front_.waits(next)) {
        choose_sparing_step();
        if (front_.tensors().empty()) front_.add(next);
        running = take_step(running);
      }
    }
    return running;
  }

 private:
  void note_sums(const Tensors& old_order) {
    summed_at_.clear();
    std::unordered_map<IndexId, std::uint32_t> pins;
    for (const Leg leg : front_.legs()) pins[leg.index] = leg.pins;
    for (std::size_t place = 0; place < old_order.size(); ++place) {
      for (const Leg leg : graph_.legs(old_order[place])) {
        pins[leg.index] += leg.pins;
        if (pins[leg.index] == graph_.indices().pins[leg.index]) summed_at_[leg.index] = place;
      }
    }
  }

  // Those that the old order sums last, and enough of them to tell a gang's members apart.
  Indices indices_to_spare() const {
    Legs legs = front_.legs();
    double width = width_of(legs, graph_.indices().widths);
    if (width <= local_width_) return {};
    std::ranges::sort(legs, std::greater(), [&](Leg leg) {
      const auto found = summed_at_.find(leg.index);
      return std::pair(found == summed_at_.end() ? SIZE_MAX : found->second, leg.index);
    });
    Indices spared;
    for (auto leg = legs.begin(); leg != legs.end() && width > local_width_; ++leg) {
      spared.push_back(leg->index);
      width -= front_.width(leg->index);
    }
    return spared;
  }

  // The same indices are spared for as long as any step can do without them.
  void choose_sparing_step() {
    const auto try_step = [&] {
      choose_step();
      return !front_.tensors().empty();
    };
    if (front_.spares_some() && try_step()) return;
    front_.spare(indices_to_spare());
    if (front_.spares_some() && try_step()) return;
    front_.spare({});
    choose_step();
  }

  void choose_step() {
    best_.clear();
    best_merit_ = 0;
    extend_step(kMostFusedAdvances, 0, random_.bits());
    for (const TensorId tensor : best_) front_.add(tensor);
  }

  // Each further advance must raise the step's merit. `key` identifies the set of advances so far,
  // which gives the same step in any order.
  void extend_step(unsigned advances, double merit_so_far, std::uint64_t key) {
    if (advances == 0) return;
    effort_.spend(kRotationsPerBeamMove * front_.legs().size());
    const std::size_t before = front_.tensors().size();
    for (const Leg leg : front_.legs()) {
      const std::uint64_t next_key = key ^ Random(leg.index).bits();
      std::uint64_t& seen = seen_[next_key % seen_.size()];
      if (seen == next_key || !front_.advance(leg.index)) continue;
      seen = next_key;
      const double own = merit() * random_.between(1, kFusionNoise);
      if (own > best_merit_) {
        best_merit_ = own;
        best_ = front_.tensors();
      }
      if (own > merit_so_far) extend_step(advances - 1, own, next_key);
      front_.keep_first(before);
    }
  }

  // A step that narrows the tensor makes all later ones cheaper.
  double merit() const {
    const Front::Step step = front_.step();
    const double cost =
        std::exp2(step.added) + 2 * kFusedElement + kWorkOfTileBit * tile_.growth(front_);
    return (step.summed + step.within) / cost * std::exp2(-step.growth());
  }

  TensorId take_step(TensorId running) {
    tile_.include(front_);
    TensorId operand = front_.tensors().front();
    for (const TensorId tensor : front_.tensors() | std::views::drop(1)) {
      operand = path_.join(operand, tensor);
    }
    running = path_.join(running, operand);
    front_.settle(path_.legs(running));
    return running;
  }

  const Graph& graph_;
  const double local_width_;
  PathBuilder& path_;
  Random& random_;
  Effort& effort_;
  Front front_;
  std::unordered_map<IndexId, std::size_t> summed_at_;  // Places in the old order.
  Tile tile_;
  std::array<std::uint64_t, 1024> seen_{};  // The keys of recent steps.
  Tensors best_;
  double best_merit_ = 0;
};

struct Node {
  TensorId main = 0, operand = 0;  // Of a step: its wider child, and the other.
  double width = 0;
  double peak = 0;       // The width of the widest in its subtree.
  bool absorbs = false;  // Whether it is a step that may be regrouped.
  bool vanishes =
      false;  // Whether it lies within a row of such steps, or in one of their operands.
};

std::vector<Node> nodes_of(const Graph& graph, const SsaPath& path) {
  PathBuilder builder(graph);
  std::vector<Node> nodes;
  for (TensorId leaf = 0; leaf < graph.size(); ++leaf) {
    nodes.push_back({.width = builder.width(leaf), .peak = builder.width(leaf)});
  }
  for (auto [main, operand] : path) {
    if (nodes[main].width < nodes[operand].width) std::swap(main, operand);
    const double width = builder.width(builder.join(main, operand));
    nodes.push_back(
        {main, operand, width, std::max({width, nodes[main].peak, nodes[operand].peak}),
         nodes[main].width >= kLeastFusingWidth && nodes[operand].peak <= kWidestRegrouped});
  }
  for (const Node& node : nodes | std::views::drop(graph.size()) | std::views::reverse) {
    nodes[node.operand].vanishes = node.absorbs || node.vanishes;
    nodes[node.main].vanishes = node.absorbs ? nodes[node.main].absorbs : node.vanishes;
  }
  return nodes;
}

}  // namespace

bool is_worth_fusing(const Graph& graph) {
  std::size_t bonds = 0, hyper = 0;
  for (IndexId index = 0; index < graph.indices().pins.size(); ++index) {
    bonds += graph.holders(index).size() >= 2;
    hyper += graph.holders(index).size() > 2;
  }
  return hyper > kLeastHyperShare * bonds;
}

SsaPath fused_path(const Graph& graph, const SsaPath& path, double local_width, Random& random,
                   Effort& effort) {
  const std::vector<Node> nodes = nodes_of(graph, path);
  PathBuilder builder(graph);
  Fuser fuser(graph, local_width, builder, random, effort);
  Tensors renamed(nodes.size());
  for (TensorId id = 0; id < nodes.size(); ++id) {
    if (id < graph.size()) renamed[id] = id;
    if (id < graph.size() || nodes[id].vanishes) continue;
    if (!nodes[id].absorbs) {
      renamed[id] = builder.join(renamed[nodes[id].main], renamed[nodes[id].operand]);
      continue;
    }
    TensorId foot = id;
    Tensors subtrees, leaves;
    for (; nodes[foot].absorbs; foot = nodes[foot].main) subtrees.push_back(nodes[foot].operand);
    while (!subtrees.empty()) {
      const TensorId next = subtrees.back();
      subtrees.pop_back();
      if (next < graph.size()) {
        leaves.push_back(next);
      } else {
        subtrees.insert(subtrees.end(), {nodes[next].operand, nodes[next].main});
      }
    }
    renamed[id] = fuser.absorb(renamed[foot], leaves);
  }
  return builder.path();
}

}  // namespace harrow::order
