// The sites of a true norm, in the basis and the gauge in which the proof measures its norms.
//
// The engine contracts the leaves of the merged real form as they are. Its roundings are relative
// to each term, so they do not notice a diagonal gauge, and the proof is free to choose a good one.
#pragma once

#include <functional>
#include <vector>

#include "network/norms/real_form.h"
#include "proof/matrix.h"

namespace harrow::proof {

using norms::TensorId;

// Premise 1 of docs/proof-for-norms.md: the form is closed, and each of its sites is a ket times
// that ket's conjugate, with every bond joining ket to ket.
bool is_true_norm(const Network& given, const norms::RealForm& form);

// A site as a map from some of its legs to the others, times 2^exp2.
struct SiteMap {
  // In an orthonormal basis of each bond, whose first element is the identity. It is within
  // kErrorOfSite of a positive map.
  Matrix matrix;
  std::int64_t exp2 = 0;
  // No less than the operator norm of the sizes of the entries that the engine multiplies by.
  double stretch = 0;
};

class PositiveSites {
 public:
  // Gives a leaf of the real form, in row-major order.
  using ReadLeaf = std::function<std::vector<double>(TensorId)>;

  // For the network of a form that is_true_norm(). It must outlive this object.
  PositiveSites(const Network& network, ReadLeaf read_leaf);

  const Network& network() const { return network_; }
  TensorId beyond(TensorId site, IndexId leg) const;
  std::size_t ket_size(IndexId leg) const { return gauges_[leg].size(); }

  // `from` and `to` together are the site's legs, in any order.
  SiteMap map(TensorId site, const Indices& from, const Indices& to) const;

 private:
  bool is_first_end(TensorId site, IndexId leg) const { return holders_[leg].front() == site; }
  // With the largest in [1, 2), and their exponent.
  std::pair<std::vector<double>, int> scaled_leaf(TensorId site) const;
  std::vector<double> diagonal_of(TensorId site) const;
  std::vector<double> factors_of(TensorId site, IndexId leg) const;
  void choose_gauges();

  const Network& network_;
  const ReadLeaf read_leaf_;
  const norms::Holders holders_;
  // By bond and by the ket's value x: the factor of the entry (x, x) at the bond's first end.
  std::vector<std::vector<double>> gauges_;
};

}  // namespace harrow::proof
