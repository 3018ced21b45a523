#include "tensor/sectors/hands.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <set>

#include "tensor/sectors/tunables.h"

namespace harrow::sectors {

Hands::Hands(const ChargeTable& charges, const Cut& cut)
    : sectors_(dealt_sectors(charges, cut)), parts_(cut.parts) {
  std::uint64_t states = 0;
  for (const Sector& sector : sectors_) states += sector.states;
  if (!charges.images.empty() && states <= std::min(kMostWeighedStates, kSmallHand * parts_))
    deal_by_weight();
}

// In a norm, a state has the more entries the larger its sector is: roughly by the power 3/8. Each
// goes to the lightest hand, from the heaviest down. But those that are left over in the last round
// go first, so that their hands get lighter ones afterwards.
void Hands::deal_by_weight() {
  using Weighed = std::pair<double, std::uint32_t>;
  std::vector<Weighed> states;
  for (std::uint32_t sector = 0; sector < sectors_.size(); ++sector) {
    const std::uint64_t count = sectors_[sector].states;
    // Square roots have the same bits on every machine.
    states.insert(states.end(), count,
                  {std::sqrt(std::sqrt(std::sqrt(count * count * count))), sector});
  }
  std::ranges::sort(states, std::greater());
  std::ranges::rotate(states, states.end() - std::ssize(states) % parts_);
  std::priority_queue<Weighed, std::vector<Weighed>, std::greater<>> hands;
  for (std::uint32_t part = 0; part < parts_; ++part) hands.emplace(0, part);
  listed_.assign(parts_, Hand(sectors_.size()));
  for (const auto& [weight, sector] : states) {
    const auto [load, part] = hands.top();
    hands.pop();
    hands.emplace(load + weight, part);
    ++listed_[part][sector];
  }
}

Hand Hands::of(std::uint32_t part) const {
  if (!listed_.empty()) return listed_[part];
  Hand hand;
  hand.reserve(sectors_.size());
  for (std::uint64_t dealt = parts_ - 1 - part; const Sector& sector : sectors_) {
    hand.push_back((dealt + sector.states) / parts_ - dealt / parts_);
    dealt += sector.states;
  }
  return hand;
}

// If the states go round, a hand differs from the one before only where a sector begins.
std::vector<Hand> Hands::distinct() const {
  std::set<Hand> hands(listed_.begin(), listed_.end());
  std::set<std::uint32_t> seen;
  for (std::uint64_t dealt = 0; const Sector& sector : sectors_) {
    if (listed_.empty() && seen.insert(dealt % parts_).second) hands.insert(of(dealt % parts_));
    dealt += sector.states;
  }
  return {hands.begin(), hands.end()};
}

}  // namespace harrow::sectors
