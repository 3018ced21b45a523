// Hashes of each tensor's values that do not depend on the order of its axes.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "network/norms/mirror.h"

namespace harrow::norms {

class Fingerprints {
 public:
  Fingerprints(const Network& network, LeafReader& leaves);
  Fingerprints(const Network& network,
               const std::function<std::vector<Complex>(TensorId)>& values_of);

  // Whether the entries of one are, in some order, the conjugates of the other's.
  bool conjugates(TensorId first, TensorId second) const {
    return tensors_[first].plain == tensors_[second].conjugated;
  }

  // Whether that also holds for each value of these two axes by itself.
  bool conjugates(TensorId first, std::size_t first_axis, TensorId second,
                  std::size_t second_axis) const {
    return axes_[first_axes_[first] + first_axis].plain ==
           axes_[first_axes_[second] + second_axis].conjugated;
  }

  // Those of which another tensor is a conjugate.
  std::vector<TensorId> matched_tensors() const;

 private:
  struct Hashes {
    std::uint64_t plain = 0;
    std::uint64_t conjugated = 0;
  };

  std::vector<Hashes> tensors_;
  std::vector<Hashes> axes_;
  std::vector<std::size_t> first_axes_;  // By tensor: where in `axes_` its own begin.
};

}  // namespace harrow::norms
