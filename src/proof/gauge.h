// Puts a norm's leaves in the basis and the gauge in which the proof measures its norms.
//
// Roundings are relative to each term, so they do not notice a diagonal gauge. Checksums do: they
// see a fault by its size. In this gauge a fault that is small beside its tensor is harmless.
#pragma once

#include "proof/positive_sites.h"

namespace harrow::proof {

struct Gauge {
  // By leg and by the ket's value x: the factor of the entry (x, x) at the leg's first end.
  std::vector<std::vector<double>> factors;
  // The mean over the bonds of their likeliest value's share. It is near 1 if the weights decay.
  double dominance = 1;
};

// `merged` is the form that `norm` was made from. None if some entry cannot be computed.
std::optional<Gauge> choose_gauge(const Network& given, LeafReader& leaves,
                                  const norms::RealForm& merged, const TrueNorm& norm,
                                  Bytes memory);

using WriteLeaf = std::function<void(const std::vector<double>&)>;

// Writes all the leaves in order. `sites` reads them as norms::write_leaves() made them. False if
// an entry would leave the range of doubles.
bool write_gauged_leaves(const PositiveSites& sites, const Gauge& gauge, const WriteLeaf& write);

}  // namespace harrow::proof
