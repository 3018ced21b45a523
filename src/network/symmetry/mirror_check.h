// Tests a mirror's premise on the values, from its definition. It shares no code with the searches
// that find mirrors, so that a mistake of theirs costs only the shortcut.
//
// A *site* S is the product of a tensor and its image, or a tensor that is its own. The premise is
//
//     conj S(the image of x) = sign(x) S(x)        for all values x of the site's indices,
//
// with the sign of norms/mirror_signs.h, and that those signs cancel on every summed bond.
//
// A site may have far too many entries to list. So both sides are summed over x, with a product of
// random weights, one for each index and value. The arithmetic is exact, modulo a prime of 61 bits,
// and each distinct size of a real or imaginary part stands for an unknown. One wrong bit in the
// smallest entry therefore shows as surely as any other difference.
#pragma once

#include "network/symmetry/symmetry.h"

namespace harrow::symmetry {

bool mirror_holds(const Network& network, LeafReader& leaves, const norms::Mirror& mirror,
                  const norms::MirrorSigns& signs);

// The part of that which a plan can repeat, knowing only the `images` of the indices. A tensor is
// *lone* if it has the image of each of its indices, and no ket or bra has only such indices. Of
// those that have the same indices and are absorbed in one phase, only the product counts.
bool lone_tensors_are_hermitian(
    const Network& network, LeafReader& leaves, const Indices& images,
    const std::function<std::uint32_t(norms::TensorId)>& phase_of = std::identity());

}  // namespace harrow::symmetry
