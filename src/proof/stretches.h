// How far the leaves of a stage can enlarge a tensor, whatever the signs of their terms.
#pragma once

#include <map>

#include "proof/positive_sites.h"
#include "proof/sweep.h"

namespace harrow::proof {

class Stretches {
 public:
  // Both must outlive it.
  Stretches(const PositiveSites& sites, const Sweep& sweep);

  // No less than the log2 of the operator norm of the sizes of the stage's leaves, as a map on the
  // running tensor. The leaves of `taken` are left out: that tensor has taken them in already.
  double log2_of(const Stage& stage, const Intermediate& taken = {});

 private:
  double log2_of_leaf(TensorId leaf, const Indices& from, const Indices& to);

  const PositiveSites& sites_;
  const Network& network_;
  const norms::Holders holders_;
  std::vector<TensorId> order_;              // Of the leaves, by the order of the stages' sites.
  std::vector<std::size_t> ranks_, places_;  // By leaf: in that order, and in the sweep.
  std::map<std::pair<TensorId, Indices>, double> known_;
};

}  // namespace harrow::proof
