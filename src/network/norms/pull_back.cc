#include "network/norms/pull_back.h"

#include <cmath>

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
    pulled.typical_gain = std::hypot(pulled.typical_gain, std::abs(value));
    pulled.most_gain += std::ldexp(std::abs(value), legs);
  }
  return pulled;
}

}  // namespace

std::vector<PulledBack> pull_back(const Network& given, LeafReader& leaves, const Recipe& recipe,
                                  const std::function<double()>& next_entry) {
  constexpr Wide kPowersOfI[] = {{1, 0}, {0, 1}, {-1, 0}, {0, -1}};
  const Site& site = recipe.site.value();
  const std::vector<Complex> ket = read_leaf(leaves, site.ket.core);
  const std::vector<Complex> bra =
      site.bra ? read_leaf(leaves, site.bra->core) : std::vector<Complex>{1};
  std::vector<PulledBack> pulled{zeros(site.ket.core, ket.size(), bra, recipe.legs.size())};
  if (site.bra) pulled.push_back(zeros(site.bra->core, bra.size(), ket, recipe.legs.size()));

  EntryTerms entry(given, site, recipe.legs);
  Odometer place(recipe.shape);
  do {
    entry.list_all(place.values());
    const Wide weight = kPowersOfI[entry.quarter_turns & 3] * (1.0L * entry.scale * next_entry());
    for (const EntryTerms::Term& term : entry.terms) {
      const Wide factor = term.negative ? -weight : weight;
      for (const Offsets& summed : entry.summed) {
        const Offsets at = term.offsets + summed;
        pulled[0].entries[at.ket] += times(factor, bra[at.bra]);
        if (site.bra) pulled[1].entries[at.bra] += times(factor, ket[at.ket]);
      }
    }
  } while (place.advance());
  return pulled;
}

}  // namespace harrow::norms
