#include "network/norms/sites.h"

#include <algorithm>

#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

class Grouper {
 public:
  Grouper(const Network& network, const Holders& holders, const Mirror& mirror,
          std::size_t most_absorbed)
      : network_(network),
        holders_(holders),
        mirror_(mirror),
        most_absorbed_(most_absorbed),
        taken_(network.inputs.size()) {}

  std::vector<Site> sites() {
    std::vector<Site> sites;
    for (const bool small_ones : {false, true}) {
      for (TensorId tensor = 0; tensor < taken_.size(); ++tensor) {
        if (!taken_[tensor] && is_small(tensor) == small_ones) sites.push_back(site_around(tensor));
      }
    }
    return sites;
  }

 private:
  bool is_small(TensorId tensor) const { return network_.inputs[tensor].size() <= 2; }

  void take(TensorId tensor) { taken_[tensor] = taken_[mirror_.tensors[tensor]] = true; }

  Site site_around(TensorId core) {
    take(core);
    Site site{.ket = {core}};
    if (mirror_.tensors[core] == core) return site;
    site.bra = {mirror_.tensors[core]};
    absorb_neighbours(site, core);
    for (std::size_t next = 0; next < site.ket.absorbed.size(); ++next) {
      absorb_neighbours(site, site.ket.absorbed[next].tensor);
    }
    return site;
  }

  void absorb_neighbours(Site& site, TensorId tensor) {
    for (const IndexId index : network_.inputs[tensor]) {
      if (mirror_.indices[index] == index) continue;
      for (const TensorId other : holders_[index]) {
        if (!can_absorb(other, index) || site.ket.absorbed.size() == most_absorbed_) continue;
        take(other);
        site.ket.absorbed.push_back({other, index});
        if (mirror_.tensors[other] == other) continue;
        site.bra->absorbed.push_back({mirror_.tensors[other], mirror_.indices[index]});
      }
    }
  }

  // Only if that makes the layer no larger.
  bool can_absorb(TensorId tensor, IndexId through) const {
    const auto fits = [&](IndexId axis) { return network_.sizes[axis] <= network_.sizes[through]; };
    return !taken_[tensor] && is_small(tensor) &&
           std::ranges::all_of(network_.inputs[tensor], fits);
  }

  const Network& network_;
  const Holders& holders_;
  const Mirror& mirror_;
  const std::size_t most_absorbed_;
  std::vector<bool> taken_;
};

std::vector<TensorId> tensors_of(const Layer& layer) {
  std::vector<TensorId> tensors{layer.core};
  for (const Layer::Absorbed& absorbed : layer.absorbed) tensors.push_back(absorbed.tensor);
  return tensors;
}

}  // namespace

bool is_conjugate_of_image(const Network& network, const Mirror& mirror, LeafReader& leaves,
                           TensorId tensor) {
  const TensorId image = mirror.tensors[tensor];
  const Indices indices = distinct(network.inputs[tensor]);
  Indices images = indices;
  for (IndexId& index : images) index = mirror.indices[index];
  const auto ours = read_leaf(leaves, tensor), theirs = read_leaf(leaves, image);
  const auto our_strides = strides_of(network, network.inputs[tensor], indices),
             their_strides = strides_of(network, network.inputs[image], images);
  Odometer place(network, indices);
  do {
    if (ours[place.offset(our_strides)] != std::conj(theirs[place.offset(their_strides)])) {
      return false;
    }
  } while (place.advance());
  return true;
}

Indices axes_after(Indices axes, const Network& network, const Layer::Absorbed& absorbed) {
  const auto place = axes.erase(std::ranges::find(axes, absorbed.through));
  Indices others = network.inputs[absorbed.tensor];
  std::erase(others, absorbed.through);
  axes.insert(place, others.begin(), others.end());
  return axes;
}

Indices axes_of(const Network& network, const Layer& layer) {
  Indices axes = network.inputs[layer.core];
  for (const Layer::Absorbed& absorbed : layer.absorbed) axes = axes_after(axes, network, absorbed);
  return axes;
}

std::vector<TensorId> Site::tensors() const {
  std::vector<TensorId> all = tensors_of(ket);
  if (bra) std::ranges::copy(tensors_of(*bra), std::back_inserter(all));
  return all;
}

std::vector<Site> group_into_sites(const Network& network, const Holders& holders,
                                   const Mirror& mirror, std::size_t most_absorbed) {
  return Grouper(network, holders, mirror, most_absorbed).sites();
}

std::vector<Site> group_into_sites(const Network& network, const Holders& holders,
                                   const Mirror& mirror, LeafReader& leaves,
                                   std::size_t most_absorbed) {
  std::vector<Site> sites = group_into_sites(network, holders, mirror, most_absorbed);
  for (Site& site : sites) {
    site.hermitian = std::ranges::all_of(tensors_of(site.ket), [&](TensorId tensor) {
      return is_conjugate_of_image(network, mirror, leaves, tensor);
    });
  }
  return sites;
}

}  // namespace harrow::norms
