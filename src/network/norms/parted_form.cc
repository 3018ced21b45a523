#include "network/norms/parted_form.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "network/norms/site_by_site.h"
#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

class Parter {
 public:
  Parter(const Network& given, const RealForm& merged)
      : given_(given), merged_(merged), pieces_(merged.recipes.size()) {
    form_.network = merged.network;
    form_.network.inputs.clear();
    form_.has_imaginary_part = merged.has_imaginary_part;
  }

  RealForm part(const std::vector<Stretch>& stretches, const SsaPath& path) {
    separate_classes(stretches);
    // Backward, since each stretch lengthens its bond's chain at the end nearer to its source.
    std::vector<Chain> chains;
    for (const Stretch& stretch : stretches | std::views::reverse)
      chains.push_back(thread(stretch));
    for (const Stretch& stretch : stretches) {
      add_stretch(stretch, chains.back());
      chains.pop_back();
    }
    for (TensorId leaf = 0; leaf < pieces_.size(); ++leaf) {
      if (pieces_[leaf].empty()) add(leaf, merged_.recipes[leaf], merged_.network.inputs[leaf]);
    }
    drop_unused_indices();
    form_.path = expanded(path);
    return std::move(form_);
  }

 private:
  // The indices of size 2 at its ends, if it has an idle bond.
  struct Chain {
    std::optional<IndexId> first, last;
  };

  // A bond that some stretch has cut in two. It keeps its number for the larger part.
  struct Halved {
    IndexId middle = 0;
    std::map<TensorId, IndexId> at_leaf;  // Where it is not `middle`.

    IndexId half_at(TensorId leaf) const {
      return at_leaf.contains(leaf) ? at_leaf.at(leaf) : middle;
    }
  };

  // Such a bond keeps its number for y. One that is halved needs an even size, or its padding would
  // cost more than is gained.
  void separate_classes(const std::vector<Stretch>& stretches) {
    std::set<std::optional<IndexId>> idle;
    for (const Stretch& stretch : stretches) idle.insert(stretch.idle_bond);
    for (TensorId leaf = 0; leaf < merged_.recipes.size(); ++leaf) {
      const std::vector<Leg>& legs = merged_.recipes[leaf].legs;
      for (std::size_t axis = 0; axis < legs.size(); ++axis) {
        const IndexId index = merged_.network.inputs[leaf][axis];
        const std::uint64_t size = given_.sizes[legs[axis].index];
        if (!legs[axis].is_bond() || classes_.contains(index)) continue;
        if (!is_changed_by_class(size * size) || (idle.contains(index) && size % 2 == 1)) continue;
        classes_[index] = form_.add_index(size);
        form_.network.sizes[index] = size;
      }
    }
  }

  Chain thread(const Stretch& stretch) {
    if (!stretch.idle_bond) return {};
    const IndexId index = *stretch.idle_bond;
    const auto [entry, is_new] = halved_.try_emplace(index);
    Halved& bond = entry->second;
    if (is_new) {
      bond.middle = form_.add_index(2);
      form_.network.sizes[index] = divide_up(form_.network.sizes[index], 2);
    }
    const Chain chain{form_.add_index(2), bond.half_at(stretch.idle_bond_from)};
    bond.at_leaf[stretch.idle_bond_from] = *chain.first;
    return chain;
  }

  // A factor of a stretch, before it is on the chain.
  struct Factor {
    TensorId site = 0;
    Recipe recipe;
    Indices axes;
  };

  void add_stretch(const Stretch& stretch, const Chain& chain) {
    std::map<IndexId, int> ends_inside;
    for (const Stretch::Step& step : stretch.steps) {
      for (const IndexId index : merged_.network.inputs[step.site]) ++ends_inside[index];
    }
    own_indices_.clear();
    std::vector<Factor> factors;
    for (const Stretch::Step& step : stretch.steps) list_factors(step, ends_inside, factors);

    std::optional<IndexId> before = chain.first;
    for (Factor& factor : factors) {
      if (factor.recipe.change == Change::kOfClass) {  // It is real, and never the last.
        add(factor.site, std::move(factor.recipe), factor.axes);
        continue;
      }
      const auto after = &factor == &factors.back() ? chain.last : form_.add_index(2);
      if (before) factor.axes.push_back(*before);
      if (after) factor.axes.push_back(*after);
      factor.recipe.link = before && after ? Link::kMiddle
                           : after         ? Link::kFirst
                           : before        ? Link::kLast
                                           : Link::kNone;
      add(factor.site, std::move(factor.recipe), factor.axes);
      before = after;
    }
  }

