#include "plan/order/locality.h"

#include <algorithm>
#include <optional>

#include "plan/order/path.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// One step of a stem. Steps that share an index keep their order, so each keeps its shape.
struct Link {
  TensorId operand = 0;
  double width = 0;   // Of the running tensor before it, in the old order.
  double growth = 0;  // Of that width.
  Indices indices;    // Of the operand.
  Indices touched;    // Those that the running tensor has too.
};

using Links = std::span<Link>;

// Grows one run from the links at the front of a stem, always by the one that touches least.
class RunPicker {
 public:
  RunPicker(const Widths& widths, Random& random)
      : widths_(widths), random_(random), in_run_(widths.size()), blocked_(widths.size()) {}

  // Places in `links`, in their new order. Never empty.
  std::vector<std::size_t> pick(Links links, double width, double capacity) {
    ++run_;
    std::vector<std::size_t> run;
    std::vector<bool> taken(links.size());
    while (const auto choice = choose(links, taken, width)) {
      const Link& link = links[*choice];
      capacity -= fresh_width(link);
      if (capacity < -kWidthTolerance && !run.empty()) break;
      for (IndexId index : link.indices) in_run_[index] = run_;
      width += link.growth;
      taken[*choice] = true;
      run.push_back(*choice);
    }
    return run;
  }

 private:
  double fresh_width(const Link& link) const {
    double width = 0;
    for (IndexId index : link.touched) width += in_run_[index] == run_ ? 0 : widths_[index];
    return width;
  }

  // A link may overtake others only if it widens nothing and meets no wider tensor than it did.
  std::optional<std::size_t> choose(Links links, const std::vector<bool>& taken, double width) {
    ++scan_;
    std::optional<std::size_t> best;
    double least = 0;
    for (std::size_t place = 0; place < links.size(); ++place) {
      if (taken[place]) continue;
      const Link& link = links[place];
      bool ready = !best || (link.growth < kWidthTolerance && width < link.width + kWidthTolerance);
      for (IndexId index : link.indices) ready &= std::exchange(blocked_[index], scan_) != scan_;
      if (!ready) continue;
      const double fresh = fresh_width(link);
      if (fresh == 0) return place;
      const double rank = fresh + kLocalityNoise * random_.fraction();
      if (!best || rank < least) {
        best = place;
        least = rank;
      }
    }
    return best;
  }

  const Widths& widths_;
  Random& random_;
  std::vector<std::uint32_t> in_run_;   // By index: the last run that touched or made it.
  std::vector<std::uint32_t> blocked_;  // By index: the last scan that saw it on a waiting link.
  std::uint32_t run_ = 0;
  std::uint32_t scan_ = 0;
};

void move_to_front(Links links, const std::vector<std::size_t>& places) {
  std::vector<Link> moved;
  for (std::size_t place : places) moved.push_back(std::move(links[place]));
  for (std::size_t place = 0; place < links.size(); ++place) {
    if (std::ranges::count(places, place) == 0) moved.push_back(std::move(links[place]));
  }
  std::ranges::move(moved, links.begin());
}

// Cuts the links into runs for the first capacity, and each of those into runs for the next.
void arrange(Links links, double width, std::span<const double> capacities, RunPicker& picker) {
  if (capacities.empty()) return;
  while (!links.empty()) {
    const Links window = links.first(std::min(links.size(), kLocalityWindow));
    std::vector<std::size_t> longest;
    for (std::size_t attempt = 0; attempt < kLocalityAttempts; ++attempt) {
      std::vector<std::size_t> run = picker.pick(window, width, capacities.front());
      if (run.size() > longest.size()) longest = std::move(run);
    }
    move_to_front(window, longest);
    const Links run = links.first(longest.size());
    arrange(run, width, capacities.subspan(1), picker);
    for (const Link& link : run) width += link.growth;
    links = links.subspan(run.size());
  }
}

// The child that runs through the step, if the step belongs to a stem.
std::optional<unsigned> running_side(const Tree& tree, TensorId step) {
  if (tree.is_leaf(step)) return std::nullopt;
  const auto [left, right] = tree.nodes()[step].children;
  const unsigned side = tree.nodes()[right].figures.width > tree.nodes()[left].figures.width;
  const Tree::Figures& running = tree.nodes()[side ? right : left].figures;
  const Tree::Figures& operand = tree.nodes()[side ? left : right].figures;
  const bool stem = running.elements > kCachedTensor && operand.elements <= kFusedOperand &&
                    running.varies == tree.nodes()[step].figures.varies;
  return stem ? std::optional(side) : std::nullopt;
}

Link link_of(const Tree& tree, TensorId step, unsigned side) {
  const Tree::Node& node = tree.nodes()[step];
  const Tree::Node& running = tree.nodes()[node.children[side]];
  Link link{.operand = node.children[1 - side],
            .width = running.figures.width,
            .growth = node.figures.width - running.figures.width};
  for (Leg leg : tree.nodes()[link.operand].legs) {
    link.indices.push_back(leg.index);
    if (std::ranges::count(running.legs, leg.index, &Leg::index)) link.touched.push_back(leg.index);
  }
  return link;
}

}  // namespace

SsaPath local_path(const Tree& tree, double phase_width, Random& random) {
  const std::size_t leaves = tree.graph().size();
  SsaPath steps = tree.steps();
  RunPicker picker(tree.widths(), random);
  const double capacities[] = {phase_width, std::min(phase_width, kTileWidth)};
  Tensors tops = {static_cast<TensorId>(tree.nodes().size() - 1)};
  while (!tops.empty()) {
    TensorId below = tops.back();
    tops.pop_back();
    Tensors stem;
    std::vector<Link> links;
    while (const auto side = running_side(tree, below)) {
      stem.push_back(below);
      links.push_back(link_of(tree, below, *side));
      below = tree.nodes()[below].children[*side];
    }
    if (!tree.is_leaf(below)) std::ranges::copy(tree.nodes()[below].children, back_inserter(tops));
    std::ranges::reverse(links);
    arrange(links, tree.nodes()[below].figures.width, capacities, picker);
    for (const Link& link : links) {
      steps[stem.back() - leaves] = {below, link.operand};
      below = stem.back();
      stem.pop_back();
      tops.push_back(link.operand);
    }
  }
  return linearize(steps);
}

}  // namespace harrow::order
