#include "network/norms/real_form.h"

#include <algorithm>
#include <map>
#include <random>

#include "network/norms/small_tensor.h"
#include "network/tunables.h"

namespace harrow::norms {
namespace {

constexpr IndexId kNone = UINT32_MAX;

bool all_small(const Network& network, const LeafReader& leaves) {
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (leaves.elements(tensor) > kLargestMirroredTensor) return false;
  }
  return true;
}

}  // namespace

// Makes the real network's structure.
class RealForm::Builder {
 public:
  Builder(RealForm& form, const Holders& holders, const Mirror& mirror)
      : form_(form),
        given_(*form.given_),
        real_(form.real_),
        mirror_(mirror),
        uses_(holders.size()),
        renamed_(holders.size(), kNone) {
    for (IndexId index = 0; index < holders.size(); ++index) uses_[index] = holders[index].size();
    for (const IndexId index : given_.output) ++uses_[index];
  }

  // Returns false if it would be too large to be of use.
  bool add_site(Site site) {
    std::map<IndexId, std::size_t> own_uses;
    for (const TensorId tensor : site.tensors()) {
      for (const IndexId index : given_.inputs[tensor]) ++own_uses[index];
    }
    std::vector<Leg> legs;
    Indices axes;
    double entries = 1, terms = 1, summed = 1;
    for (const auto& [index, count] : own_uses) {
      const IndexId image = mirror_.indices[index];
      if (count == uses_[index]) summed *= is_absorbed(site, index) ? 1 : given_.sizes[index];
      if (count == uses_[index] || image < index) continue;
      legs.push_back({index, image, image != index && renamed_[index] != kNone});
      axes.push_back(leg_index(index));
      entries *= real_.sizes[axes.back()];
      if (image != index) terms *= 2 - 1.0 / given_.sizes[index];
    }
    if (entries > kLargestRealSite || summed > kLargestMirroredTensor) return false;
    form_.products_ += entries * terms * summed * (site.hermitian ? 1 : 4);
    add_tensor(std::move(axes), site.hermitian);
    form_.sites_.push_back({std::move(site), std::move(legs)});
    return true;
  }

  void add_output() {
    std::map<IndexId, IndexId> turned_back;
    for (const IndexId index : given_.output) {
      const IndexId image = mirror_.indices[index];
      if (image <= index) continue;
      const IndexId first = turned_back[index] = new_index(given_.sizes[index]);
      const IndexId second = turned_back[image] = new_index(given_.sizes[index]);
      add_tensor({renamed_[index], first, second}, false);
    }
    for (const IndexId index : given_.output) {
      real_.output.push_back(turned_back.contains(index) ? turned_back[index] : renamed_[index]);
    }
    if (chain_ == kNone) real_.inputs.back().push_back(chain_ = new_index(1));
    real_.output.push_back(chain_);
  }

 private:
  static bool is_absorbed(const Site& site, IndexId index) {
    const auto has_it = [&](const Layer& layer) {
      return std::ranges::count(layer.absorbed, index, &Layer::Absorbed::through) > 0;
    };
    return has_it(site.ket) || (site.bra && has_it(*site.bra));
  }

  IndexId new_index(std::uint64_t size) {
    real_.sizes.push_back(size);
    real_.labels.emplace_back();
    return real_.sizes.size() - 1;
  }

  IndexId leg_index(IndexId index) {
    const std::uint64_t size = given_.sizes[index];
    if (renamed_[index] == kNone) {
      renamed_[index] = new_index(mirror_.indices[index] == index ? size : size * size);
    }
    return renamed_[index];
  }

  // A complex one also gets the chain's last index, if there is one, and a new last one.
  void add_tensor(Indices axes, bool is_real) {
    if (!is_real && chain_ != kNone) axes.push_back(chain_);
    if (!is_real) axes.push_back(chain_ = new_index(2));
    real_.inputs.push_back(std::move(axes));
  }

