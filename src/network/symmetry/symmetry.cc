#include "network/symmetry/symmetry.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "network/leaf_file.h"
#include "network/norms/sites.h"
#include "network/symmetry/charge_check.h"
#include "network/symmetry/mirror_check.h"
#include "network/symmetry/relations.h"
#include "network/symmetry/signed_mirror.h"
#include "network/symmetry/tunables.h"
#include "network/tunables.h"

namespace harrow {
namespace symmetry {
namespace {

using norms::TensorId;
using Values = std::span<const std::uint32_t>;

// Each once, and only those with several values.
Indices indices_of(const Network& network, TensorId tensor) {
  Indices indices;
  for (const IndexId index : network.inputs[tensor]) {
    if (network.sizes[index] > 1 && std::ranges::count(indices, index) == 0)
      indices.push_back(index);
  }
  return indices;
}

// Calls `visit` with the values of indices_of() in each nonzero entry that the network uses.
void for_each_nonzero(const Network& network, LeafReader& leaves, TensorId tensor, auto visit) {
  const Indices indices = indices_of(network, tensor);
  std::vector<std::uint64_t> strides(indices.size());
  for (const IndexId axis : network.inputs[tensor]) {
    for (std::size_t i = 0; i < indices.size(); ++i) {
      strides[i] = strides[i] * network.sizes[axis] + (indices[i] == axis);
    }
  }
  std::vector<std::uint32_t> values(indices.size());
  std::span<const Complex> page;
  for (std::uint64_t place = 0, first = 0;;) {
    if (place - first >= page.size()) {
      hang_detection::tick();
      page = leaves.read(tensor, first = place);
    }
    if (page[place - first] != 0.0) visit(Values(values));
    std::size_t i = indices.size();
    for (; i > 0 && values[i - 1] + 1 == network.sizes[indices[i - 1]]; --i) {
      place -= std::exchange(values[i - 1], 0) * strides[i - 1];
    }
    if (i == 0) return;
    ++values[i - 1];
    place += strides[i - 1];
  }
}

// Of the tensors with three or more axes, which are those that make a network wide.
std::vector<TensorId> sample_of_junctions(const Network& network, std::size_t most) {
  std::vector<TensorId> all, sample;
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (network.inputs[tensor].size() > 2 && indices_of(network, tensor).size() > 2)
      all.push_back(tensor);
  }
  if (all.size() <= most) return all;
  constexpr std::uint64_t kLargePrime = 2654435761;  // An even spacing could follow a lattice's.
  for (std::size_t i = 0; i < most; ++i) sample.push_back(all[i * kLargePrime % all.size()]);
  std::ranges::sort(sample);
  return sample;
}

bool has_many_zeros(const Network& network, LeafReader& leaves) {
  const std::vector<TensorId> sample = sample_of_junctions(network, kSampledTensors);
  const std::size_t sparse = std::ranges::count_if(sample, [&](TensorId tensor) {
    double nonzero = 0;
    for_each_nonzero(network, leaves, tensor, [&](Values) { ++nonzero; });
    return nonzero <=
           (1 - kLeastShareOfZeros) * count_elements(network, indices_of(network, tensor));
  });
  return sparse > 0 && 2 * sparse >= sample.size();
}

// The unknowns are the tensors' totals, and the charges of each index's values beyond the first,
// whose charge is taken to be zero. The last tensor to have a summed index needs none of its own.
class Equations {
 public:
  Equations(const Network& network, LeafReader& leaves, double entries)
      : network_(network),
        relations_(kLeastWork + kWorkPerEntry * static_cast<std::int64_t>(entries),
                   kLeastTerms + kTermsPerTensor * std::ssize(network.inputs)),
        tensors_(network.inputs.size()),
        bonds_(network.sizes.size()) {
    for (TensorId tensor = 0; tensor < tensors_.size(); ++tensor) {
      for (const IndexId index : indices_of(network, tensor)) ++bonds_[index].holders_left;
    }
    for (const IndexId index : network.output) ++bonds_[index].holders_left;
    for (const TensorId tensor : neighbours_in_turn()) add(tensor, leaves);
  }

