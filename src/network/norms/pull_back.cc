#include "network/norms/pull_back.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/hang_detection/tick.h"
#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

using Wide = std::complex<long double>;

// The library's product first looks for infinities, which takes several times as long.
Wide times(Wide a, Wide b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

// Each element of `other` meets an entry through at most 2 terms for each leg, with |c| <= 1.
PulledBack zeros(TensorId tensor, std::size_t elements, const std::vector<Complex>& other,
                 std::size_t legs) {
  PulledBack pulled{tensor, std::vector<Wide>(elements)};
  for (const Wide value : other) {
    hang_detection::tick();
    pulled.typical_gain = std::hypot(pulled.typical_gain, std::abs(value));
    pulled.most_gain += std::ldexp(std::abs(value), legs);
  }
  return pulled;
}

long double size_of_parts(Wide number) {
  return std::abs(number.real()) + std::abs(number.imag());
}

// Adds a term to an entry, and to its running error bound, which is in units of the roundoff
// (Higham, Accuracy and Stability of Numerical Algorithms, 3.3). The addition is off by at most the
// size of the sum. The term has had three roundings, each of at most the size of its products.
void add_term(Wide a, Wide b, Wide& entry, long double& bound) {
  hang_detection::tick();
  entry += times(a, b);
  bound += size_of_parts(entry) + 3 * size_of_parts(a) * size_of_parts(b);
}

}  // namespace

std::vector<PulledBack> pull_back(const Network& given, LeafReader& leaves, const Recipe& recipe,
                                  const std::function<long double()>& next_entry) {
  constexpr Wide kPowersOfI[] = {{1, 0}, {0, 1}, {-1, 0}, {0, -1}};
  const Site& site = recipe.site.value();
  const std::vector<Complex> ket = read_leaf(leaves, site.ket.core);
  const std::vector<Complex> bra =
      site.bra ? read_leaf(leaves, site.bra->core) : std::vector<Complex>{1};
  std::vector<PulledBack> pulled{zeros(site.ket.core, ket.size(), bra, recipe.legs.size())};
  if (site.bra) pulled.push_back(zeros(site.bra->core, bra.size(), ket, recipe.legs.size()));

  std::vector<long double> bounds[] = {std::vector<long double>(ket.size()),
                                       std::vector<long double>(bra.size())};
  EntryTerms entry(given, site, recipe.legs);
  Odometer place(recipe.shape);
  do {
    entry.list_all(place.values());
    const Wide weight = kPowersOfI[entry.quarter_turns & 3] * (1.0L * entry.scale * next_entry());
    for (const EntryTerms::Term& term : entry.terms) {
      const Wide factor = term.negative ? -weight : weight;
      for (const Offsets& summed : entry.summed) {
        const Offsets at = term.offsets + summed;
        add_term(factor, bra[at.bra], pulled[0].entries[at.ket], bounds[0][at.ket]);
        if (site.bra) add_term(factor, ket[at.ket], pulled[1].entries[at.bra], bounds[1][at.bra]);
      }
    }
  } while (place.advance());
  // Epsilon is twice the roundoff, which more than covers the errors of the second order.
  for (std::size_t i = 0; i < pulled.size(); ++i) {
    pulled[i].rounding_bound =
        std::ranges::max(bounds[i]) * std::numeric_limits<long double>::epsilon();
  }
  return pulled;
}

}  // namespace harrow::norms