  RealForm& form_;
  const Network& given_;
  Network& real_;
  const Mirror& mirror_;
  std::vector<std::size_t> uses_;  // By index: its axes, and the output's.
  Indices renamed_;                // By index that is a leg: its own or its bond's in `real_`.
  IndexId chain_ = kNone;
};

// Writes the real network's leaves, in their order.
class RealForm::Writer {
 public:
  Writer(const RealForm& form, const Path& real_file, std::stop_token stop)
      : form_(form), leaves_(form.leaf_file_), file_(real_file), stop_(std::move(stop)) {}

  bool write_site(const RealSite& site, const Indices& axes) {
    SiteEntries entries(*form_.given_, leaves_, site.site, site.legs);
    Odometer place(form_.real_, Indices(axes.begin(), axes.begin() + site.legs.size()));
    do {
      const std::optional<Ball> real = entries.part(Part::kReal, place.values());
      const std::optional<Ball> imaginary =
          site.site.hermitian ? Ball() : entries.part(Part::kImaginary, place.values());
      if (!real || !imaginary || stop_.stop_requested()) return false;
      site.site.hermitian ? append(*real) : append_complex(*real, *imaginary);
    } while (place.advance());
    end_tensor(site.site.hermitian);
    return true;
  }

  // The second end of the bond, as in the table of site_entries.h, for X = the identity.
  void write_open_bond(const Indices& axes) {
    const std::int64_t size = form_.real_.sizes[axes[1]];
    Odometer place(form_.real_, Indices(axes.begin(), axes.begin() + 3));
    do {
      const std::int64_t x = place[0] / size, y = place[0] % size;
      const int straight = place[1] == x && place[2] == y, swapped = place[1] == y && place[2] == x;
      append_complex({x <= y ? (straight + swapped) / 2.0 : 0},
                     {x > y ? (straight - swapped) / 2.0 : 0});
    } while (place.advance());
    end_tensor(false);
  }

  void finish() { file_.finish(); }

 private:
  void append(const Ball& number) {
    const Complex value = number.rounded_at_random((random_() >> 11) * 0x1p-53);
    file_.append(std::span(&value, 1));
  }

  void append_complex(const Ball& real, const Ball& imaginary) {
    append(real);
    append(imaginary);
    if (!chain_begun_) return;
    append(-imaginary);
    append(real);
  }

  void end_tensor(bool is_real) {
    file_.end_tensor();
    chain_begun_ |= !is_real;
  }

  const RealForm& form_;
  LeafReader leaves_;
  LeafWriter file_;
  std::stop_token stop_;
  std::mt19937_64 random_;  // With its default seed, so that a network always gives the same file.
  bool chain_begun_ = false;
};

std::optional<RealForm> RealForm::find(const Network& network, const Path& leaf_file) {
  LeafReader leaves(leaf_file);
  if (!all_small(network, leaves)) return std::nullopt;
  const Holders holders = holders_of(network);
  const std::optional<Mirror> mirror = find_mirror(network, holders, leaves);
  if (!mirror) return std::nullopt;
  std::vector<Site> sites = group_into_sites(network, holders, *mirror, leaves);
  if (std::ranges::count(sites, false, &Site::hermitian) > kMostComplexSites) return std::nullopt;

  RealForm form;
  form.given_ = &network;
  form.leaf_file_ = leaf_file;
  Builder builder(form, holders, *mirror);
  for (Site& site : sites) {
    form.memory_ = std::max(form.memory_, SiteEntries::memory_for(leaves, site));
    if (!builder.add_site(std::move(site))) return std::nullopt;
  }
  builder.add_output();
  return form;
}

bool RealForm::write(const Path& real_file, std::stop_token stop) const {
  Writer writer(*this, real_file, std::move(stop));
  for (std::size_t tensor = 0; tensor < real_.inputs.size(); ++tensor) {
    if (tensor >= sites_.size()) {
      writer.write_open_bond(real_.inputs[tensor]);
    } else if (!writer.write_site(sites_[tensor], real_.inputs[tensor])) {
      return false;
    }
  }
  writer.finish();
  return true;
}

}  // namespace harrow::norms
