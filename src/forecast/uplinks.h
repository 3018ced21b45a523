// What the links between racks leave to each gang. Members share them with max-min fairness, and
// every exchange is taken to go evenly from all to all.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"

namespace harrow::forecast {

struct GangTraffic {
  double wanted = 0;             // Bytes a second of each member, if no uplink held it back.
  std::map<Rank, Rank> members;  // By rack.
};

// The share of its pace that each keeps, if a rack can send `uplink` bytes a second.
std::vector<double> paces_on_uplinks(std::span<const GangTraffic> gangs, double uplink);

}  // namespace harrow::forecast
