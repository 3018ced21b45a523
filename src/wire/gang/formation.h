// Links one member to the rest of its gang, on the caller's thread: it dials every higher rank and
// is dialled by every lower one, all at once. The answer on a link's first stream says how many
// more to dial.
#pragma once

#include "wire/gang/lobby.h"

namespace harrow::wire {

struct ProvenStream {
  Socket socket;
  SealKey send_key;
  SealKey receive_key;
  std::optional<Neighbour> neighbour;  // On a link's first stream, if each end can reach the other.
};

using ProvenLink = std::vector<ProvenStream>;  // In the same order at both ends.

inline bool leads_to_neighbour(const ProvenLink& link) {
  return !link.empty() && link.front().neighbour;
}

// By rank; the member's own entry is empty. Throws as GangPort::form does.
std::vector<ProvenLink> link_up(const GangSpec& spec, const std::string& own_ip, Lobby& lobby,
                                Seconds timeout, std::stop_token stop,
                                const HostPresence* presence = nullptr);

GangBroken lost_link(Rank peer, const Address& address, const std::exception& cause);

}  // namespace harrow::wire
