#include "proof/leg_order.h"

#include <algorithm>
#include <climits>
#include <map>

#include "proof/tunables.h"

namespace harrow::proof {
namespace {

// By each leg of a site near `start`: how far that is, through sites that are not yet absorbed.
std::map<IndexId, int> distances_from(const PositiveSites& sites, const std::vector<bool>& absorbed,
                                      TensorId start) {
  std::map<IndexId, int> distances;
  std::vector<TensorId> ring{start};
  for (int distance = 0; distance <= kFarthestNeighbour; ++distance) {
    std::vector<TensorId> next;
    for (const TensorId site : ring) {
      for (const IndexId leg : sites.graph().inputs[site]) {
        const TensorId other = sites.beyond(site, leg);
        if (distances.emplace(leg, distance).second && !absorbed[other]) next.push_back(other);
      }
    }
    ring = std::move(next);
  }
  return distances;
}

}  // namespace

LegOrder order_legs(const PositiveSites& sites, const std::vector<bool>& absorbed, TensorId site,
                    Indices outgoing, const Indices& chain, std::optional<std::size_t> place) {
  LegOrder best{place.value_or(0), outgoing};
  if (outgoing.empty() || (place && outgoing.size() == 1)) return best;
  std::map<IndexId, std::map<IndexId, int>> distances;
  for (const IndexId leg : outgoing)
    distances[leg] = distances_from(sites, absorbed, sites.beyond(site, leg));
  const auto between = [&](IndexId own, IndexId other) {
    const auto found = distances[own].find(other);
    return found == distances[own].end() ? kFarthestNeighbour + 1 : found->second;
  };

  int least = INT_MAX;
  std::ranges::sort(outgoing);
  for (std::size_t at = place.value_or(0); at <= place.value_or(chain.size()); ++at) {
    do {
      // An end of the chain counts as a neighbour that is neither near nor far.
      const int at_end = kFarthestNeighbour / 2;
      int length = (at > 0 ? between(outgoing.front(), chain[at - 1]) : at_end) +
                   (at < chain.size() ? between(outgoing.back(), chain[at]) : at_end);
      for (std::size_t i = 1; i < outgoing.size(); ++i)
        length += between(outgoing[i - 1], outgoing[i]);
      if (length < least) best = {at, outgoing};
      least = std::min(least, length);
    } while (std::ranges::next_permutation(outgoing).found);
  }
  return best;
}

}  // namespace harrow::proof
