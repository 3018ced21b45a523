// The sites of a true norm, as positive maps. They are read from the leaves that the engine runs.
#pragma once

#include <functional>
#include <vector>

#include "proof/matrix.h"
#include "proof/true_norm.h"

namespace harrow::proof {

// Where a leg has its entry (x, x): the inverse of norms::ends_of_bond().
inline std::size_t diagonal_place(std::size_t x, std::size_t ket_size) {
  return 2 * x % ket_size * ket_size + x;
}

// Its values are the entries, of which the largest is in [1, 2), times 2^exp2.
struct ScaledLeaf {
  explicit ScaledLeaf(std::vector<double> values);

  std::vector<double> entries;
  std::int64_t exp2 = 0;
};

// `from` and `to` together are the tensor's axes, in any order. The former make the rows.
Matrix as_map(const Network& network, TensorId tensor, std::span<const double> entries,
              const Indices& from, const Indices& to);

// A site as a map from some of its legs to the others, times 2^exp2.
struct SiteMap {
  // In an orthonormal basis of each leg, whose first element is the identity. It is within
  // kErrorOfSite of a positive map.
  Matrix matrix;
  std::int64_t exp2 = 0;
};

class PositiveSites {
 public:
  // Gives a leaf of the network that runs, in row-major order.
  using ReadLeaf = std::function<std::vector<double>(TensorId)>;

  // The norm must outlive it. map() needs the leaves of gauge.h.
  PositiveSites(const TrueNorm& norm, ReadLeaf read_leaf);

  const TrueNorm& norm() const { return norm_; }
  const Network& graph() const { return norm_.graph; }
  bool is_first_end(TensorId site, IndexId leg) const { return holders_[leg].front() == site; }
  TensorId beyond(TensorId site, IndexId leg) const;
  std::size_t ket_size(IndexId leg) const { return ket_sizes_[leg]; }

  std::vector<double> read_leaf(TensorId leaf) const { return read_leaf_(leaf); }
  // A cap is the identity, or else the projector on one `state`.
  SiteMap map(TensorId site, const Indices& from, const Indices& to,
              std::optional<std::size_t> state = {}) const;

 private:
  ScaledLeaf merged(TensorId site, std::optional<std::size_t> state) const;

  const TrueNorm& norm_;
  const ReadLeaf read_leaf_;
  const norms::Holders holders_;
  std::vector<std::size_t> ket_sizes_;
};

}  // namespace harrow::proof
