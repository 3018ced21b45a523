#include "plan/order/min_cut.h"

#include <algorithm>
#include <limits>

#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

constexpr std::uint32_t kNone = std::numeric_limits<std::uint32_t>::max();
constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// Edmonds and Karp's method. Few paths are needed, since a useful cut has few indices.
class Flow {
 public:
  static constexpr std::uint32_t kSource = 0;
  static constexpr std::uint32_t kSink = 1;

  std::uint32_t add_vertex() {
    first_arc_.push_back(kNone);
    return first_arc_.size() - 1;
  }

  // An arc and its reverse are neighbours in `arcs_`.
  void connect(std::uint32_t from, std::uint32_t to, double forward, double backward) {
    arcs_.push_back({to, std::exchange(first_arc_[from], arcs_.size()), forward});
    arcs_.push_back({from, std::exchange(first_arc_[to], arcs_.size()), backward});
  }

  // Fills one more path, and returns what it took: nothing if there is none.
  double augment() {
    search();
    if (!reached(kSink)) return 0;
    double amount = kUnlimited;
    for (auto at = kSink; at != kSource; at = arcs_[entered_by_[at] ^ 1].to) {
      amount = std::min(amount, arcs_[entered_by_[at]].room);
    }
    for (auto at = kSink; at != kSource; at = arcs_[entered_by_[at] ^ 1].to) {
      arcs_[entered_by_[at]].room -= amount;
      arcs_[entered_by_[at] ^ 1].room += amount;
    }
    return amount;
  }

  // By the last search.
  bool reached(std::uint32_t vertex) const { return entered_by_[vertex] != kNone; }

  std::size_t arcs() const { return arcs_.size(); }

 private:
  struct Arc {
    std::uint32_t to = 0;
    std::uint32_t next = kNone;  // From the same vertex.
    double room = 0;
  };

  void search() {
    entered_by_.assign(first_arc_.size(), kNone);
    entered_by_[kSource] = 0;
    std::vector<std::uint32_t> queue = {kSource};
    for (std::size_t next = 0; next < queue.size() && !reached(kSink); ++next) {
      for (auto arc = first_arc_[queue[next]]; arc != kNone; arc = arcs_[arc].next) {
        if (arcs_[arc].room < kWidthTolerance || reached(arcs_[arc].to)) continue;
        entered_by_[arcs_[arc].to] = arc;
        queue.push_back(arcs_[arc].to);
      }
    }
  }

  std::vector<std::uint32_t> first_arc_ = {kNone, kNone};  // By vertex.
  std::vector<Arc> arcs_;
  std::vector<std::uint32_t> entered_by_;
};

// An index on more than two tensors is one narrow arc, which all of them can enter and leave.
void connect_index(Flow& flow, const std::vector<std::uint32_t>& vertices, double width) {
  if (vertices.size() == 2) flow.connect(vertices[0], vertices[1], width, width);
  if (vertices.size() <= 2) return;
  const std::uint32_t entrance = flow.add_vertex();
  const std::uint32_t exit = flow.add_vertex();
  flow.connect(entrance, exit, width, 0);
  for (std::uint32_t vertex : vertices) {
    flow.connect(vertex, entrance, kUnlimited, 0);
    flow.connect(exit, vertex, kUnlimited, 0);
  }
}

}  // namespace

std::size_t move_to_narrowest_cut(const Graph& graph, Tensors& order, std::size_t begin,
                                  std::size_t end, Effort& effort) {
  const std::span<TensorId> middle = std::span(order).subspan(begin, end - begin);
  Flow flow;
  std::vector<std::uint32_t> vertex_of(graph.size(), Flow::kSink);
  for (TensorId tensor : std::span(order).first(begin)) vertex_of[tensor] = Flow::kSource;
  for (TensorId tensor : middle) vertex_of[tensor] = flow.add_vertex();

  std::vector<bool> connected(graph.indices().widths.size());
  for (TensorId tensor : middle) {
    for (Leg leg : graph.legs(tensor)) {
      if (connected[leg.index]) continue;
      connected[leg.index] = true;
      std::vector<std::uint32_t> vertices;
      for (TensorId holder : graph.holders(leg.index)) vertices.push_back(vertex_of[holder]);
      connect_index(flow, vertices, graph.indices().widths[leg.index]);
    }
  }

  for (double width = 0, more = 0; (more = flow.augment()) > 0; width += more) {
    effort.spend(kRotationsPerArc * flow.arcs());
    if (width > kHopelessWidth) return begin;
  }
  const auto behind = std::ranges::stable_partition(
      middle, [&](TensorId tensor) { return flow.reached(vertex_of[tensor]); });
  return end - behind.size();
}

}  // namespace harrow::order
