#include "network/bond_weights.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <map>
#include <numeric>

#include "network/tunables.h"

namespace harrow {
namespace {

using Bits = std::vector<int>;  // A power of two for each value of an index.

struct Place {
  std::size_t tensor = 0, axis = 0;
};

struct Weight {
  std::size_t tensor = 0;
  Bits bits;  // Below its largest entry. They are even, so that two ends can have equal halves.
};

// Indices that weights join.
struct Bond {
  std::vector<Place> ends;
  std::vector<Weight> weights;
  int steepness = 0;  // The sum of its weights' spans, in bits.
};

std::optional<Bits> bits_if_weight(const Network& network, LeafReader& leaves, std::size_t tensor) {
  const Indices& axes = network.inputs[tensor];
  if (axes.empty() || axes.size() > 2) return std::nullopt;
  const std::uint64_t size = network.sizes[axes.front()];
  if (network.sizes[axes.back()] != size || size > kMostValuesOfWeights) return std::nullopt;
  const std::uint64_t stride = axes.size() == 1 ? 1 : size + 1;
  std::vector<double> moduli;
  for (std::uint64_t place = 0; place < leaves.elements(tensor);) {
    for (const Complex value : leaves.read(tensor, place)) {
      if (place++ % stride == 0) {
        moduli.push_back(std::abs(value));
      } else if (value != 0.0) {
        return std::nullopt;
      }
    }
  }
  const double largest = std::ranges::max(moduli);
  Bits bits;
  for (const double modulus : moduli) {
    const double below = std::log2(modulus / largest);
    bits.push_back(std::isfinite(below) ? 2 * static_cast<int>(std::lround(below / 2)) : 0);
  }
  return bits;
}

// Those with two ends, and weights that are uneven but not extreme.
std::vector<Bond> weighted_bonds(const Network& network, LeafReader& leaves) {
  boost::disjoint_sets_with_storage<> joined(network.sizes.size());
  std::vector<bool> is_weight(network.inputs.size());
  std::vector<Weight> uneven;
  std::size_t values = 0;
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    std::optional<Bits> bits = bits_if_weight(network, leaves, tensor);
    if (!bits) continue;
    is_weight[tensor] = true;
    joined.union_set(network.inputs[tensor].front(), network.inputs[tensor].back());
    if (std::ranges::min(*bits) == 0) continue;
    values += bits->size();
    if (values > kMostValuesOfWeights) return {};
    uneven.push_back({tensor, std::move(*bits)});
  }
  std::map<std::size_t, Bond> by_leader;
  for (Weight& weight : uneven) {
    Bond& bond = by_leader[joined.find_set(network.inputs[weight.tensor].front())];
    bond.steepness -= std::ranges::min(weight.bits);
    bond.weights.push_back(std::move(weight));
  }
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    for (std::size_t axis = 0; !is_weight[tensor] && axis < network.inputs[tensor].size(); ++axis) {
      const auto found = by_leader.find(joined.find_set(network.inputs[tensor][axis]));
      if (found != by_leader.end()) found->second.ends.push_back({tensor, axis});
    }
  }
  std::vector<Bond> bonds;
  for (auto& [leader, bond] : by_leader) {
    if (bond.ends.size() == 2 && bond.steepness <= kSteepestWeightedBondBits)
      bonds.push_back(std::move(bond));
  }
  return bonds;
}

// What all values share is a mere factor. It is not 1 if a bond's weights peak at different values.
int common_bits(const Bits& bits) {
  return bits.empty() ? 0 : std::ranges::max(bits);
}

// By axis, or empty for one that is not scaled.
using Scaling = std::vector<Bits>;

// Calls visit(value, the bits by which it is to be scaled, its digits) for each element in order.
template <class Visit>
void for_each_element(const Network& network, LeafReader& leaves, std::size_t tensor,
                      const Scaling& scaling, const Visit& visit) {
  const Indices& axes = network.inputs[tensor];
  std::vector<std::uint64_t> digits(axes.size());
  for (std::uint64_t place = 0; place < leaves.elements(tensor);) {
    for (const Complex value : leaves.read(tensor, place)) {
      int bits = 0;
      for (std::size_t axis = 0; axis < scaling.size(); ++axis)
        bits += scaling[axis].empty() ? 0 : scaling[axis][digits[axis]];
      visit(value, bits, digits);
      ++place;
      for (auto axis = axes.size(); axis > 0; digits[axis] = 0) {
        --axis;
        if (++digits[axis] < network.sizes[axes[axis]]) break;
      }
    }
  }
}

class Gauge {
 public:
  Gauge(const Network& network, LeafReader& leaves, std::vector<Bond> bonds)
      : network_(network), leaves_(leaves), bonds_(std::move(bonds)) {
    for (const Bond& bond : bonds_) {
      Bits half(bond.weights.front().bits.size());
      for (const Weight& weight : bond.weights) {
        Bits& taken = at({weight.tensor, 0});
        for (std::size_t value = 0; value < half.size(); ++value) {
          half[value] += weight.bits[value] / 2;
          taken.push_back(-weight.bits[value]);
        }
      }
      for (const Place& end : bond.ends) at(end) = half;
    }
    balance();
  }

  // Returns false if an entry would come too near the ends of the doubles' range.
  bool write(const LeafFile& leaf_file) {
    LeafWriter writer(leaf_file);
    bool is_in_range = true;
    for (std::size_t tensor = 0; tensor < network_.inputs.size() && is_in_range; ++tensor) {
      const auto found = scalings_.find(tensor);
      std::vector<Complex> values;
      const auto scale = [&](double part, int bits) {
        if (bits == 0 || part == 0) return part;
        is_in_range &= std::abs(std::ilogb(part) + bits) <= kFarthestWeightedEntryLog2;
        return std::ldexp(part, bits);
      };
      for_each_element(network_, leaves_, tensor,
                       found == scalings_.end() ? Scaling() : found->second,
                       [&](Complex value, int bits, const auto&) {
                         values.emplace_back(scale(value.real(), bits), scale(value.imag(), bits));
                         if (values.size() < kWrittenAtOnce) return;
                         writer.append(values);
                         values.clear();
                       });
      if (!values.empty()) writer.append(values);
      writer.end_tensor();
    }
    if (is_in_range) writer.finish();
    return is_in_range;
  }

