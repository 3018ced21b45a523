#include "base/charges.h"

#include <algorithm>
#include <array>

namespace harrow {
namespace {

void merge_equal_charges(Sectors& sectors) {
  std::ranges::sort(sectors, {}, &Sector::charge);
  std::size_t kept = 0;
  for (const Sector one : sectors) {
    if (kept > 0 && sectors[kept - 1].charge == one.charge) {
      sectors[kept - 1].states += one.states;
    } else {
      sectors[kept++] = one;
    }
  }
  sectors.resize(kept);
}

}  // namespace

std::string ChargeGroup::name() const {
  std::string text;
  for (const std::uint32_t order : orders) {
    if (!text.empty()) text += " x ";
    text += order == kU1 ? "U(1)" : "Z";
    if (order != kU1) text += std::to_string(order);
  }
  return text.empty() ? "Z1" : text;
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

// Most sums have been met before, and are found through a small table of hints.
Sectors combined(const ChargeGroup& group, std::span<const Sector> first,
                 std::span<const Sector> second) {
  constexpr unsigned kHintBits = 10;
  std::array<std::uint16_t, 1 << kHintBits> hints{};  // By hash: a place in `sectors`, plus 1.
  Sectors sectors;
  sectors.reserve(std::min(first.size() * second.size(), 2 * (first.size() + second.size())));
  for (const Sector& one : first) {
    for (const Sector& other : second) {
      const Sector sum{group.add(one.charge, other.charge), one.states * other.states};
      std::uint16_t& hint = hints[sum.charge * 0x9e3779b97f4a7c15 >> (64 - kHintBits)];
      if (hint > 0 && sectors[hint - 1].charge == sum.charge) {
        sectors[hint - 1].states += sum.states;
        continue;
      }
      if (sectors.size() == sectors.capacity() && sectors.size() > hints.size()) {
        merge_equal_charges(sectors);
        sectors.reserve(2 * sectors.size());
        hints = {};
      }
      sectors.push_back(sum);
      hint = static_cast<std::uint16_t>(sectors.size());
    }
  }
  merge_equal_charges(sectors);
  return sectors;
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
