// For tests: small networks with a ket and a bra, and their real forms.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <string>

#include "network/norms/parted_form.h"
#include "network/norms/real_leaves.h"
#include "network/norms/small_tensor.h"

namespace harrow::norms {

using Values = std::vector<Complex>;
using Names = std::vector<std::string>;

inline constexpr Complex kI{0, 1};
inline const Values kRaising{0, 1, 0, 0}, kPauliY{0, -kI, kI, 0};

// The first tensor absorbs the others in their order.
inline SsaPath sweep(std::size_t tensors) {
  SsaPath path;
  for (TensorId next = 1; next < tensors; ++next) {
    path.emplace_back(next == 1 ? 0 : tensors + next - 2, next);
  }
  return path;
}

// A network with its values. An index is named by a string, and its image by the same with a prime.
class Example {
 public:
  Values random_values(const Names& names) {
    std::uint64_t elements = 1;
    for (const std::string& name : names) elements *= network_.sizes[id(name)];
    std::normal_distribution<double> normal;
    Values values(elements);
    for (Complex& value : values) value = {normal(random_), normal(random_)};
    return values;
  }

  void set_size(const std::string& name, std::uint64_t size) {
    for (const IndexId index : {id(name), id(name + "'")}) network_.sizes[index] = size;
  }

  void add(const Names& names, Values values) {
    network_.inputs.emplace_back();
    for (const std::string& name : names) network_.inputs.back().push_back(id(name));
    values_.push_back(std::move(values));
  }

  // Names that begin with "p" are shared with the bra.
  void add_with_bra(Names names, Values ket = {}) {
    if (ket.empty()) ket = random_values(names);
    add(names, ket);
    for (std::string& name : names) name += name[0] == 'p' ? "" : "'";
    for (Complex& value : ket) value = std::conj(value);
    add(names, ket);
  }

  void open(const Names& names) {
    for (const std::string& name : names) network_.output.push_back(id(name));
  }

  Values& last_values() { return values_.back(); }

  Example& shuffle() {
    for (std::size_t tensor = 0; tensor < values_.size(); ++tensor) {
      const std::size_t other = random_() % (tensor + 1);
      Indices& axes = network_.inputs[tensor];
      Indices shuffled = axes;
      std::ranges::shuffle(shuffled, random_);
      const auto strides = strides_of(network_, axes, shuffled);
      Values values;
      Odometer place(network_, shuffled);
      do values.push_back(values_[tensor][place.offset(strides)]);
      while (place.advance());
      axes = shuffled;
      values_[tensor] = values;
      std::swap(axes, network_.inputs[other]);
      std::swap(values_[tensor], values_[other]);
    }
    return *this;
  }

  // With its leaves. Given a path over the sites, it is the parted form.
  std::optional<Example> real_form(const std::optional<SsaPath>& path = {}) const {
    const TemporaryFolder folder(std::filesystem::temp_directory_path());
    const Path given = folder.path() / "given", written = folder.path() / "real";
    LeafWriter writer(given);
    for (const Values& values : values_) writer.append(values), writer.end_tensor();
    writer.finish();
    LeafReader given_leaves(given);
    std::optional<RealForm> form = merged_form(network_, given_leaves, Purpose::kValue, 64 * MiB);
    if (form && path) form = parted_form(network_, *form, *path);
    if (!form || !write_leaves(network_, given, *form, written, 64 * MiB)) return std::nullopt;
    Example real;
    real.network_ = form->network;
    real.path_ = form->path;
    real.parts_ = form->has_imaginary_part ? 2 : 1;
    LeafReader leaves(written);
    for (std::size_t leaf = 0; leaf < leaves.tensors(); ++leaf) {
      real.values_.push_back(read_leaf(leaves, leaf));
    }
    return real;
  }

  // Along its path, or else tensor after tensor.
  Values contracted() const {
    std::vector<Indices> axes = network_.inputs;
    std::vector<Values> values = values_;
    const SsaPath path = path_.value_or(sweep(values.size()));
    for (const auto& [left, right] : path) {
      const Indices left_axes = std::exchange(axes[left], {});
      const Indices right_axes = std::exchange(axes[right], {});
      Indices all = left_axes;
      all.insert(all.end(), right_axes.begin(), right_axes.end());
      all = distinct(all);
      Indices kept = all;
      std::erase_if(kept, [&](IndexId index) {
        const auto has_it = [&](const Indices& some) {
          return std::ranges::count(some, index) > 0;
        };
        return !has_it(network_.output) && std::ranges::none_of(axes, has_it);
      });
      if (left == path.back().first) kept = network_.output;

      Values product(count_elements(network_, kept));
      const auto in_left = strides_of(network_, left_axes, all),
                 in_right = strides_of(network_, right_axes, all),
                 in_product = strides_of(network_, kept, all);
      Odometer place(network_, all);
      do {
        product[place.offset(in_product)] +=
            values[left][place.offset(in_left)] * values[right][place.offset(in_right)];
      } while (place.advance());
      axes.push_back(kept);
      values.push_back(std::move(product));
    }
    return values.back();
  }

  // Relative to the largest entry. Infinite unless every leaf is real and the shapes agree.
  double error_as_real_form_of(const Values& expected) const {
    for (const Values& leaf : values_) {
      if (std::ranges::any_of(leaf, [](Complex value) { return value.imag() != 0; }))
        return INFINITY;
    }
    const Values found = contracted();
    if (found.size() != expected.size() * parts_) return INFINITY;
    double largest = 0, error = 0;
    for (std::size_t entry = 0; entry < expected.size(); ++entry) {
      const Complex value = found[entry * parts_] + (parts_ == 2 ? kI * found[2 * entry + 1] : 0);
      largest = std::max(largest, std::abs(expected[entry]));
      error = std::max(error, std::abs(value - expected[entry]));
    }
    return error / largest;
  }

  const Network& network() const { return network_; }
  const std::vector<Values>& values() const { return values_; }
  std::uint64_t parts() const { return parts_; }

 private:
  IndexId id(const std::string& name) {
    const auto [entry, is_new] = ids_.try_emplace(name, ids_.size());
    if (is_new) network_.sizes.push_back(2);
    return entry->second;
  }

  Network network_;
  std::vector<Values> values_;
  std::optional<SsaPath> path_;
  std::uint64_t parts_ = 1;
  std::map<std::string, IndexId> ids_;
  std::mt19937 random_;
};

}  // namespace harrow::norms
