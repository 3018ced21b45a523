#include "network/norms/fingerprints.h"

#include <algorithm>

#include "base/checksum.h"
#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

std::uint64_t hash_of(Complex value) {
  value += Complex(0, 0);  // Makes -0 into 0.
  return checksum(std::as_bytes(std::span(&value, 1)));
}

}  // namespace

Fingerprints::Fingerprints(const Network& network, LeafReader& leaves)
    : Fingerprints(network, [&](TensorId tensor) { return read_leaf(leaves, tensor); }) {}

Fingerprints::Fingerprints(const Network& network,
                           const std::function<std::vector<Complex>(TensorId)>& values_of) {
  for (TensorId tensor = 0; tensor < network.inputs.size(); ++tensor) {
    const Indices& indices = network.inputs[tensor];
    Hashes& whole = tensors_.emplace_back();
    first_axes_.push_back(axes_.size());
    axes_.resize(axes_.size() + indices.size());
    Odometer place(network, indices);
    for (const Complex value : values_of(tensor)) {
      const Hashes entry{hash_of(value), hash_of(std::conj(value))};
      whole.plain += entry.plain;
      whole.conjugated += entry.conjugated;
      for (std::size_t axis = 0; axis < indices.size(); ++axis) {
        Hashes& sums = axes_[first_axes_.back() + axis];
        sums.plain += entry.plain * (2 * place[axis] + 1);
        sums.conjugated += entry.conjugated * (2 * place[axis] + 1);
      }
      place.advance();
    }
  }
}

std::vector<TensorId> Fingerprints::matched_tensors() const {
  std::vector<std::uint64_t> all;
  for (const Hashes& hashes : tensors_) all.push_back(hashes.plain);
  std::ranges::sort(all);
  std::vector<TensorId> matched;
  for (TensorId tensor = 0; tensor < tensors_.size(); ++tensor) {
    const std::size_t count = std::ranges::equal_range(all, tensors_[tensor].conjugated).size();
    if (count > (conjugates(tensor, tensor) ? 1 : 0)) matched.push_back(tensor);
  }
  return matched;
}

}  // namespace harrow::norms
