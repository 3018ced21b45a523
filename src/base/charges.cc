#include "base/charges.h"

#include <algorithm>

namespace harrow {

std::string ChargeGroup::name() const {
  std::string text;
  for (const std::uint32_t order : orders) {
    if (!text.empty()) text += " x ";
    text += order == kU1 ? "U(1)" : "Z";
    if (order != kU1) text += std::to_string(order);
  }
  return text;
}

BasisNumbering::BasisNumbering(ChargeTable& table) : table_(table) {
  for (BasisId id = 0; id < table.bases.size(); ++id) ids_.emplace(table.bases[id], id);
}

BasisId BasisNumbering::id_of(const Basis& basis) {
  const auto [entry, is_new] = ids_.try_emplace(basis, table_.bases.size());
  if (is_new) table_.bases.push_back(basis);
  return entry->second;
}

BasisId BasisNumbering::sum_of(BasisId first, BasisId second) {
  Basis sum = table_.bases[first];
  for (std::size_t value = 0; value < sum.size(); ++value) {
    sum[value] = table_.group.add(sum[value], table_.bases[second][value]);
  }
  return id_of(sum);
}

std::vector<Sector> values_of(const Basis& basis) {
  std::vector<Sector> values;
  values.reserve(basis.size());
  for (const Charge charge : basis) values.push_back({charge});
  return values;
}

Sectors combined(const ChargeGroup& group, std::span<const Sector> first,
                 std::span<const Sector> second) {
  Sectors sectors;
  sectors.reserve(2 * (first.size() + second.size()));
  for (const Sector& one : first) {
    for (const Sector& other : second) {
      const Charge charge = group.add(one.charge, other.charge);
      auto place = std::ranges::lower_bound(sectors, charge, {}, &Sector::charge);
      if (place == sectors.end() || place->charge != charge)
        place = sectors.insert(place, {charge, 0});
      place->states += one.states * other.states;
    }
  }
  return sectors;
}

const Sector* find_sector(const Sectors& sectors, Charge charge) {
  const auto found = std::ranges::lower_bound(sectors, charge, {}, &Sector::charge);
  return found != sectors.end() && found->charge == charge ? &*found : nullptr;
}

std::uint64_t count_states(const Sectors& sectors, Charge charge) {
  const Sector* sector = find_sector(sectors, charge);
  return sector ? sector->states : 0;
}

std::uint64_t count_pairs(const ChargeGroup& group, const Sectors& first, const Sectors& second,
                          Charge total) {
  std::uint64_t pairs = 0;
  for (const Sector& one : first) {
    pairs += one.states * count_states(second, group.subtract(total, one.charge));
  }
  return pairs;
}

}  // namespace harrow
