// One sweep over a network in mean field. Each index that the sweep has reached and not yet closed
// has a density matrix: that of the boundary tensor, if its indices were uncorrelated.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "execute/checks/small_tensor.h"

namespace harrow {

class MeanField {
 public:
  // Each element of each new state gets noise with this variance, relative to its own square.
  MeanField(const Network& network, double variance);

  // Returns the factor by which the boundary's squared norm grows. A leaf without values is passed
  // over: the factor is 1, and nothing is known of its indices afterwards.
  double absorb(const SmallTensor& leaf);

  // Row-major, with a trace of about 1. Empty if nothing is known, which counts as white noise.
  std::span<const Complex> state(IndexId index) const;

 private:
  using State = std::vector<Complex>;

  void open(IndexId index);
  void forget(IndexId index);
  std::vector<Complex> weighted(const SmallTensor& leaf) const;
  void pass_on(const SmallTensor& leaf, std::span<const Complex> weighted, double growth);

  const Network& network_;
  const double variance_;
  std::vector<std::uint32_t> ends_left_;  // By index; the output counts as one.
  std::vector<bool> opened_;
  std::unordered_map<IndexId, State> states_;
  std::uint64_t state_elements_ = 0;
};

}  // namespace harrow
