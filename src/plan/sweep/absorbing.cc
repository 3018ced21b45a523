#include "plan/sweep/absorbing.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "base/confinement.h"
#include "tensor/tunables.h"

namespace harrow::sweep {
namespace {

using Leaves = std::vector<std::uint32_t>;

// Of the leaves that become one operand, and of all their indices together.
constexpr std::size_t kMostGroupLeaves = 24;
constexpr double kMostGroupElements = 1 << 10;

// The running tensor's indices, as it absorbs leaves.
class Front {
 public:
  Front(const Network& network, std::uint32_t running)
      : network_(network), waiting_(network.sizes.size()), is_output_(network.sizes.size()) {
    for (const IndexId index : network.output) is_output_[index] = true;
    for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) {
      for (const IndexId index : network.inputs[leaf]) waiting_[index].insert(leaf);
    }
    absorb(running);
  }

  const std::set<IndexId>& open() const { return open_; }
  const std::set<std::uint32_t>& waiting_at(IndexId index) const { return waiting_[index]; }
  bool is_output(IndexId index) const { return is_output_[index]; }

  void absorb(std::uint32_t leaf) {
    for (const IndexId index : network_.inputs[leaf]) {
      waiting_[index].erase(leaf);
      open_.insert(index);
      if (waiting_[index].empty() && !is_output(index)) open_.erase(index);
    }
  }

  // If it absorbed those leaves: the elements of the indices that it would gain, of those that it
  // would lose, and of all that the leaves have.
  struct Change {
    double added = 1, summed = 1, all = 1;
  };
  Change change_by(std::span<const std::uint32_t> leaves) const {
    std::map<IndexId, std::size_t> uses;
    for (const std::uint32_t leaf : leaves) {
      const Indices& axes = network_.inputs[leaf];
      for (const IndexId index : std::set(axes.begin(), axes.end())) ++uses[index];
    }
    Change change;
    for (const auto& [index, count] : uses) {
      const bool stays = is_output(index) || count < waiting_[index].size();
      const auto size = static_cast<double>(network_.sizes[index]);
      change.all *= size;
      if (open_.contains(index) != stays) (stays ? change.added : change.summed) *= size;
    }
    return change;
  }

 private:
  const Network& network_;
  std::vector<std::set<std::uint32_t>> waiting_;  // By index.
  std::vector<bool> is_output_;
  std::set<IndexId> open_;
};

// Those that sum the index, and then those that would only weigh indices of the output.
Leaves leaves_for(const Network& network, const Front& front, IndexId index) {
  Leaves leaves(front.waiting_at(index).begin(), front.waiting_at(index).end());
  std::set<IndexId> touched;
  for (const std::uint32_t leaf : leaves)
    touched.insert(network.inputs[leaf].begin(), network.inputs[leaf].end());
  const auto is_ready = [&](IndexId own) {
    return front.is_output(own) && (touched.contains(own) || front.open().contains(own));
  };
  for (const IndexId own : touched) {
    for (const std::uint32_t leaf : front.waiting_at(own)) {
      if (std::ranges::all_of(network.inputs[leaf], is_ready) && !std::ranges::count(leaves, leaf))
        leaves.push_back(leaf);
    }
  }
  return leaves;
}

// It sums next the index that leaves it smallest, and among those the nearest to its last leaves.
Leaves in_turn(const Network& network, std::uint32_t running) {
  Front front(network, running);
  std::set<std::uint32_t> left;
  for (std::uint32_t leaf = 0; leaf < network.inputs.size(); ++leaf) left.insert(leaf);
  left.erase(running);
  Leaves order;
  std::vector<std::size_t> touched_at(network.sizes.size());
  while (!left.empty()) {
    heed_confinement();
    Leaves next{*left.begin()};
    std::tuple<double, double, std::uint32_t> best(INFINITY, 0, 0);
    for (const IndexId index : front.open()) {
      if (front.is_output(index)) continue;
      const Leaves leaves = leaves_for(network, front, index);
      std::size_t last_touch = 0;
      for (const std::uint32_t leaf : leaves) {
        for (const IndexId own : network.inputs[leaf])
          last_touch = std::max(last_touch, touched_at[own]);
      }
      const Front::Change change = front.change_by(leaves);
      const std::tuple rank(change.added / change.summed, -1.0 * last_touch, leaves.front());
      if (rank < best) std::tie(best, next) = std::tie(rank, leaves);
    }
    for (const std::uint32_t leaf : next) {
      front.absorb(leaf);
      left.erase(leaf);
      order.push_back(leaf);
      for (const IndexId index : network.inputs[leaf]) touched_at[index] = order.size();
    }
  }
  return order;
}

// Where each group ends, for the least time of their steps in a tile.
std::vector<std::size_t> ends_of_groups(const Network& network, std::uint32_t running,
                                        std::span<const std::uint32_t> order) {
  const double term = kCostOfRowTerm * (is_real(network.element) ? 1 : 2);
  std::vector<std::pair<double, std::size_t>> best(order.size() + 1, {INFINITY, 0});
  best.front().first = 0;
  Front front(network, running);
  for (std::size_t begin = 0; begin < order.size(); front.absorb(order[begin++])) {
    heed_confinement();
    const double before = count_elements(network, {front.open().begin(), front.open().end()});
    for (std::size_t count = 1; count <= std::min(kMostGroupLeaves, order.size() - begin);
         ++count) {
      const Front::Change change = front.change_by(order.subspan(begin, count));
      if (count > 1 && change.all > kMostGroupElements) break;
      const double work = before * change.added, after = work / change.summed;
      const double cost = best[begin].first + term * work + kCostOfTileRow * (before + after);
      if (count == 1 ? !(cost > best[begin + 1].first) : cost < best[begin + count].first)
        best[begin + count] = {cost, begin};
    }
  }
  std::vector<std::size_t> ends;
  for (std::size_t end = order.size(); end > 0; end = best[end].second) ends.push_back(end);
  std::ranges::reverse(ends);
  return ends;
}

}  // namespace

SsaPath absorbing_path(const Network& network, std::uint32_t running_leaf) {
  const Leaves order = in_turn(network, running_leaf);
  SsaPath path;
  const auto join = [&](std::uint32_t first, std::uint32_t second) {
    path.emplace_back(first, second);
    return static_cast<std::uint32_t>(network.inputs.size() + path.size() - 1);
  };
  std::uint32_t running = running_leaf;
  for (std::size_t next = 0; const std::size_t end : ends_of_groups(network, running_leaf, order)) {
    std::uint32_t operand = order[next++];
    while (next < end) operand = join(operand, order[next++]);
    running = join(running, operand);
  }
  return path;
}

}  // namespace harrow::sweep
