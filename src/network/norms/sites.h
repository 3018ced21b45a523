// Groups the tensors of a mirrored network into *sites*, each of which will be one real tensor.
//
// A site is a tensor and its image, with the matrices and vectors that hang on them: bond weights,
// gates and operators on one index. A larger tensor that is its own image is a site by itself.
#pragma once

#include <vector>

#include "network/norms/mirror.h"

namespace harrow::norms {

// A tensor, and the small ones that it absorbs in turn.
struct Layer {
  struct Absorbed {
    TensorId tensor = 0;
    IndexId through = 0;
  };

  TensorId core = 0;
  std::vector<Absorbed> absorbed;
};

// A matrix puts its other index in the place of the one that it is absorbed through.
Indices axes_after(Indices axes, const Network& network, const Layer::Absorbed& absorbed);
Indices axes_of(const Network& network, const Layer& layer);

struct Site {
  Layer ket;                 // Also has the operators that are their own images.
  std::optional<Layer> bra;  // None if the core is its own image.
  // Whether each of its tensors is exactly the conjugate of its image. The site is then a Hermitian
  // matrix between the ket's indices and the bra's.
  bool hermitian = true;

  std::vector<TensorId> tensors() const;
};

// Whether the values are exactly the conjugates of those of the tensor's image.
bool is_conjugate_of_image(const Network& network, const Mirror& mirror, LeafReader& leaves,
                           TensorId tensor);

// No layer absorbs more than `most_absorbed` tensors. Without the leaves, all count as Hermitian.
std::vector<Site> group_into_sites(const Network& network, const Holders& holders,
                                   const Mirror& mirror, std::size_t most_absorbed);
std::vector<Site> group_into_sites(const Network& network, const Holders& holders,
                                   const Mirror& mirror, LeafReader& leaves,
                                   std::size_t most_absorbed);

}  // namespace harrow::norms
