#include "node/care/placement.h"

namespace harrow {
namespace {

Peer place_of(const NodeProfile& node) {
  return {.id = node.id, .host = node.host, .draining = node.draining, .rack = node.rack};
}

std::vector<Peer> places_of(const LiveNodes::Snapshot& live) {
  std::vector<Peer> places;
  for (const auto& [id, node] : live) places.push_back(place_of(node.profile));
  return places;
}

}  // namespace

Placement::Placement(const LiveNodes::Snapshot& live) : live_(live), limit_(places_of(live)) {
  for (const auto& [id, node] : live) staying_ += !node.profile.draining;
}

bool Placement::should_move_shards(const std::vector<NodeId>& holders) const {
  std::vector<Peer> places;
  for (const NodeId& holder : holders) {
    if (live_.contains(holder)) places.push_back(place_of(live_.at(holder).profile));
  }
  const bool some_drain = std::erase_if(places, std::mem_fn(&Peer::draining)) > 0;
  return (some_drain && staying_ > kSpareParts) ||
         limit_.places_beside({}, places, places.size()).size() < places.size();
}

}  // namespace harrow
