#include "tensor/sectors/hands.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <mutex>
#include <queue>
#include <set>

#include "base/checksum.h"
#include "base/hang_detection/tick.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {

namespace {

// In a norm, a state has the more entries the larger its sector is: roughly by the power 3/8. Each
// goes to the lightest hand, from the heaviest down. But those that are left over in the last round
// go first, so that their hands get lighter ones afterwards.
std::vector<Hand> deal_by_weight(const Sectors& sectors, std::uint32_t parts) {
  using Weighed = std::pair<double, std::uint32_t>;
  std::vector<Weighed> states;
  for (std::uint32_t sector = 0; sector < sectors.size(); ++sector) {
    const std::uint64_t count = sectors[sector].states;
    // Square roots have the same bits on every machine.
    states.insert(states.end(), count,
                  {std::sqrt(std::sqrt(std::sqrt(count * count * count))), sector});
  }
  std::ranges::sort(states, std::greater());
  std::ranges::rotate(states, states.end() - std::ssize(states) % parts);
  std::priority_queue<Weighed, std::vector<Weighed>, std::greater<>> loads;
  for (std::uint32_t part = 0; part < parts; ++part) loads.emplace(0, part);
  std::vector hands(parts, Hand(sectors.size()));
  for (const auto& [weight, sector] : states) {
    const auto [load, part] = loads.top();
    loads.pop();
    loads.emplace(load + weight, part);
    ++hands[part][sector];
  }
  return hands;
}

// The size of the piece between two hands is a positive definite form in them, so the largest piece
// is that between the heaviest hand and its like. That hand trades states until no trade helps.
class Trading {
 public:
  // `rest` stands for the legs that no cut has.
  Trading(const ChargeGroup& group, const Sectors& sectors, const Sectors& rest,
          std::vector<Hand>& hands)
      : none_(sectors.size()),
        form_(none_ + 1, Sizes(none_ + 1)),
        hands_(hands),
        loads_(hands.size()) {
    for (std::size_t a = 0; a < none_; ++a) {
      for (std::size_t b = 0; b < none_; ++b) {
        form_[a][b] = count_states(rest, group.add(sectors[a].charge, sectors[b].charge)) +
                      count_states(rest, group.subtract(sectors[a].charge, sectors[b].charge));
      }
    }
    for (std::size_t part = 0; part < hands.size(); ++part) weigh(part);
  }

  bool relieve_heaviest() {
    hang_detection::tick();
    const auto heavy = std::ranges::max_element(loads_, {}, &Load::size);
    std::int64_t least = heavy->size;
    std::size_t partner = 0, given = none_, taken = none_;
    for (const Load& other : loads_) {
      for (const std::size_t out : heavy->held) {
        for (const std::size_t in : other.held) {
          const std::int64_t square = form_[out][out] + form_[in][in] - 2 * form_[out][in];
          const std::int64_t size =
              square + std::max(heavy->size + 2 * (heavy->with[in] - heavy->with[out]),
                                other.size + 2 * (other.with[out] - other.with[in]));
          if (size >= least || &other == &*heavy) continue;
          std::tie(least, partner, given, taken) =
              std::tuple(size, &other - loads_.data(), out, in);
        }
      }
    }
    if (given == taken) return false;
    trade(heavy - loads_.begin(), given, taken);
    trade(partner, taken, given);
    return true;
  }

 private:
  using Sizes = std::vector<std::int64_t>;  // By sector, and then a zero for no state.

  struct Load {
    std::int64_t size = 0;
    Sizes with;  // Of the piece between the hand and one state.
    std::vector<std::size_t> held;
  };

  void weigh(std::size_t part) {
    const Hand& hand = hands_[part];
    Load& load = loads_[part] = {.with = Sizes(none_ + 1), .held = {none_}};
    for (std::size_t a = 0; a < none_; ++a) {
      if (hand[a] == 0) continue;
      load.held.push_back(a);
      for (std::size_t b = 0; b < none_; ++b) load.with[b] += hand[a] * form_[a][b];
    }
    for (std::size_t a = 0; a < none_; ++a) load.size += hand[a] * load.with[a];
  }

  void trade(std::size_t part, std::size_t out, std::size_t in) {
    if (out != none_) --hands_[part][out];
    if (in != none_) ++hands_[part][in];
    weigh(part);
  }

  std::size_t none_;
  std::vector<Sizes> form_;
  std::vector<Hand>& hands_;
  std::vector<Load> loads_;
};

// A lattice asks for the same few deals thousands of times. This holds no heap memory, which would
// be charged to the planner that happened to fill it.
class RecentDeals {
 public:
  bool recall(Checksum key, std::vector<Hand>& hands) {
    const std::lock_guard lock(mutex_);
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end()) return false;
    for (const auto [part, sector] : std::span(entry->states).first(entry->count))
      ++hands.at(part).at(sector);
    return true;
  }

  void keep(Checksum key, const std::vector<Hand>& hands) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[next_++ % entries_.size()];
    entry.key = key;
    entry.count = 0;
    for (std::size_t part = 0; part < hands.size(); ++part) {
      for (std::size_t sector = 0; sector < hands[part].size(); ++sector) {
        for (std::uint32_t i = 0; i < hands[part][sector]; ++i)
          entry.states[entry.count++] = {static_cast<std::uint16_t>(part),
                                         static_cast<std::uint16_t>(sector)};
      }
    }
  }

 private:
  struct Entry {
    Checksum key = 0;
    std::size_t count = 0;
    std::array<std::array<std::uint16_t, 2>, kMostWeighedStates> states{};  // Part and sector.
  };

  std::mutex mutex_;  // Guards the rest.
  std::array<Entry, kRecentDeals> entries_;
  std::size_t next_ = 0;
};

RecentDeals recent_deals;

}  // namespace

Hands::Hands(const ChargeTable& charges, const Cut& cut)
    : sectors_(dealt_sectors(charges, cut)), parts_(cut.parts) {
  std::uint64_t states = 0;
  for (const Sector& sector : sectors_) states += sector.states;
  if (charges.images.empty() || parts_ == 1 ||
      states > std::min(kMostWeighedStates, kSmallHand * parts_))
    return;
  const ChargeGroup& group = charges.group;
  const Checksum key = checksum(std::as_bytes(std::span(sectors_)),
                                checksum(std::as_bytes(std::span(group.orders)), parts_));
  listed_.assign(parts_, Hand(sectors_.size()));
  if (recent_deals.recall(key, listed_)) return;
  listed_ = deal_by_weight(sectors_, parts_);
  if (std::max<std::size_t>(parts_, sectors_.size()) <= kMostTraders) {
    Trading trading(group, sectors_, combined(group, sectors_, sectors_), listed_);
    for (std::uint32_t left = kTradesPerHand * parts_; left > 0 && trading.relieve_heaviest();)
      --left;
  }
  recent_deals.keep(key, listed_);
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
