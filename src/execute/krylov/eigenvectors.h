// The eigenvectors of a finished search, in a form on which all its runs agree.
//
// A run knows only each eigenvalue's space, in a basis of its own. So the j-th vector of a space is
// the projection onto it of the j-th *guide*, made orthogonal to the earlier ones and normalised.
// The guides are random vectors that every run draws alike. That fixes the phase too.
#pragma once

#include <functional>
#include <vector>

#include "execute/krylov/search.h"

namespace harrow::krylov {

struct Eigenvector {
  std::vector<Complex> multiples;  // Of the basis. None if the search has not found it.
  // Relative. What a last place of the row's scale may turn it by, which no other run need show.
  double doubt = 1;
};

// One for each of the search's `values`. Column j of `guides` has guide j's overlaps with the
// basis. A row whose entries are all positive has only one copy of its largest eigenvalue (Perron),
// however close the next is.
std::vector<Eigenvector> eigenvectors_of(const Search& search, const Goal& goal,
                                         const Matrix& guides,
                                         const std::function<bool()>& is_positive);

}  // namespace harrow::krylov
