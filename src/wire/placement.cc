#include "wire/placement.h"

#include <algorithm>

namespace harrow {

Crowding crowding_of(const Peer& place, std::span<const Peer* const> others, std::size_t parts) {
  Crowding crowding{.only_voters = place.voter && others.size() + 1 >= parts};
  for (const Peer* other : others) {
    crowding.only_voters &= other->voter;
    crowding.in_rack += other->rack == place.rack;
    crowding.on_host += other->host == place.host;
  }
  return crowding;
}

Crowding crowding_in_archive(const Peer& place, std::span<const Peer* const> others) {
  Crowding crowding = crowding_of(place, others, 0);
  crowding.only_voters = place.voter;
  return crowding;
}

bool may_fail_together(const std::vector<Peer>& some, const std::vector<Peer>& all) {
  const auto share = [&](std::string Peer::*place) {
    const auto is_there = [&](const Peer& peer) { return peer.*place == some.front().*place; };
    return std::ranges::all_of(some, is_there) && !std::ranges::all_of(all, is_there);
  };
  return some.size() <= kSpareParts || share(&Peer::host) || share(&Peer::rack);
}

PlacementLimit::PlacementLimit(std::span<const Peer> nodes) {
  const auto first = std::ranges::find(nodes, false, &Peer::draining);
  for (const Peer& node : nodes) {
    if (node.draining) continue;
    several_racks_ |= node.rack != first->rack;
    several_hosts_ |= node.host != first->host;
  }
}

std::vector<Peer> PlacementLimit::places_beside(std::vector<const Peer*> placed,
                                                std::span<const Peer> candidates,
                                                std::size_t most) const {
  std::vector<Peer> places;
  for (const Peer& place : candidates) {
    if (places.size() == most) break;
    if (place.draining || std::ranges::count(placed, place.id, &Peer::id) > 0) continue;
    const Crowding crowding = crowding_of(place, placed, 0);
    if (several_racks_ && crowding.in_rack >= kSpareParts) continue;
    if (several_hosts_ && crowding.on_host >= kSpareParts) continue;
    placed.push_back(&place);
    places.push_back(place);
  }
  return places;
}

}  // namespace harrow
