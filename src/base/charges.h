// The charges of an abelian symmetry, and the counting of states by charge.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace harrow {

// Sixteen bits for each factor of the group, the first factor's lowest.
using Charge = std::uint64_t;

// A product of cyclic groups.
struct ChargeGroup {
  static constexpr unsigned kBits = 16;
  static constexpr std::size_t kMostFactors = 4;
  // U(1) is taken modulo this. Charges that wrap around only make sectors coarser, never wrong.
  static constexpr std::uint32_t kU1 = 1 << kBits;

  Charge add(Charge first, Charge second) const {
    return by_factor(first, second, [](auto a, auto b, auto) { return a + b; });
  }
  Charge subtract(Charge first, Charge second) const {
    return by_factor(first, second, [](auto a, auto b, auto order) { return a + order - b; });
  }

  // Such as "U(1) x Z2".
  std::string name() const;

  // `sum` gives less than twice the order.
  Charge by_factor(Charge first, Charge second, auto sum) const {
    Charge result = 0;
    for (unsigned shift = 0; const Charge order : orders) {
      const Charge own = sum(first >> shift & (kU1 - 1), second >> shift & (kU1 - 1), order);
      result |= (own < order ? own : own - order) << shift;
      shift += kBits;
    }
    return result;
  }

  std::vector<std::uint32_t> orders;
};

// The charge of each value of an index, at one of its ends.
using Basis = std::vector<Charge>;
using BasisId = std::uint32_t;

// In a fermionic norm, an entry's image has a factor i^turns for each bond whose two values differ
// in parity. See network/norms/mirror_signs.h.
struct BondPhase {
  std::uint64_t odd_values = 0;  // One bit for each.
  std::uint32_t turns = 0;
};

struct ChargeTable {
  ChargeGroup group;
  std::vector<Basis> bases;  // By BasisId.
  // By index, if the network is a norm: the bra's for the ket's, and the other way round. An image
  // has the opposite charges.
  std::vector<std::uint32_t> images;
  std::vector<BondPhase> phases;  // By index of the running tensor. Empty for bosons.
};

// Adds bases to a table, each only once. The table must outlive it.
class BasisNumbering {
 public:
  explicit BasisNumbering(ChargeTable& table);

  BasisId id_of(const Basis& basis);
  // Of the basis in which each value has the sum of its two charges.
  BasisId sum_of(BasisId first, BasisId second);

 private:
  ChargeTable& table_;
  std::map<Basis, BasisId> ids_;
};

// The states of some indices that have one charge.
struct Sector {
  Charge charge = 0;
  std::uint64_t states = 1;
};

// Sorted by charge, and each charge once.
using Sectors = std::vector<Sector>;

// One for each value, in the order of the values.
std::vector<Sector> values_of(const Basis& basis);

// Those of the pairs of a state from each side.
Sectors combined(const ChargeGroup& group, std::span<const Sector> first,
                 std::span<const Sector> second);

// Null if no state has that charge.
inline const Sector* find_sector(const Sectors& sectors, Charge charge) {
  if (sectors.empty()) return nullptr;
  const Sector* first = sectors.data();
  for (std::size_t count = sectors.size(); count > 1; count -= count / 2)
    first += first[count / 2].charge <= charge ? count / 2 : 0;  // No branch could be predicted.
  return first->charge == charge ? first : nullptr;
}

inline std::uint64_t count_states(const Sectors& sectors, Charge charge) {
  const Sector* sector = find_sector(sectors, charge);
  return sector ? sector->states : 0;
}

// The pairs of a state from each side whose charges add up to `total`.
std::uint64_t count_pairs(const ChargeGroup& group, const Sectors& first, const Sectors& second,
                          Charge total);

}  // namespace harrow
