#include "store/placement.h"

namespace harrow::store {

Crowding crowding_of(const Peer& place, std::span<const Peer* const> others, std::size_t parts) {
  Crowding crowding{.only_voters = place.voter && others.size() + 1 >= parts};
  for (const Peer* other : others) {
    crowding.only_voters &= other->voter;
    crowding.in_rack += other->rack == place.rack;
    crowding.on_host += other->host == place.host;
  }
  return crowding;
}

}  // namespace harrow::store
