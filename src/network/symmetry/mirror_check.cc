#include "network/symmetry/mirror_check.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "network/norms/small_tensor.h"

namespace harrow::symmetry {
namespace {

using namespace norms;

struct Residue {
  static constexpr unsigned kBits = 61;
  static constexpr std::uint64_t kPrime = (std::uint64_t{1} << kBits) - 1;

  static Residue of(std::uint64_t number) {
    number = (number & kPrime) + (number >> kBits);
    return {number < kPrime ? number : number - kPrime};
  }
  static Residue drawn_for(std::uint64_t seed) {
    return of(checksum(std::as_bytes(std::span(&seed, 1))));
  }
  static Residue standing_for(double part) {
    if (part == 0) return {};
    const Residue size = drawn_for(std::bit_cast<std::uint64_t>(std::abs(part)));
    return part < 0 ? -size : size;
  }

  Residue operator-() const { return of(kPrime - value); }
  Residue operator+(Residue other) const { return of(value + other.value); }
  Residue operator*(Residue other) const {
    const __uint128_t product = static_cast<__uint128_t>(value) * other.value;
    return of((product & kPrime) + (product >> kBits));
  }
  bool operator==(const Residue&) const = default;

  std::uint64_t value = 0;
};

struct ComplexResidue {
  ComplexResidue operator+(ComplexResidue other) const {
    return {real + other.real, imag + other.imag};
  }
  ComplexResidue operator*(Residue factor) const { return {real * factor, imag * factor}; }
  ComplexResidue operator*(ComplexResidue other) const {
    return *this * other.real + ComplexResidue{-imag, real} * other.imag;
  }

  Residue real, imag;
};

// An index of a site. Its values fall into classes, within which a tensor can be summed by itself:
// one for each value if both tensors have the index, and otherwise one for each parity.
struct Axis {
  bool is_odd(std::uint64_t value) const { return value < 64 && (odd_values >> value & 1) == 1; }
  std::uint64_t classes() const { return is_shared ? weights.size() : odd_values == 0 ? 1 : 2; }
  std::uint64_t class_of(std::uint64_t value) const { return is_shared ? value : is_odd(value); }
  bool is_odd_class(std::uint64_t one) const { return is_shared ? is_odd(one) : one == 1; }

  bool is_shared = false;
  std::uint64_t odd_values = 0;
  std::vector<Residue> weights;  // By value.
  std::size_t place = 0;         // Among the site's axes.
};
using Axes = std::map<IndexId, Axis>;

// The weighted sums of a tensor's entries, by the classes of their values.
class ClassSums {
 public:
  ClassSums(const Network& network, LeafReader& leaves, TensorId tensor, const Axes& axes)
      : strides_(axes.size()) {
    std::int64_t classes = 1;
    for (const auto& [index, axis] : axes) {
      const std::int64_t stride = stride_of(network, network.inputs[tensor], index);
      if (stride == 0) continue;
      own_.emplace_back(&axis, stride);
      strides_[axis.place] = classes;
      classes *= static_cast<std::int64_t>(axis.classes());
    }
    sums_.resize(classes);
    add(0, read_leaf(leaves, tensor).data(), sums_.data(), {1});
  }

  ComplexResidue at(const Odometer& classes) const { return sums_[classes.offset(strides_)]; }

 private:
  void add(std::size_t depth, const Complex* entry, ComplexResidue* sum, Residue weight) {
    if (depth < own_.size()) {
      const auto [axis, stride] = own_[depth];
      for (std::size_t value = 0; value < axis->weights.size(); ++value) {
        add(depth + 1, entry + value * stride, sum + axis->class_of(value) * strides_[axis->place],
            weight * axis->weights[value]);
      }
    } else if (*entry != 0.0) {
      const ComplexResidue own{Residue::standing_for(entry->real()),
                               Residue::standing_for(entry->imag())};
      *sum = *sum + own * weight;
    }
  }

  std::vector<std::pair<const Axis*, std::int64_t>> own_;  // With their strides in the tensor.
  std::vector<std::int64_t> strides_;                      // By axis of the site, in:
  std::vector<ComplexResidue> sums_;
};

class SiteCheck {
 public:
  SiteCheck(const Network& network, LeafReader& leaves, const Indices& images,
            const MirrorSigns& signs, std::vector<TensorId> tensors)
      : network_(network), leaves_(leaves), images_(images), tensors_(std::move(tensors)) {
    for (const TensorId own : tensors_) {
      for (const IndexId index : distinct(network.inputs[own])) {
        const auto [entry, is_new] = axes_.try_emplace(index);
        entry->second.is_shared = !is_new;
      }
    }
    for (std::size_t place = 0; auto& [index, axis] : axes_) {
      axis.place = place++;
      axis.weights.resize(network.sizes[index]);
      if (signs.origins.empty() || images_[index] == index) continue;
      axis.odd_values = signs.odd_values[index];
      if (index < images_[index])
        bonds_.emplace_back(index, signs.turn(index, tensors_.front(), tensors_.back()));
    }
  }

