// From the environment of a real site to those of its ket and its bra, by the chain rule.
//
// Each entry S of the site is a sum of terms c * ket[i] * bra[j] (site_entries.h). If G is the
// derivative of the network's value by S, then each term adds G * c * bra[j] to the derivative by
// ket[i], and G * c * ket[i] to that by bra[j]. A site that is one tensor has a bra of 1.
#pragma once

#include <complex>
#include <functional>
#include <vector>

#include "network/norms/real_form.h"

namespace harrow::norms {

struct PulledBack {
  TensorId tensor = 0;
  std::vector<std::complex<long double>> entries;  // Laid out like the tensor.
  // Their sums may cancel, and alike in every run. No entry is off by more than this for that.
  long double rounding_bound = 0;
  // If the site's environment errs by 1 in each entry, these err by about so much, and by at most.
  long double typical_gain = 0;
  long double most_gain = 0;
};

// `recipe` is of a form for environments. `next_entry` gives those of its environment in turn.
std::vector<PulledBack> pull_back(const Network& given, LeafReader& leaves, const Recipe& recipe,
                                  const std::function<long double()>& next_entry);

}  // namespace harrow::norms
