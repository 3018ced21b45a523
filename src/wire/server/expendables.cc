#include "wire/server/expendables.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {

Expendables::Place Expendables::add(Connection* connection, const std::string& ip) {
  const auto origin = by_address_.try_emplace(ip).first;
  ++origin->second.connections;
  return entries_.insert(entries_.end(), {connection, origin});
}

void Expendables::remove(Place place) {
  set_bytes(place, 0);
  if (--place->origin->second.connections == 0) by_address_.erase(place->origin);
  entries_.erase(place);
}

void Expendables::set_bytes(Place place, Bytes bytes) {
  bytes_ += bytes - place->bytes;
  place->origin->second.bytes += bytes - place->bytes;
  place->bytes = bytes;
}

Connection* Expendables::first_to_give_up_its_place() const {
  const auto connections = [](const Entry& entry) { return entry.origin->second.connections; };
  const Entry& crowded = *std::ranges::max_element(entries_, {}, connections);
  const bool is_flood = connections(crowded) > entries_.size() * kIdleShareOfAnAddress;
  return is_flood ? crowded.connection : entries_.front().connection;
}

Connection* Expendables::first_to_give_up_memory() const {
  const auto bytes = [](const Entry& entry) {
    return entry.bytes ? entry.origin->second.bytes : 0;
  };
  return std::ranges::max_element(entries_, {}, bytes)->connection;
}

}  // namespace harrow::wire
