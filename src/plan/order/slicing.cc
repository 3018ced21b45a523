#include "plan/order/slicing.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "base/confinement.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// Keeps the ratio of gain to loss meaningful where either is nothing.
constexpr double kLeastLoss = 0.01;
constexpr double kLeastGain = 1e-4;
constexpr double kGainOfCount = 0.01;
constexpr double kChoiceNoise = 0.2;

// By index, in one slice.
std::vector<std::uint64_t> remaining_sizes(const Tree& tree) {
  std::vector<std::uint64_t> sizes = tree.graph().indices().sizes;
  for (auto [index, factor] : tree.slicing()) sizes[index] /= factor;
  return sizes;
}

// Padded sizes have only small factors.
std::uint64_t least_factor(std::uint64_t size) {
  std::uint64_t factor = 2;
  while (size % factor != 0) ++factor;
  return factor;
}

bool add_slice(Tree& tree, SlicedIndex cut) {
  if (tree.slices() * cut.factor > kMostSlices) return false;
  Slicing slicing = tree.slicing();
  const auto earlier = std::ranges::find(slicing, cut.index, &SlicedIndex::index);
  if (earlier == slicing.end()) {
    slicing.push_back(cut);
  } else {
    earlier->factor *= cut.factor;
  }
  tree.reslice(std::move(slicing));
  return true;
}

// By index: the shares of the work, and of the large tensors, that have it.
struct Shares {
  std::vector<double> work;
  std::vector<double> bulk;
  double invariant_work = 0;  // In steps that no sliced index touches.
};

Shares measure_shares(const Tree& tree) {
  const std::vector<Tree::Node>& nodes = tree.nodes();
  const auto bulk_of = [](const Tree::Node& node) {
    const double elements = node.figures.elements;
    return elements * elements * elements;
  };
  double all_work = std::numeric_limits<double>::min();
  double all_bulk = 0;
  for (const Tree::Node& node : nodes) {
    all_work += node.figures.work;
    all_bulk += bulk_of(node);
  }

  const std::size_t indices = tree.graph().indices().sizes.size();
  Shares shares{std::vector<double>(indices), std::vector<double>(indices)};
  Tensors counted_at(indices);  // Step numbers are never 0.
  for (TensorId number = 0; number < nodes.size(); ++number) {
    const Tree::Node& node = nodes[number];
    const double bulk = bulk_of(node) / all_bulk;
    for (Leg leg : node.legs) shares.bulk[leg.index] += bulk;
    if (tree.is_leaf(number)) continue;
    const double work = node.figures.work / all_work;
    if (!node.figures.varies) shares.invariant_work += work;
    for (TensorId child : node.children) {
      for (Leg leg : nodes[child].legs) {
        if (std::exchange(counted_at[leg.index], number) != number) shares.work[leg.index] += work;
      }
    }
  }
  return shares;
}

}  // namespace

bool slice_further(Tree& tree, Random& random) {
  heed_confinement();
  const Shares shares = measure_shares(tree);
  const std::vector<std::uint64_t> sizes = remaining_sizes(tree);
  const bool needs_more = tree.slices() < tree.scoring().min_slices();
  std::optional<SlicedIndex> best;
  double best_merit = 0;
  for (IndexId index = 0; index < sizes.size(); ++index) {
    if (sizes[index] == 1 || shares.bulk[index] == 0) continue;
    const std::uint64_t factor = least_factor(sizes[index]);
    const double bits = std::log2(factor);
    // An open index is on every step above its tensor, so no invariant step has to be repeated. It
    // is seldom on the largest tensors, but is the best there is for making up a number of slices.
    const bool spares_invariants = needs_more && tree.graph().pins_outside(index) > 0;
    const double spared = shares.work[index] + (spares_invariants ? shares.invariant_work : 0);
    const double loss = std::log2(factor - (factor - 1) * std::min(spared, 1.0)) / bits;
    const double gain = shares.bulk[index] + (spares_invariants ? kGainOfCount : kLeastGain);
    const double merit = gain / (loss + kLeastLoss) * (1 + kChoiceNoise * random.fraction());
    if (merit > best_merit) {
      best = {index, factor};
      best_merit = merit;
    }
  }
  return best && add_slice(tree, *best);
}

bool slice_to_width(Tree& tree, double width, Random& random) {
  while (tree.totals().width > width + kWidthTolerance) {
    if (!slice_further(tree, random)) return false;
  }
  return true;
}

void slice_to_count(Tree& tree, double count, Random& random) {
  while (tree.slices() < count) {
    if (slice_further(tree, random)) continue;
    const std::vector<std::uint64_t> sizes = remaining_sizes(tree);
    const auto largest = std::ranges::max_element(sizes);
    if (largest == sizes.end() || *largest == 1) return;
    const IndexId index = largest - sizes.begin();
    if (!add_slice(tree, {index, least_factor(*largest)})) return;
  }
}

void trade_slice(Tree& tree, const TradeTerms& terms, Random& random) {
  const Slicing before = tree.slicing();
  if (before.size() == terms.fixed) return;
  const double seconds = tree.scoring().score(tree.totals()).seconds;

  Slicing fewer = before;
  const auto dropped = fewer.begin() + terms.fixed + random.below(fewer.size() - terms.fixed);
  dropped->factor /= least_factor(dropped->factor);
  if (dropped->factor == 1) fewer.erase(dropped);
  tree.reslice(std::move(fewer));

  const bool narrow = slice_to_width(tree, terms.width, random);
  slice_to_count(tree, terms.least_slices, random);
  const bool met = narrow && tree.slices() >= terms.least_slices;
  if (!met || tree.scoring().score(tree.totals()).seconds > seconds) tree.reslice(before);
}

}  // namespace harrow::order
