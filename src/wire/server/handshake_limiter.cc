#include "wire/server/handshake_limiter.h"

#include <algorithm>

#include "wire/tunables.h"

namespace harrow::wire {

void HandshakeLimiter::arrive(Client& client, const std::string& ip) {
  queues_[ip].push_back(&client);
}

void HandshakeLimiter::leave(Client& client, const std::string& ip) {
  std::erase_if(places_, [&](const Place& place) { return place.client == &client; });
  const auto queue = queues_.find(ip);
  if (queue == queues_.end()) return;
  queue->second.remove(&client);
  if (queue->second.empty()) queues_.erase(queue);
}

bool HandshakeLimiter::admit_one(Clock::time_point now) {
  auto queue = queues_.upper_bound(last_served_);
  for (std::size_t left = queues_.size(); left > 0; --left, ++queue) {
    if (queue == queues_.end()) queue = queues_.begin();
    if (!make_room_for(queue->first, now)) continue;
    last_served_ = queue->first;
    Client& client = *queue->second.front();
    leave(client, last_served_);
    places_.push_back({&client, last_served_, now});
    client.on_admitted();
    return true;
  }
  return false;
}

std::size_t HandshakeLimiter::places_of(const std::string& ip) const {
  return std::ranges::count(places_, ip, &Place::ip);
}

bool HandshakeLimiter::make_room_for(const std::string& ip, Clock::time_point now) {
  const bool has_its_part = places_of(ip) >= kHandshakesPerAddress;
  if (!has_its_part && places_.size() < kHandshakes) return true;
  const auto oldest = has_its_part ? std::ranges::find(places_, ip, &Place::ip) : places_.begin();
  if (now - oldest->since < kHandshakePatience) return false;
  Client& stalled = *oldest->client;
  places_.erase(oldest);
  stalled.on_evicted();
  return true;
}

}  // namespace harrow::wire