  void list_factors(const Stretch::Step& step, const std::map<IndexId, int>& ends_inside,
                    std::vector<Factor>& factors) {
    const Recipe& recipe = merged_.recipes[step.site];
    std::vector<Factor> outgoing;
    for (std::size_t axis = 0; axis < recipe.legs.size(); ++axis) {
      const Leg& leg = recipe.legs[axis];
      const IndexId index = merged_.network.inputs[step.site][axis];
      if (!leg.is_bond()) own_indices_[leg.index] = index;
      if (!leg.is_bond() || ends_inside.at(index) == 2) continue;
      const std::vector<Factor> change = factors_of_change(step.site, leg, index);
      if (std::ranges::count(step.incoming, index) > 0) {
        factors.insert(factors.end(), change.begin(), change.end());
      } else {
        outgoing.insert(outgoing.end(), change.rbegin(), change.rend());
      }
    }
    factors.push_back(layer_factor(step.site, recipe.site->ket));
    if (recipe.site->bra) factors.push_back(layer_factor(step.site, *recipe.site->bra));
    std::ranges::move(outgoing, std::back_inserter(factors));
  }

  // From the real basis to the user's.
  std::vector<Factor> factors_of_change(TensorId site, const Leg& leg, IndexId bond) {
    const IndexId x = own_index(leg.index), y = own_index(leg.image);
    if (!classes_.contains(bond)) return {{site, change_of_basis(given_, leg), {bond, x, y}}};
    return {{site, change_of_basis(given_, leg, Change::kWithinClass), {bond, y}},
            {site, change_of_basis(given_, leg, Change::kOfClass), {classes_.at(bond), x, y}}};
  }

  Factor layer_factor(TensorId site, const Layer& layer) {
    std::vector<Leg> legs;
    Indices axes;
    for (const IndexId index : distinct(axes_of(given_, layer))) {
      legs.push_back({index, index});
      axes.push_back(own_index(index));
    }
    return {site, recipe_for(given_, Site{.ket = layer, .hermitian = false}, legs), axes};
  }

  // The present stretch's own copy of one of the user's indices.
  IndexId own_index(IndexId index) {
    if (!own_indices_.contains(index)) own_indices_[index] = form_.add_index(given_.sizes[index]);
    return own_indices_[index];
  }

  // As one of the pieces of a leaf of the merged form.
  void add(TensorId leaf, Recipe recipe, const Indices& axes) {
    Indices& cut = form_.network.inputs.emplace_back();
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      if (classes_.contains(axes[axis])) cut.push_back(classes_.at(axes[axis]));
      cut.push_back(axes[axis]);
      if (!halved_.contains(axes[axis])) continue;
      cut.push_back(halved_.at(axes[axis]).half_at(leaf));
      recipe.shape[axis] += recipe.shape[axis] % 2;
    }
    pieces_[leaf].push_back(form_.recipes.size());
    form_.recipes.push_back(std::move(recipe));
  }

  // Those of the bonds within a stretch.
  void drop_unused_indices() {
    Network& network = form_.network;
    const std::vector<std::uint64_t> sizes = std::exchange(network.sizes, {});
    network.labels.clear();
    std::vector<std::optional<IndexId>> renamed(sizes.size());
    for (Indices& axes : network.inputs) {
      for (IndexId& index : axes) {
        if (!renamed[index]) renamed[index] = form_.add_index(sizes[index]);
        index = *renamed[index];
      }
    }
    for (IndexId& index : network.output) index = *renamed[index];
  }

  // A step that absorbed a site now absorbs its pieces in turn.
  SsaPath expanded(const SsaPath& path) {
    SsaPath steps;
    const TensorId leaves = pieces_.size();
    for (auto [running, operand] : path) {
      if (running < leaves) std::swap(running, operand);
      TensorId product = pieces_[running].front();
      for (const TensorId piece : pieces_[operand]) {
        steps.emplace_back(product, piece);
        product = form_.recipes.size() + steps.size() - 1;
      }
      pieces_.push_back({product});
    }
    return steps;
  }

  const Network& given_;
  const RealForm& merged_;
  RealForm form_;
  std::vector<std::vector<TensorId>> pieces_;  // By tensor of the merged form.
  std::map<IndexId, Halved> halved_;
  std::map<IndexId, IndexId> classes_;  // Of the bonds that are two indices.
  std::map<IndexId, IndexId> own_indices_;
};

}  // namespace

std::optional<RealForm> parted_form(const Network& given, const RealForm& merged,
                                    const SsaPath& path, Parting parting) {
  const SsaPath sweeps = site_by_site(merged.network, path);
  const std::vector<Stretch> stretches = choose_stretches(given, merged, sweeps, parting);
  if (stretches.empty()) return std::nullopt;
  return Parter(given, merged).part(stretches, sweeps);
}

}  // namespace harrow::norms
