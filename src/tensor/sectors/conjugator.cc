#include "tensor/sectors/conjugator.h"

#include <bit>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/passes/pass.h"
#include "tensor/sectors/tunables.h"

namespace harrow::sectors {
namespace {

// Each is its own image. The last is the largest, and may be empty.
std::vector<std::span<const SectorLeg>> levels_of(const ChargeTable& charges,
                                                  std::span<const SectorLeg> legs) {
  std::vector<std::span<const SectorLeg>> levels;
  do {
    std::size_t taken = 0;
    double states = 1;
    for (std::size_t count = 1; count <= legs.size(); ++count) {
      states *= charges.bases[legs.last(count).front().basis].size();
      if (taken > 0 && (!levels.empty() || states > kConjugatedStates)) break;
      if (states > UINT16_MAX) throw TooWideForTiles();
      if (is_own_image(charges, legs.last(count))) taken = count;
    }
    if (taken == 0 && !legs.empty()) throw TooWideForTiles();
    levels.insert(levels.begin(), legs.last(taken));
    legs = legs.first(legs.size() - taken);
  } while (!legs.empty());
  return levels;
}

}  // namespace

std::vector<std::uint64_t> images_of_states(const ChargeTable& charges,
                                            std::span<const SectorLeg> legs) {
  std::map<std::uint32_t, std::uint64_t> strides;
  const auto axes = dense_axes(charges, legs);
  for (std::size_t i = 0; i < legs.size(); ++i)
    strides[charges.images[legs[i].index]] = axes[i].stride;
  return fused_sums(charges, legs, strides);
}

std::vector<std::uint8_t> turns_of_states(const ChargeTable& charges,
                                          std::span<const SectorLeg> legs) {
  std::vector<std::uint8_t> turns(dense_volume(charges, legs));
  if (charges.phases.empty()) return turns;
  // Each bond has one bit, which is set while it is odd. They are listed for the last leg first.
  std::vector<std::uint64_t> odd_bonds(turns.size());
  std::uint64_t entering = 0;
  for (std::size_t inner = 1, place = legs.size(); place-- > 0;) {
    const SectorLeg leg = legs[place];
    const std::size_t other =
        std::ranges::find(legs, charges.images[leg.index], &SectorLeg::index) - legs.begin();
    const BondPhase phase = charges.phases[leg.index];
    const std::uint64_t bit = std::uint64_t{other != place} << std::min(place, other);
    if (phase.turns == 3) entering |= bit;
    const std::size_t values = charges.bases[leg.basis].size();
    for (std::size_t value = values; value-- > 0;) {
      for (std::size_t i = 0; i < inner; ++i)
        odd_bonds[value * inner + i] = odd_bonds[i] ^ (phase.odd_values >> value & 1) * bit;
    }
    inner *= values;
  }
  std::ranges::transform(odd_bonds, turns.begin(), [&](std::uint64_t odd) {
    return (std::popcount(odd) + 2 * std::popcount(odd & entering)) % 4;
  });
  return turns;
}

Conjugator::Conjugator(const ChargeTable& charges, const SectorLegs& legs,
                       std::span<const Charge> totals)
    : has_signs_(!charges.phases.empty()) {
  const ChargeGroup& group = charges.group;
  const auto levels = levels_of(charges, legs);
  std::vector<Basis> bases;
  for (const std::span own : levels) {
    bases.push_back(fused_basis(charges, own));
    images_.push_back(images_of_states(charges, own));
    turns_.push_back(turns_of_states(charges, own));
  }
  const std::vector<std::uint64_t> last_images = std::move(images_.back());
  images_.pop_back();
  std::vector<Charge> owed(totals.begin(), totals.end());  // By node.
  written_ = Trellis(group, bases, owed, images_.size());
  std::vector<Charge> opposite = owed;
  for (Charge& total : opposite) total = group.subtract(0, total);
  read_ = Lookup(group, bases, opposite, images_.size());

  const StatesByCharge states(group, dense_axes(charges, levels.back()));
  std::vector<std::uint16_t> ranks(last_images.size());
  for (const Sector& sector : states.sectors()) {
    for (std::uint16_t rank = 0; const std::uint32_t state : states.with_charge(sector.charge))
      ranks[state] = rank++;
  }
  sources_.reserve(ranks.size());
  for (const std::uint32_t state : states.all()) sources_.push_back(ranks[last_images[state]]);
  std::ranges::transform(
      states.all(), turns_.back().begin(),
      [by_state = turns_.back()](std::uint32_t state) { return by_state[state]; });

  std::vector<std::size_t> level_of(written_.nodes.size());
  owed.resize(level_of.size());
  starts_.resize(level_of.size());
  for (std::uint32_t node = 0; node < level_of.size(); ++node) {
    for (const auto [next, value] : written_.edges_of(node)) {
      level_of[next] = level_of[node] + 1;
      owed[next] = group.subtract(owed[node], bases[level_of[node]][value]);
    }
    if (level_of[node] == images_.size() && written_.nodes[node].states > 0)
      starts_[node] = states.with_charge(owed[node]).data() - states.all().data();
  }
}

template <class T>
void Conjugator::visit(std::size_t level, std::uint32_t node, std::uint32_t source_node,
                       const T* from, T*& to, T twist, unsigned turns) const {
  if (level < images_.size()) {
    hang_detection::tick();
    for (const auto [next, value] : written_.edges_of(node)) {
      const Lookup::Edge edge = read_.edges[source_node + images_[level][value]];
      visit(level + 1, next, edge.next, from + edge.offset, to, twist,
            turns + turns_[level][value]);
    }
    return;
  }
  const std::span sources(sources_.data() + starts_[node], written_.nodes[node].states);
  T* next = std::exchange(to, to + sources.size());
  const auto write_all = [&](auto image_of) {
    if (!has_signs_) {
      for (const std::uint16_t source : sources) *next++ = image_of(from[source]);
      return;
    }
    static constexpr RealOf<T> kSigns[] = {1, 0, -1, 0};  // No entry has an odd number of turns.
    const std::uint8_t* own = turns_.back().data() + starts_[node];
    for (const std::uint16_t source : sources)
      *next++ = image_of(from[source]) * kSigns[(turns + *own++) % 4];
  };
  if constexpr (is_real(kTypeOf<T>)) {
    write_all([](T entry) { return entry; });
  } else if (twist == T(1)) {
    write_all([](T entry) { return std::conj(entry); });
  } else {
    const T turned(twist.imag(), -twist.real());
    write_all([=](T entry) { return twist * entry.real() + turned * entry.imag(); });
  }
}

void Conjugator::write(ElementType element, std::uint32_t total, const std::byte* from,
                       std::byte* to, Complex twist, unsigned turns) const {
  visit_element(element, [&]<class T>(T) {
    T* next = reinterpret_cast<T*>(to);
    visit(0, total, total * read_.root_values, reinterpret_cast<const T*>(from), next,
          cast_element<T>(twist), turns);
  });
}

Bytes Conjugator::heap_bytes() const {
  using harrow::heap_bytes;
  Bytes bytes =
      written_.heap_bytes() + heap_bytes(read_.edges) + heap_bytes(starts_) + heap_bytes(sources_);
  for (const auto& images : images_) bytes += heap_bytes(images);
  return bytes;
}

}  // namespace harrow::sectors
