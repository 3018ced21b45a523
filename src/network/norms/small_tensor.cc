#include "network/norms/small_tensor.h"

#include <algorithm>

namespace harrow::norms {

std::vector<Complex> read_leaf(LeafReader& leaves, std::size_t tensor) {
  std::vector<Complex> values;
  values.reserve(leaves.elements(tensor));
  while (values.size() < leaves.elements(tensor)) {
    const auto part = leaves.read(tensor, values.size());
    values.insert(values.end(), part.begin(), part.end());
  }
  return values;
}

std::int64_t stride_of(const Network& network, const Indices& axes, IndexId index) {
  std::int64_t stride = 0;
  for (const IndexId axis : axes) stride = stride * network.sizes[axis] + (axis == index);
  return stride;
}

std::vector<std::int64_t> strides_of(const Network& network, const Indices& axes,
                                     const Indices& indices) {
  std::vector<std::int64_t> strides;
  for (const IndexId index : indices) strides.push_back(stride_of(network, axes, index));
  return strides;
}

Indices distinct(const Indices& indices) {
  Indices found;
  for (const IndexId index : indices) {
    if (std::ranges::count(found, index) == 0) found.push_back(index);
  }
  return found;
}

Odometer::Odometer(const Network& network, const Indices& indices) : digits_(indices.size()) {
  for (const IndexId index : indices) sizes_.push_back(network.sizes[index]);
}

}  // namespace harrow::norms
