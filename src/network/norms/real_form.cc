#include "network/norms/real_form.h"

#include <algorithm>
#include <map>

#include "network/symmetry/symmetry.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

constexpr IndexId kNone = UINT32_MAX;

class Merger {
 public:
  Merger(const Network& given, const Holders& holders, const Mirror& mirror,
         const MirrorSigns* signs = nullptr)
      : given_(given),
        mirror_(mirror),
        signs_(signs),
        uses_(holders.size()),
        renamed_(holders.size(), kNone) {
    for (IndexId index = 0; index < holders.size(); ++index) uses_[index] = holders[index].size();
    for (const IndexId index : given.output) ++uses_[index];
  }

  void add_site(Site site) {
    std::map<IndexId, std::size_t> own_uses;
    for (const TensorId tensor : site.tensors()) {
      for (const IndexId index : given_.inputs[tensor]) ++own_uses[index];
    }
    std::vector<Leg> legs;
    Indices axes;
    for (const auto& [index, count] : own_uses) {
      const IndexId image = mirror_.indices[index];
      if (count == uses_[index] || image < index) continue;
      const bool seen = renamed_[index] != kNone;
      legs.push_back({index, image, seen && image != index});
      if (signs_) {
        legs.back().turn = signs_->turn(index, site.ket.core, mirror_.tensors[site.ket.core]);
        legs.back().odd_values = signs_->odd_values[index];
      }
      if (!seen) renamed_[index] = form_.add_index(legs.back().size(given_));
      axes.push_back(renamed_[index]);
    }
    const bool is_real = site.hermitian;
    add_tensor(recipe_for(given_, std::move(site), std::move(legs)), std::move(axes), is_real);
  }

  RealForm finish() {
    std::map<IndexId, IndexId> turned_back;
    for (const IndexId index : given_.output) {
      const IndexId image = mirror_.indices[index];
      if (image <= index) continue;
      for (const IndexId end : {index, image})
        turned_back[end] = form_.add_index(given_.sizes[end]);
      add_tensor(change_of_basis(given_, {index, image, true}),
                 {renamed_[index], turned_back[index], turned_back[image]}, false);
    }
    Network& real = form_.network;
    real.element = ElementType::kFloat64;
    for (const IndexId index : given_.output) {
      real.output.push_back(turned_back.contains(index) ? turned_back[index] : renamed_[index]);
    }
    form_.has_imaginary_part = chain_ != kNone;
    if (form_.has_imaginary_part) real.output.push_back(chain_);
    form_.images = mirror_.indices;
    return std::move(form_);
  }

 private:
  void add_tensor(Recipe recipe, Indices axes, bool is_real) {
    if (!is_real) {
      recipe.link = chain_ == kNone ? Link::kFirst : Link::kMiddle;
      if (chain_ != kNone) axes.push_back(chain_);
      axes.push_back(chain_ = form_.add_index(2));
    }
    form_.recipes.push_back(std::move(recipe));
    form_.network.inputs.push_back(std::move(axes));
  }

  const Network& given_;
  const Mirror& mirror_;
  const MirrorSigns* signs_;  // Null for bosons.
  RealForm form_;
  std::vector<std::size_t> uses_;  // By index: its axes, and the output's.
  Indices renamed_;        // By index that is a leg: its own or its bond's in the real form.
  IndexId chain_ = kNone;  // The last index of the chain so far.
};

bool all_small(const LeafReader& leaves, Bytes memory) {
  std::uint64_t largest = 0;
  for (TensorId leaf = 0; leaf < leaves.tensors(); ++leaf) {
    largest = std::max(largest, leaves.elements(leaf));
  }
  return largest <= kLargestMirroredTensor && SiteEntries::memory_for(largest) <= memory;
}

std::optional<RealForm> form_of_bosons(const Network& given, LeafReader& leaves, Purpose purpose) {
  const Holders holders = holders_of(given);
  const std::optional<Mirror> mirror = find_mirror(given, holders, leaves);
  if (!mirror) return std::nullopt;
  const bool for_value = purpose == Purpose::kValue;
  std::vector<Site> sites =
      group_into_sites(given, holders, *mirror, leaves, for_value ? kMostAbsorbed : 0);
  if (std::ranges::count(sites, false, &Site::hermitian) > (for_value ? kMostComplexSites : 0))
    return std::nullopt;

  Merger merger(given, holders, *mirror);
  for (Site& site : sites) merger.add_site(std::move(site));
  RealForm form = merger.finish();
  form.purpose = purpose;
  return form;
}

// An open bond would keep half a turn, which no double holds.
std::optional<RealForm> form_of_fermions(const Network& given, const Symmetry& symmetry) {
  const Mirror mirror{symmetry.conjugates, symmetry.charges.images};
  if (std::ranges::any_of(given.output, [&](IndexId open) { return mirror.indices[open] != open; }))
    return std::nullopt;
  const Holders holders = holders_of(given);
  Merger merger(given, holders, mirror, &symmetry.signs);
  for (Site& site : group_into_sites(given, holders, mirror, 0)) merger.add_site(std::move(site));
  RealForm form = merger.finish();
  form.is_fermionic = true;
  return form;
}

}  // namespace

Recipe recipe_for(const Network& given, std::optional<Site> site, std::vector<Leg> legs) {
  Recipe recipe{std::move(site), std::move(legs)};
  for (const Leg& leg : recipe.legs) recipe.shape.push_back(leg.size(given));
  return recipe;
}

Recipe change_of_basis(const Network& given, const Leg& bond, Change change) {
  const Leg index{bond.index, bond.index}, image{bond.image, bond.image};
  Recipe recipe = recipe_for(given, std::nullopt,
                             change == Change::kWhole         ? std::vector{bond, index, image}
                             : change == Change::kWithinClass ? std::vector{bond, image}
                                                              : std::vector{index, index, image});
  recipe.change = change;
  return recipe;
}

IndexId RealForm::add_index(std::uint64_t size) {
  network.sizes.push_back(size);
  network.labels.emplace_back();
  return network.sizes.size() - 1;
}

std::optional<RealForm> merged_form(const Network& given, LeafReader& leaves, Purpose purpose,
                                    Bytes memory, const Symmetry* symmetry) {
  if (!all_small(leaves, memory)) return std::nullopt;
  if (symmetry && !symmetry->signs.origins.empty() && purpose == Purpose::kValue)
    return form_of_fermions(given, *symmetry);
  return form_of_bosons(given, leaves, purpose);
}

}  // namespace harrow::norms