  // Those that give a charge to the most tensors.
  std::vector<Term> widest_generators() {
    std::map<Unknown, std::pair<std::size_t, TensorId>> reach;  // With the last of those, plus 1.
    for (TensorId tensor = 0; tensor < tensors_.size(); ++tensor) {
      for (const End& end : tensors_[tensor].ends) {
        for (std::uint32_t value = 1; value < network_.sizes[end.index]; ++value) {
          for (const Term& term : relations_.in_generators({end.term(value)})) {
            auto& [count, last] = reach[term.unknown];
            count += std::exchange(last, tensor + 1) != tensor + 1;
          }
        }
      }
    }
    std::vector<Term> generators = relations_.generators();
    std::erase_if(generators, [](Term one) { return one.times >= std::int32_t{ChargeGroup::kU1}; });
    std::ranges::sort(generators, std::greater(),
                      [&](Term one) { return std::pair(reach[one.unknown].first, ~one.unknown); });
    generators.resize(std::min(generators.size(), kWeighedGenerators));
    return generators;
  }

  // The group that has these generators, with the charges of the given tensors.
  Symmetry solution(std::span<const Term> generators, std::span<const TensorId> tensors) {
    Symmetry found;
    std::vector<std::uint32_t>& orders = found.charges.group.orders;
    for (const Term& one : generators)
      orders.push_back(one.times == 0 ? ChargeGroup::kU1 : one.times);
    const auto charge_of = [&](Term unknown) {
      Charge charge = 0;
      for (const Term& term : relations_.in_generators({unknown})) {
        const std::size_t factor =
            std::ranges::find(generators, term.unknown, &Term::unknown) - generators.begin();
        if (factor == generators.size()) continue;
        const std::int64_t order = orders[factor];
        charge |= static_cast<Charge>((term.times % order + order) % order)
                  << factor * ChargeGroup::kBits;
      }
      return charge;
    };
    BasisNumbering numbering(found.charges);
    found.tensors.reserve(tensors.size());
    for (const TensorId tensor : tensors) {
      TensorCharges own{.total = charge_of({tensors_[tensor].total, 1})};
      own.axes.reserve(tensors_[tensor].ends.size());
      for (const End& end : tensors_[tensor].ends) {
        Basis basis(network_.sizes[end.index]);
        for (std::uint32_t value = 1; value < basis.size(); ++value)
          basis[value] = charge_of(end.term(value));
        own.axes.emplace_back(end.index, numbering.id_of(basis));
      }
      found.tensors.push_back(std::move(own));
    }
    return found;
  }

 private:
  struct End {
    Term term(std::uint32_t value) const { return {first + value - 1, sign}; }

    IndexId index = 0;
    Unknown first = 0;
    std::int32_t sign = 1;
  };
  struct Tensor {
    std::vector<End> ends;
    Unknown total = 0;
  };
  struct Bond {
    std::uint32_t holders_left = 0;
    std::optional<Unknown> so_far;  // The first of its charges, summed over the holders so far.
  };

  // Breadth first, so that few generators are in use at any time.
  std::vector<TensorId> neighbours_in_turn() const {
    norms::Holders holders = norms::holders_of(network_);
    std::vector<bool> seen(tensors_.size());
    std::vector<TensorId> order;
    const auto reach = [&](TensorId tensor) {
      if (!seen[tensor]) order.push_back(tensor);
      seen[tensor] = true;
    };
    for (TensorId start = 0, next = 0; start < seen.size(); ++start) {
      for (reach(start); next < order.size(); ++next) {
        for (const IndexId index : network_.inputs[order[next]]) {
          std::ranges::for_each(std::exchange(holders[index], {}), reach);
        }
      }
    }
    return order;
  }

  End add_end(IndexId index) {
    Bond& bond = bonds_[index];
    const auto count = static_cast<std::uint32_t>(network_.sizes[index] - 1);
    const bool is_last = --bond.holders_left == 0;
    if (is_last && bond.so_far) return {index, *bond.so_far, -1};
    const Unknown own = relations_.add_unknowns(count);
    const Unknown sum = bond.so_far ? relations_.add_unknowns(count) : own;
    for (std::uint32_t i = 0; i < count; ++i) {
      if (is_last) relations_.require_zero({Term{own + i, 1}});
      if (bond.so_far)
        relations_.require_zero({{own + i, 1}, {*bond.so_far + i, 1}, {sum + i, -1}});
    }
    bond.so_far = sum;
    return {index, own};
  }

  void add(TensorId number, LeafReader& leaves) {
    Tensor& tensor = tensors_[number];
    for (const IndexId index : indices_of(network_, number)) tensor.ends.push_back(add_end(index));
    tensor.ends.shrink_to_fit();
    tensor.total = relations_.add_unknowns(1);
    Sum sum;
    for_each_nonzero(network_, leaves, number, [&](Values values) {
      sum.assign(1, Term{tensor.total, -1});
      for (std::size_t i = 0; i < values.size(); ++i) {
        if (values[i] > 0) sum.push_back(tensor.ends[i].term(values[i]));
      }
      relations_.require_zero(sum);
    });
  }

