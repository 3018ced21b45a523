#include "proof/true_norm.h"

#include <algorithm>

#include "network/norms/small_tensor.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

using norms::RealForm;
using Sides = std::vector<std::vector<bool>>;  // By site and leg.

bool has(const Indices& axes, IndexId index) {
  return std::ranges::count(axes, index) > 0;
}

// By leg: whether its `index` is in the layer that the site calls its ket. None unless the site is
// a sum of kets times their conjugates.
std::optional<std::vector<bool>> sides_of_legs(const Network& given, const Indices& images,
                                               const norms::Recipe& recipe) {
  const std::optional<norms::Site>& site = recipe.site;
  if (!site || !site->bra || !site->hermitian || recipe.link != norms::Link::kNone ||
      site->ket.absorbed.size() != site->bra->absorbed.size() || recipe.legs.size() > kMostLegs) {
    return std::nullopt;
  }
  // The layers may meet only on an index that is its own image. Any other would exchange two of the
  // ket's indices, which is not positive.
  const Indices ket = axes_of(given, site->ket), bra = axes_of(given, *site->bra);
  for (const IndexId index : ket) {
    if (has(bra, index) && images[index] != index) return std::nullopt;
  }
  std::vector<bool> sides;
  for (const norms::Leg& leg : recipe.legs) {
    if (!leg.is_bond() || given.sizes[leg.index] > kMostKetSize) return std::nullopt;
    sides.push_back(has(ket, leg.index));
  }
  return sides;
}

// None unless each leg has two ends, of which the first is on a site.
std::optional<Network> graph_of(const RealForm& merged, std::size_t sites) {
  Network graph{.inputs = merged.network.inputs, .sizes = merged.network.sizes};
  for (TensorId cap = sites; cap < graph.inputs.size(); ++cap) graph.inputs[cap].resize(1);
  IndexId legs = 0;
  for (const Indices& axes : graph.inputs) {
    for (const IndexId leg : axes) legs = std::max(legs, leg + 1);
  }
  graph.sizes.resize(legs);
  const norms::Holders holders = norms::holders_of(graph);
  for (TensorId site = 0; site < graph.inputs.size(); ++site) {
    for (std::size_t axis = 0; axis < graph.inputs[site].size(); ++axis) {
      const std::vector<TensorId>& ends = holders[graph.inputs[site][axis]];
      if (ends.size() != 2 || ends[0] == ends[1] || ends[0] >= sites ||
          merged.recipes[site].legs[axis].second_end != (site == ends[1])) {
        return std::nullopt;
      }
    }
  }
  return graph;
}

// A site may call either of its layers the ket. By site: whether it calls the bra so. None unless
// one choice suits all bonds.
std::optional<std::vector<bool>> find_swapped(const Network& graph, const Sides& sides) {
  const norms::Holders holders = norms::holders_of(graph);
  std::vector<bool> swapped(sides.size()), is_known(sides.size());
  for (TensorId start = 0; start < sides.size(); ++start) {
    if (is_known[start]) continue;
    is_known[start] = true;
    for (std::vector<TensorId> waiting{start}; !waiting.empty();) {
      const TensorId site = waiting.back();
      waiting.pop_back();
      for (std::size_t axis = 0; axis < sides[site].size(); ++axis) {
        const IndexId leg = graph.inputs[site][axis];
        const TensorId other = holders[leg][0] + holders[leg][1] - site;
        if (other >= sides.size()) continue;
        const Indices& theirs = graph.inputs[other];
        const bool differs =
            sides[site][axis] != sides[other][std::ranges::find(theirs, leg) - theirs.begin()];
        const bool needed = swapped[site] != differs;
        if (is_known[other] && swapped[other] != needed) return std::nullopt;
        if (!is_known[other]) waiting.push_back(other);
        is_known[other] = true;
        swapped[other] = needed;
      }
    }
  }
  return swapped;
}

// The density matrix of a real state is real, so the chain of real_form.h needs no open end.
void drop_imaginary_part(RealForm& form) {
  if (!std::exchange(form.has_imaginary_part, false)) return;
  norms::Link& link = form.recipes.back().link;
  link = link == norms::Link::kFirst ? norms::Link::kNone : norms::Link::kLast;
  Network& network = form.network;
  network.inputs.back().pop_back();
  network.output.pop_back();
  network.sizes.pop_back();
  network.labels.pop_back();
}

// A real state's bra is its ket. So both leaves of a site are the layer that it calls its ket, and
// only the open indices need to know which layer is which.
bool take_apart(const Network& given, const RealForm& merged, const Sides& sides,
                const std::vector<bool>& swapped, TrueNorm& norm) {
  RealForm both;
  both.network.element = ElementType::kFloat64;
  for (const auto size : norm.graph.sizes) {
    for (int layer = 0; layer < 2; ++layer) both.add_index(std::llround(std::sqrt(size)));
  }
  Indices renamed(given.sizes.size());
  for (TensorId site = 0; site < norm.sites; ++site) {
    const norms::Recipe& recipe = merged.recipes[site];
    const norms::Layer& layer = recipe.site.value().ket;
    std::vector<norms::Leg> axes;
    Indices ket, bra;
    for (std::size_t axis = 0; axis < recipe.legs.size(); ++axis) {
      const norms::Leg& leg = recipe.legs[axis];
      const IndexId own = sides[site][axis] ? leg.index : leg.image;
      axes.push_back({own, own});
      ket.push_back(2 * norm.graph.inputs[site][axis]);
      bra.push_back(ket.back() + 1);
      renamed[own] = swapped[site] ? bra.back() : ket.back();
      renamed[merged.images[own]] = renamed[own] ^ 1;
    }
    double states = 1;
    for (const IndexId index : norms::distinct(axes_of(given, layer))) {
      if (merged.images[index] != index) continue;
      axes.push_back({index, index});
      ket.push_back(both.add_index(given.sizes[index]));
      bra.push_back(ket.back());
      states *= static_cast<double>(given.sizes[index]);
    }
    if (states > kMostPhysicalStates) return false;
    norm.source.recipes.push_back(norms::recipe_for(given, norms::Site{layer}, std::move(axes)));
    both.network.inputs.push_back(std::move(ket));
    both.network.inputs.push_back(std::move(bra));
  }
  for (const IndexId index : given.output) both.network.output.push_back(renamed[index]);
  norm.network = std::move(both.network);
  return true;
}

}  // namespace

std::optional<TrueNorm> true_norm_of(const Network& given, RealForm merged, Layers layers) {
  if (merged.is_fermionic || merged.purpose != norms::Purpose::kValue) return std::nullopt;
  Sides sides;
  for (const norms::Recipe& recipe : merged.recipes) {
    if (!recipe.site) break;
    std::optional<std::vector<bool>> own = sides_of_legs(given, merged.images, recipe);
    if (!own) return std::nullopt;
    sides.push_back(std::move(*own));
  }
  std::optional<Network> graph = graph_of(merged, sides.size());
  const auto swapped = graph ? find_swapped(*graph, sides) : std::nullopt;
  if (!graph || !swapped) return std::nullopt;

  TrueNorm norm{.graph = std::move(*graph), .sites = sides.size(), .layers = layers};
  if (layers == Layers::kApart) {
    if (!is_real(given.element) || !take_apart(given, merged, sides, *swapped, norm))
      return std::nullopt;
    return norm;
  }
  if (is_real(given.element)) drop_imaginary_part(merged);
  norm.network = merged.network;
  norm.source = std::move(merged);
  return norm;
}

}  // namespace harrow::proof
