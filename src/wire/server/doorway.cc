#include "wire/server/doorway.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {

void Doorway::arrive(Guest& guest, const std::string& ip) {
  queues_[ip].push_back(&guest);
}

void Doorway::leave(Guest& guest, const std::string& ip) {
  std::erase_if(places_, [&](const Place& place) { return place.guest == &guest; });
  const auto queue = queues_.find(ip);
  if (queue == queues_.end()) return;
  queue->second.remove(&guest);
  if (queue->second.empty()) queues_.erase(queue);
}

bool Doorway::admit_one(Clock::time_point now) {
  auto queue = queues_.upper_bound(last_served_);
  for (std::size_t left = queues_.size(); left > 0; --left, ++queue) {
    if (queue == queues_.end()) queue = queues_.begin();
    if (!make_room_for(queue->first, now)) continue;
    last_served_ = queue->first;
    Guest& guest = *queue->second.front();
    leave(guest, last_served_);
    places_.push_back({&guest, last_served_, now});
    guest.let_in();
    return true;
  }
  return false;
}

std::size_t Doorway::places_of(const std::string& ip) const {
  return std::ranges::count(places_, ip, &Place::ip);
}

bool Doorway::make_room_for(const std::string& ip, Clock::time_point now) {
  const bool has_its_part = places_of(ip) >= kHandshakesPerAddress;
  if (!has_its_part && places_.size() < kHandshakes) return true;
  const auto oldest = has_its_part ? std::ranges::find(places_, ip, &Place::ip) : places_.begin();
  if (now - oldest->since < kHandshakePatience) return false;
  Guest& stalled = *oldest->guest;
  places_.erase(oldest);
  stalled.put_out();
  return true;
}

}  // namespace harrow::wire