  // The lower index of each, and the power of i that it gives where it is odd.
  const std::vector<std::pair<IndexId, int>>& bonds() const { return bonds_; }

  bool holds() {
    for (const auto& [index, axis] : axes_) {
      if (!axes_.contains(images_[index])) return false;
    }
    const ComplexResidue own = sum(Side::kSigned), other = sum(Side::kExchanged);
    return own.real == other.real && own.imag == -other.imag;
  }

 private:
  enum class Side { kSigned, kExchanged };

  ComplexResidue sum(Side side) {
    std::vector<std::int64_t> counts;
    for (auto& [index, axis] : axes_) {
      std::uint64_t seed = std::uint64_t{(side == Side::kSigned ? index : images_[index]) + 1}
                           << 32;
      for (Residue& weight : axis.weights) weight = Residue::drawn_for(~seed++);
      counts.push_back(static_cast<std::int64_t>(axis.classes()));
    }
    std::vector<ClassSums> factors;
    factors.reserve(tensors_.size());
    for (const TensorId tensor : tensors_) {
      factors.emplace_back(network_, leaves_, tensor, axes_);
      // An index that both tensors have is weighted only once.
      for (const IndexId index : network_.inputs[tensor])
        std::ranges::fill(axes_.at(index).weights, Residue{1});
    }
    ComplexResidue all;
    Odometer classes(std::move(counts));
    do {
      ComplexResidue term{side == Side::kSigned ? sign(classes) : Residue{1}, {}};
      for (const ClassSums& factor : factors) term = term * factor.at(classes);
      all = all + term;
    } while (classes.advance());
    return all;
  }

  // The engine keeps no image with an odd number of odd bonds, so those must be zero.
  Residue sign(const Odometer& classes) const {
    const auto is_odd = [&](IndexId index) {
      const Axis& axis = axes_.at(index);
      return axis.is_odd_class(classes[axis.place]);
    };
    int turns = 0;
    for (const auto& [index, turn] : bonds_)
      turns += is_odd(index) != is_odd(images_[index]) ? turn : 0;
    return turns % 2 != 0 ? Residue() : turns % 4 == 0 ? Residue{1} : -Residue{1};
  }

  const Network& network_;
  LeafReader& leaves_;
  const Indices& images_;
  std::vector<TensorId> tensors_;
  Axes axes_;
  std::vector<std::pair<IndexId, int>> bonds_;
};

bool is_own_inverse(const std::vector<std::uint32_t>& images) {
  for (std::uint32_t item = 0; item < images.size(); ++item) {
    if (images[images[item]] != item) return false;
  }
  return true;
}

}  // namespace

bool mirror_holds(const Network& network, LeafReader& leaves, const Mirror& mirror,
                  const MirrorSigns& signs) {
  if (!is_own_inverse(mirror.tensors) || !is_own_inverse(mirror.indices)) return false;
  for (IndexId index = 0; index < network.sizes.size(); ++index) {
    if (network.sizes[index] != network.sizes[mirror.indices[index]]) return false;
  }
  std::vector<int> turns(network.sizes.size());
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (tensor > mirror.tensors[tensor]) continue;
    SiteCheck site(network, leaves, mirror.indices, signs,
                   distinct({tensor, mirror.tensors[tensor]}));
    if (!site.holds()) return false;
    for (const auto& [index, turn] : site.bonds()) turns[index] += turn;
  }
  for (const IndexId index : network.output) turns[index] = 0;
  return std::ranges::count(turns, 0) == std::ssize(turns);
}

bool lone_tensors_are_hermitian(const Network& network, LeafReader& leaves, const Indices& images,
                                const std::function<std::uint32_t(TensorId)>& phase_of) {
  const auto is_closed = [&](const Indices& axes) {
    return std::ranges::all_of(
        axes, [&](IndexId index) { return std::ranges::count(axes, images[index]) > 0; });
  };
  const auto site_of = [&](Indices axes) {
    for (IndexId& index : axes) index = std::min(index, images[index]);
    std::ranges::sort(axes);
    return distinct(axes);
  };
  std::map<Indices, std::map<std::uint32_t, std::vector<TensorId>>> lone;  // By site and phase.
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (is_closed(network.inputs[tensor]))
      lone[site_of(network.inputs[tensor])][phase_of(tensor)].push_back(tensor);
  }
  for (const Indices& axes : network.inputs) {
    if (!is_closed(axes)) lone.erase(site_of(axes));
  }
  for (const auto& [site, by_phase] : lone) {
    for (const auto& [phase, tensors] : by_phase) {
      if (!SiteCheck(network, leaves, images, {}, tensors).holds()) return false;
    }
  }
  return true;
}

}  // namespace harrow::symmetry
