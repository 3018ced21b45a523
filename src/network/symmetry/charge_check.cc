#include "network/symmetry/charge_check.h"

#include <algorithm>

#include "network/norms/small_tensor.h"

namespace harrow::symmetry {
namespace {

bool is_conserved_by(std::size_t tensor, const Network& network, LeafReader& leaves,
                     const Symmetry& found) {
  const Indices& axes = network.inputs[tensor];
  const TensorCharges& own = found.tensors[tensor];
  const auto first_axis = [&](IndexId index) {
    return std::ranges::find(axes, index) - axes.begin();
  };
  norms::Odometer place(network, axes);
  const auto is_allowed = [&] {
    for (std::size_t axis = 0; axis < axes.size(); ++axis) {
      // The network does not use an entry off the diagonal of a repeated index.
      if (place[axis] != place[first_axis(axes[axis])]) return true;
    }
    Charge sum = 0;
    for (const auto& [index, basis] : own.axes)
      sum = found.charges.group.add(sum, found.charges.bases[basis][place[first_axis(index)]]);
    return sum == own.total;
  };
  for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
    for (const Complex entry : leaves.read(tensor, done)) {
      if (entry != 0.0 && !is_allowed()) return false;
      place.advance();
      ++done;
    }
  }
  return true;
}

}  // namespace

bool charges_are_conserved(const Network& network, LeafReader& leaves, const Symmetry& found) {
  std::vector<Basis> sums(network.sizes.size());
  for (std::size_t tensor = 0; tensor < network.inputs.size(); ++tensor) {
    if (!is_conserved_by(tensor, network, leaves, found)) return false;
    for (const auto& [index, basis] : found.tensors[tensor].axes) {
      Basis& sum = sums[index];
      sum.resize(network.sizes[index]);
      for (std::size_t value = 0; value < sum.size(); ++value)
        sum[value] = found.charges.group.add(sum[value], found.charges.bases[basis][value]);
    }
  }
  for (const IndexId index : network.output) sums[index].clear();
  return std::ranges::all_of(sums, [](const Basis& sum) { return sum == Basis(sum.size()); });
}

}  // namespace harrow::symmetry
