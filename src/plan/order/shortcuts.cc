#include "plan/order/shortcuts.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// Breadth-first searches that each look at few tensors, and so cannot afford to clear their marks.
class DetourSearch {
 public:
  explicit DetourSearch(const Graph& graph)
      : graph_(graph),
        tensor_seen_(graph.size()),
        is_goal_(graph.size()),
        index_seen_(graph.indices().pins.size()) {}

  // Whether `start` soon reaches another holder of `index` without it, through a third tensor.
  bool has_detour(TensorId start, IndexId index) {
    ++search_;
    index_seen_[index] = tensor_seen_[start] = search_;
    for (TensorId holder : graph_.holders(index)) is_goal_[holder] = search_;
    queue_ = {start};
    for (std::size_t next = 0; next < queue_.size() && queue_.size() < kDetourTensors; ++next) {
      if (visit(queue_[next], next > 0)) return true;
    }
    return false;
  }

 private:
  bool visit(TensorId tensor, bool may_arrive) {
    for (Leg leg : graph_.legs(tensor)) {
      const auto holders = graph_.holders(leg.index);
      if (std::exchange(index_seen_[leg.index], search_) == search_) continue;
      if (holders.size() > kMostNeighbours) continue;
      for (TensorId holder : holders) {
        if (is_goal_[holder] == search_) {
          if (may_arrive) return true;
        } else if (std::exchange(tensor_seen_[holder], search_) != search_) {
          queue_.push_back(holder);
        }
      }
    }
    return false;
  }

  const Graph& graph_;
  std::uint32_t search_ = 0;  // Each mark is the number of the last search that set it.
  std::vector<std::uint32_t> tensor_seen_;
  std::vector<std::uint32_t> is_goal_;
  std::vector<std::uint32_t> index_seen_;
  Tensors queue_;
};

}  // namespace

Shortcuts find_shortcuts(const Graph& graph) {
  DetourSearch search(graph);
  Shortcuts crowded(graph.indices().pins.size());
  Shortcuts shortcuts(crowded.size());
  std::size_t bonds = 0;
  std::size_t lonely_bonds = 0;
  for (IndexId index = 0; index < shortcuts.size(); ++index) {
    auto holders = graph.holders(index);
    shortcuts[index] = crowded[index] = holders.size() > kMostNeighbours;
    if (holders.empty() || crowded[index]) continue;
    if (holders.size() == 2) holders = holders.first(1);  // The other has the same detour.
    shortcuts[index] =
        !std::ranges::all_of(holders, [&](TensorId one) { return search.has_detour(one, index); });
    ++bonds;
    lonely_bonds += shortcuts[index];
  }
  return lonely_bonds > kMostShortcutShare * bonds ? crowded : shortcuts;
}

Shortcuts without_bridges(const Graph& graph, Shortcuts shortcuts) {
  boost::disjoint_sets_with_storage<> parts(graph.size());
  for (bool is_shortcut : {false, true}) {
    for (IndexId index = 0; index < shortcuts.size(); ++index) {
      if (shortcuts[index] != is_shortcut) continue;
      for (TensorId holder : graph.holders(index)) {
        const TensorId first = graph.holders(index).front();
        if (parts.find_set(holder) == parts.find_set(first)) continue;
        parts.union_set(holder, first);
        shortcuts[index] = false;
      }
    }
  }
  return shortcuts;
}

}  // namespace harrow::order
