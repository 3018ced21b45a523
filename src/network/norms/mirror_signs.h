// The phases by which a fermionic norm differs from its mirror image.
//
// A bond is *odd* where its ket's and its bra's values differ in parity. Exchanging kets and bras
// conjugates a fermionic site, and multiplies it by i for each odd bond that leaves the site, and
// by -i for each that enters. Those cancel on a summed bond, so the same holds for any product of
// sites. An even number of its bonds are odd, so the factor is a sign.
#pragma once

#include "network/norms/mirror.h"

namespace harrow::norms {

// Both are by index, and the same for its image. They are empty for bosons.
struct MirrorSigns {
  // The power of i for this bond, where it is odd, in the site of these two tensors.
  int turn(IndexId index, TensorId tensor, TensorId image) const {
    return origins[index] == std::min(tensor, image) ? 1 : -1;
  }

  std::vector<std::uint64_t> odd_values;  // One bit for each.
  std::vector<TensorId> origins;          // The first tensor of the site that the bond leaves.
};

}  // namespace harrow::norms