  const Network& network_;
  Relations relations_;
  std::vector<Tensor> tensors_;
  std::vector<Bond> bonds_;  // By index.
};

// The mean log2 of the factor by which it thins a tensor.
double gain_bits(const Symmetry& symmetry) {
  double bits = 0;
  for (const TensorCharges& tensor : symmetry.tensors) {
    Sectors sectors(1);
    for (const auto& [index, basis] : tensor.axes) {
      sectors = combined(symmetry.charges.group, sectors, values_of(symmetry.charges.bases[basis]));
      bits += std::log2(symmetry.charges.bases[basis].size());
    }
    bits -= std::log2(std::max<std::uint64_t>(count_states(sectors, tensor.total), 1));
  }
  return bits / static_cast<double>(symmetry.tensors.size());
}

// Greedily. A sparse network has many that act on a few tensors, and would only splinter sectors.
std::vector<Term> choose_generators(const Network& network, Equations& equations) {
  const std::vector<TensorId> sample = sample_of_junctions(network, kWeighedTensors);
  const std::vector<Term> candidates = equations.widest_generators();
  std::vector<Term> chosen;
  for (double gain = 0; chosen.size() < ChargeGroup::kMostFactors;) {
    std::optional<Term> best;
    gain += kLeastGainBits;
    for (const Term& candidate : candidates) {
      chosen.push_back(candidate);
      if (const double own = gain_bits(equations.solution(chosen, sample)); own > gain) {
        gain = own;
        best = candidate;
      }
      chosen.pop_back();
    }
    if (!best) break;
    chosen.push_back(*best);
  }
  return chosen;
}

std::optional<SignedMirror> find_plain_mirror(const Network& network, LeafReader& leaves,
                                              const Symmetry& found) {
  auto mirror = norms::find_mirror(network, norms::holders_of(network), leaves);
  if (!mirror || !negates_charges(*mirror, found)) return std::nullopt;
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (tensor > mirror->tensors[tensor]) continue;
    if (!norms::is_conjugate_of_image(network, *mirror, leaves, tensor)) return std::nullopt;
  }
  return SignedMirror{std::move(*mirror)};
}

// If the network is a norm, exactly.
void add_images(Symmetry& found, const Network& network, LeafReader& leaves) {
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (leaves.elements(tensor) > kLargestMirroredTensor) return;
  }
  std::optional<SignedMirror> norm = find_plain_mirror(network, leaves, found);
  if (!norm) norm = find_signed_mirror(network, leaves, found);
  if (!norm || !mirror_holds(network, leaves, norm->mirror, norm->signs)) return;
  const bool has_signs = !norm->signs.origins.empty();
  if (has_signs && !lone_tensors_are_hermitian(network, leaves, norm->mirror.indices)) return;
  found.charges.images = std::move(norm->mirror.indices);
  found.conjugates = std::move(norm->mirror.tensors);
  found.signs = std::move(norm->signs);
}

}  // namespace
}  // namespace symmetry

std::optional<Symmetry> find_symmetry(const Network& network, const LeafFile& leaf_file) try {
  using namespace symmetry;
  double entries = 0;
  for (const Indices& axes : network.inputs) {
    if (count_elements(network, axes) > kMostEntriesOfTensor) return std::nullopt;
    entries += count_elements(network, axes);
  }
  LeafReader leaves(leaf_file);
  if (entries > kMostEntries || !has_many_zeros(network, leaves)) return std::nullopt;

  Equations equations(network, leaves, entries);
  const std::vector<Term> generators = choose_generators(network, equations);
  if (generators.empty()) return std::nullopt;
  std::vector<TensorId> all(network.inputs.size());
  std::iota(all.begin(), all.end(), 0);
  Symmetry found = equations.solution(generators, all);
  HARROW_CHECK(charges_are_conserved(network, leaves, found));
  add_images(found, network, leaves);
  return found;
} catch (const symmetry::Relations::TooHard&) {
  return std::nullopt;
}

std::optional<Symmetry> find_mirror_alone(const Network& network, const LeafFile& leaf_file) {
  using namespace symmetry;
  Symmetry found;
  BasisNumbering numbering(found.charges);
  found.tensors.resize(network.inputs.size());
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    for (const IndexId index : indices_of(network, tensor))
      found.tensors[tensor].axes.emplace_back(index, numbering.id_of(Basis(network.sizes[index])));
  }
  LeafReader leaves(leaf_file);
  add_images(found, network, leaves);
  if (found.conjugates.empty()) return std::nullopt;
  return found;
}

}  // namespace harrow
