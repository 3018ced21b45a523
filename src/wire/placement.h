// The one rule by which the parts of a whole are placed: the voters of the ledger, the copies of a
// file, and the shards of a capture. Each whole survives the loss of any two parts, so it survives
// that of a rack or a host that has no more than two. Pure.
#pragma once

#include <span>
#include <vector>

#include "wire/address.h"

namespace harrow {

inline constexpr std::size_t kSpareParts = 2;

// How bad a place is. Earlier fields weigh more.
struct Crowding {
  // Every copy would be on a voter, so the file would be lost together with the ledger. For a file
  // of the archive, which is the ledger's second home, this copy would be.
  bool only_voters = false;
  std::size_t in_rack = 0;  // Other parts.
  std::size_t on_host = 0;

  auto operator<=>(const Crowding&) const = default;
};

// Of `place`, for one of `parts` parts, of which `others` are placed already. Each part goes to the
// least crowded place that takes it.
Crowding crowding_of(const Peer& place, std::span<const Peer* const> others, std::size_t parts);

// The same for a copy of a file of the archive.
Crowding crowding_in_archive(const Peer& place, std::span<const Peer* const> others);

// Whether the cluster of `all` must go on after losing `some` at once: they are at most two, or
// share a host or a rack that is not the only one.
bool may_fail_together(const std::vector<Peer>& some, const std::vector<Peer>& all);

// The limit of two parts to a rack and to a host, as far as there is more than one of each.
class PlacementLimit {
 public:
  // Those that are being drained do not count.
  explicit PlacementLimit(std::span<const Peer> nodes);

  // Those of `candidates` that can join `placed`, taken in their order until there are `most`.
  // None is being drained.
  std::vector<Peer> places_beside(std::vector<const Peer*> placed, std::span<const Peer> candidates,
                                  std::size_t most) const;

 private:
  bool several_racks_ = false;
  bool several_hosts_ = false;
};

}  // namespace harrow
