// Where the distance between two runs does not show an eigenvalue's error.
//
// Errors spread a Jordan block's eigenvalue over a circle, whose radius is a high root of their
// size, and so is nearly the same in every run. Each run gives that circle's outermost point, and
// they agree far better with each other than with its centre.
//
// So runs are trusted only for a Ritz value that errors cannot mix with others. If they can, and
// the cluster's Schur block is far from diagonal, the eigenvalue may be anywhere in that cluster.
#pragma once

#include "execute/krylov/schur.h"

namespace harrow::krylov {

struct Resolution {
  double error = 0;      // How far the projection may be from that of the true matrix.
  double shake = 0;      // How far roundings alone may have moved it.
  double tie = 0;        // A smaller distance or coupling does not matter.
  double tolerance = 0;  // Runs that differ by less may pass.
};

// How far from `value` the Ritz values lie that it cannot be told from, or 0 if there are none.
// `projection` is a complex form.
double width_of_cluster(const Schur& projection, Complex value, const Resolution& resolution);

}  // namespace harrow::krylov
