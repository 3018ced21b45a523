// A true norm, or a reduced density matrix, as the proof sees it and as the engine will run it.
#pragma once

#include <optional>

#include "network/norms/real_form.h"

namespace harrow::proof {

using norms::TensorId;

enum class Layers {
  kMerged,  // Each site is one leaf, as in the merged real form. So is each open leg's change of
            // basis.
  kApart,   // Of a real state. Site s is the leaves 2s and 2s + 1, and leg l the indices 2l and
            // 2l + 1. A leaf's axes are its legs, and then its physical indices.
};

struct TrueNorm {
  // The sites and their legs. After the sites comes a *cap* for each open leg, as its second end.
  Network graph;
  std::size_t sites = 0;

  Layers layers = Layers::kMerged;
  Network network;  // That runs. A site's leaves come before any others.
  // For norms::write_leaves(): every leaf of a merged network, or else each site's ket.
  norms::RealForm source;

  std::size_t leaves_per_site() const { return layers == Layers::kApart ? 2 : 1; }
  bool is_cap(TensorId site) const { return site >= sites; }
};

// Premise 1 of docs/proof-for-norms.md. None unless each site of the merged form is a ket times
// that ket's conjugate, with every bond joining ket to ket.
std::optional<TrueNorm> true_norm_of(const Network& given, norms::RealForm merged, Layers layers);

}  // namespace harrow::proof