 private:
  static constexpr std::size_t kWrittenAtOnce = 4096;

  // Of an end that has half of each weight.
  struct Peaks {
    // By axis and value: the largest entry there, in bits below the tensor's largest.
    std::vector<std::vector<double>> bits;
    bool cancels_weights = false;  // They have at least halved its largest entry.
  };

  Bits& at(const Place& place) {
    Scaling& scaling = scalings_[place.tensor];
    scaling.resize(network_.inputs[place.tensor].size());
    return scaling[place.axis];
  }

  void balance() {
    std::map<std::size_t, Peaks> peaks;
    for (const Bond& bond : bonds_) {
      for (const Place& end : bond.ends) {
        if (!peaks.contains(end.tensor)) peaks[end.tensor] = peaks_of(end.tensor);
      }
    }
    for (const Bond& bond : bonds_) {
      const Place first = bond.ends[0], second = bond.ends[1];
      const Peaks &ours = peaks[first.tensor], &theirs = peaks[second.tensor];
      std::vector<double> leads;
      for (std::size_t value = 0; value < at(first).size(); ++value) {
        const double lead = ours.bits[first.axis][value] - theirs.bits[second.axis][value];
        leads.push_back(std::isfinite(lead) ? lead : 0);
      }
      if (are_halves_steep(bond) || (ours.cancels_weights && theirs.cancels_weights)) {
        divide(bond, leads);
      } else {
        keep_whole(bond, std::accumulate(leads.begin(), leads.end(), 0.0));
      }
    }
  }

  // Whether each half is as steep as any of the weights, but for their rounding, as it is for two
  // roots. Otherwise halving could turn one steep step into two gentle ones.
  bool are_halves_steep(const Bond& bond) {
    const Bits& half = at(bond.ends[0]);
    const int common = common_bits(half);
    return std::ranges::all_of(bond.weights, [&](const Weight& weight) {
      return std::ranges::equal(half, weight.bits,
                                [&](int a, int b) { return a - common <= b + 1; });
    });
  }

  // Shifts weight from equal halves to the end whose entries lead. Neither gets more than all.
  void divide(const Bond& bond, const std::vector<double>& leads) {
    Bits &ours = at(bond.ends[0]), &theirs = at(bond.ends[1]);
    const int top = std::ranges::max(ours);
    for (std::size_t value = 0; value < ours.size(); ++value) {
      const int most = top - ours[value];
      const int shift = std::clamp<int>(std::lround(leads[value] / 2), -most, most);
      ours[value] -= shift;
      theirs[value] += shift;
    }
  }

  // The end that leads gets both halves. At a tie the weights stay where they were.
  void keep_whole(const Bond& bond, double lead) {
    Bits whole = at(bond.ends[0]);
    for (int& bits : whole) bits *= 2;
    at(bond.ends[0]) = lead > 0 ? whole : Bits();
    at(bond.ends[1]) = lead < 0 ? whole : Bits();
    if (lead != 0) return;
    for (const Weight& weight : bond.weights) at({weight.tensor, 0}).clear();
  }

  Peaks peaks_of(std::size_t tensor) {
    const Scaling& scaling = scalings_.at(tensor);
    Peaks peaks;
    for (const Bits& bits : scaling) peaks.bits.emplace_back(bits.size());
    double largest = 0, largest_as_given = 0;
    for_each_element(
        network_, leaves_, tensor, scaling, [&](Complex value, int bits, const auto& digits) {
          const double as_given = std::max(std::abs(value.real()), std::abs(value.imag()));
          const double size = std::ldexp(as_given, bits);
          largest = std::max(largest, size);
          largest_as_given = std::max(largest_as_given, as_given);
          for (std::size_t axis = 0; axis < scaling.size(); ++axis) {
            if (scaling[axis].empty()) continue;
            double& peak = peaks.bits[axis][digits[axis]];
            peak = std::max(peak, size);
          }
        });
    for (std::vector<double>& of_axis : peaks.bits) {
      for (double& peak : of_axis) peak = std::log2(peak / largest);
    }
    int common = 0;
    for (const Bits& bits : scaling) common += common_bits(bits);
    peaks.cancels_weights = std::ldexp(largest, 1 - common) <= largest_as_given;
    return peaks;
  }

  const Network& network_;
  LeafReader& leaves_;
  const std::vector<Bond> bonds_;
  std::map<std::size_t, Scaling> scalings_;  // By tensor.
};

}  // namespace

bool absorb_bond_weights(const Network& network, LeafFile& leaf_file) {
  double elements = 0;
  for (const Indices& axes : network.inputs) elements += count_elements(network, axes);
  if (elements > kMostElementsToAbsorbWeights) return false;
  LeafReader leaves(leaf_file);
  std::vector<Bond> bonds = weighted_bonds(network, leaves);
  int steepness = 0;
  for (const Bond& bond : bonds) steepness += bond.steepness;
  if (steepness < kLeastBitsOfAbsorbedWeights) return false;

  Gauge gauge(network, leaves, std::move(bonds));
  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile gauged = LeafFile::fresh(scratch.path() / "gauged");
  if (!gauge.write(gauged)) return false;
  leaf_file.replace_with(gauged);
  return true;
}

}  // namespace harrow
