// The one rule by which the parts of a whole (the copies of a file, the shards of a capture) are
// placed: each goes where it is least likely to be lost together with the others. Pure.
#pragma once

#include <span>

#include "wire/address.h"

namespace harrow::store {

// How bad a place is. Earlier fields weigh more.
struct Crowding {
  // Every copy would be on a voter, so the file would be lost together with the ledger.
  bool only_voters = false;
  std::size_t in_rack = 0;  // Other parts.
  std::size_t on_host = 0;

  auto operator<=>(const Crowding&) const = default;
};

// Of `place`, for one of `parts` parts, of which `others` are placed already.
Crowding crowding_of(const Peer& place, std::span<const Peer* const> others, std::size_t parts);

}  // namespace harrow::store
