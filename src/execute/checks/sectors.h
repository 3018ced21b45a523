// Whether one bond falls into sectors, judged from operators that commute with any symmetry it has.
//
// If they leave no part of the bond to itself, then only multiples of the identity commute with
// them all (Schur's lemma), and no symmetry acts there. The group need not be known.
#pragma once

#include <span>

#include "execute/checks/density.h"

namespace harrow {

enum class Sectors {
  kNone,
  kExact,   // Exact zeros keep them all apart, so no rounding leads from one to another.
  kHidden,  // Or there may be some: operators that are all white tell nothing.
};

Sectors find_sectors(std::span<const Density> operators);

// The rank of `own` if it is white on a part of the bond that holds all of `far`, or else its size.
std::size_t dimension_in_use(const Density& own, const Density& far);

}  // namespace harrow
