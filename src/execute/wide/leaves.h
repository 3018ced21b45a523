// How wide leaves are changed for the runs that check the answer. It is accuracy/perturbation.h
// with twice the digits: the same factor for each leaf, and a few last places for each number.
#pragma once

#include "execute/accuracy/perturbation.h"
#include "tensor/wide/number.h"

namespace harrow::wide {

// As perturb_leaf(). The thread's dither must be that of the leaf's place.
void perturb(std::span<std::byte> values, const Checks& checks, std::uint32_t run,
             const LeafPlace& place);

}  // namespace harrow::wide
