#include "forecast/uplinks.h"

#include <algorithm>

namespace harrow::forecast {
namespace {

// What leaves each of its racks, in units of what one member sends.
std::map<Rank, double> loads_of(const GangTraffic& gang) {
  double size = 0;
  for (const auto& [rack, members] : gang.members) size += members;
  std::map<Rank, double> loads;
  for (const auto& [rack, members] : gang.members) {
    if (members < size) loads[rack] = members * (size - members) / (size - 1);
  }
  return loads;
}

}  // namespace

// All rates rise together. A gang stops where it has what it wants, or one of its racks is full.
std::vector<double> paces_on_uplinks(std::span<const GangTraffic> gangs, double uplink) {
  std::vector<double> paces(gangs.size(), 1);
  std::map<std::size_t, std::map<Rank, double>> rising;
  for (std::size_t i = 0; i < gangs.size(); ++i) {
    if (gangs[i].wanted > 0) rising[i] = loads_of(gangs[i]);
  }
  std::map<Rank, double> taken;  // By the gangs that have stopped.
  while (!rising.empty()) {
    std::map<Rank, double> slopes;
    for (const auto& [i, loads] : rising) {
      for (const auto& [rack, load] : loads) slopes[rack] += load;
    }
    const auto limit_of = [&](const auto& gang) {
      double limit = gangs[gang.first].wanted;
      for (const auto& [rack, load] : gang.second)
        limit = std::min(limit, (uplink - taken[rack]) / slopes[rack]);
      return limit;
    };
    const auto first = std::ranges::min_element(rising, {}, limit_of);
    const double rate = limit_of(*first);
    paces[first->first] = rate / gangs[first->first].wanted;
    for (const auto& [rack, load] : first->second) taken[rack] += load * rate;
    rising.erase(first);
  }
  return paces;
}

}  // namespace harrow::forecast
