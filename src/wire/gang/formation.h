// Links one member to the rest of its gang: it dials higher ranks, and is dialled by lower ones.
// The answer on a link's first stream says how many more to dial.
//
// A small gang makes all its links when it forms. A wide one would make half a million and use few,
// so it forms with only those of rank 0, and makes each other when its lower rank first needs it.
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

// Makes a wide gang's links.
class Linker {
 public:
  Linker(GangSpec spec, const std::string& own_ip, Lobby& lobby, const HostPresence* presence);
  ~Linker();

  // Like link_up(), but it waits only for the links that rank 0 has.
  std::vector<ProvenLink> link_to_rank_0(Seconds timeout, std::stop_token stop);

  // From then on it works on a thread of its own, which calls these two. A link that does not come
  // has no timeout here: it is a silent link like any other.
  using OnLink = std::function<void(Rank, ProvenLink)>;
  void go_on(OnLink on_link, std::function<void(const GangBroken&)> on_failure);
  // From any thread, once for each peer.
  void want(Rank peer);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

GangBroken lost_link(Rank peer, const Address& address, const std::exception& cause);

}  // namespace harrow::wire
