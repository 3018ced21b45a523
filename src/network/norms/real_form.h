// Rewrites a complex network that has a ket and its exact conjugate as a real network of the same
// value, whose intermediates take half the bytes (arXiv:2410.11596; journal/real-norms.md).
//
// Each ket is merged with its bra into a site (mirror.h, sites.h), and each bond of size D with its
// image into one of size D^2. A site is then a Hermitian matrix, and so is every product of sites.
// In a basis of Hermitian matrices they are all real (site_entries.h).
//
// Two things stay complex: a site with an operator that is not Hermitian, and the matrix that turns
// an open bond back into the user's two indices. Each is written as two real tensors, and they are
// chained by indices of size 2 that carry a real and an imaginary part, as a + ib acts on (re, im)
// by [[a, -b], [b, a]]. The chain's last index is open. For <S+ S->:
//
//     o---o---o---o---o          o  a real site
//     |   |   |   |   |          +  a complex one
//     o---+---o---+---o          .  the chain
//          ........... (re, im)
//
// The new leaves are the only numbers that this rounds. Each is computed to well beyond its own last
// bit, and then rounded up or down at random. So the errors are independent, also between equal
// sites, and smaller than the moves by which a later run measures the effect of such errors.
#pragma once

#include <optional>
#include <stop_token>
#include <vector>

#include "base/file.h"
#include "network/norms/site_entries.h"

namespace harrow::norms {

class RealForm {
 public:
  // None if the network is not of that kind. It and the file must outlive the result.
  static std::optional<RealForm> find(const Network& network, const Path& leaf_file);

  // Its output is the user's, and then one more index: the result's real part and, if it has size 2
  // and not 1, its imaginary part.
  const Network& network() const { return real_; }

  // What write() costs: the products that it adds up, and the most that it holds.
  double products() const { return products_; }
  Bytes memory() const { return memory_; }

  // Returns false if some value is beyond the range of doubles, or if it was stopped.
  bool write(const Path& real_file, std::stop_token stop = {}) const;

 private:
  class Builder;
  class Writer;

  struct RealSite {
    Site site;
    std::vector<Leg> legs;
  };

  const Network* given_ = nullptr;
  Path leaf_file_;
  Network real_;
  // The tensors of `real_` are these, and then a matrix for each open bond.
  std::vector<RealSite> sites_;
  double products_ = 0;
  Bytes memory_ = 0;
};

}  // namespace harrow::norms
