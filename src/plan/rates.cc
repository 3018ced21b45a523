#include "plan/rates.h"

#include <algorithm>
#include <vector>

namespace harrow {

Rates completed(Rates rates, const Rates& fallback) {
  for (const RateField& field : kRateFields) {
    if (rates.*field.value == 0) rates.*field.value = fallback.*field.value;
  }
  return rates;
}

Rates quantile_of(std::span<const Rates> all, double share) {
  Rates quantile;
  for (const RateField& field : kRateFields) {
    std::vector<double> known;
    for (const Rates& rates : all) {
      if (rates.*field.value > 0) known.push_back(rates.*field.value);
    }
    if (known.empty()) continue;
    std::ranges::sort(known);
    quantile.*field.value = known[std::min<std::size_t>(share * known.size(), known.size() - 1)];
  }
  return quantile;
}

}  // namespace harrow
