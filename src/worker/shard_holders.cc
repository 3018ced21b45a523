#include "worker/shard_holders.h"

#include <algorithm>
#include <map>

#include "schedule/tunables.h"
#include "store/tunables.h"
#include "wire/placement.h"

namespace harrow::schedule {
namespace {

constexpr std::size_t kMostShards = store::kMostDataShards + kSpareParts;

using Counts = std::map<std::string_view, std::size_t>;

Counts count_by(std::string Peer::*place, const std::vector<Peer>& members) {
  Counts counts;
  for (const Peer& member : members) ++counts[member.*place];
  return counts;
}

// Whether some rack has a greater share of the members than it may have of the shards.
bool crowds_a_rack(const std::vector<Peer>& members) {
  return std::ranges::any_of(count_by(&Peer::rack, members), [&](const auto& rack) {
    return !rack.first.empty() && rack.second * kMostShards > members.size() * kSpareParts;
  });
}

// The ranks in a ring, round which each rack's members are evenly spaced.
std::vector<Rank> ring_of(const std::vector<Peer>& members) {
  const Counts in_rack = count_by(&Peer::rack, members);
  std::map<std::string_view, double> passed;
  std::vector<Rank> ring;
  std::vector<std::pair<double, std::string_view>> places;
  for (const Peer& member : members) {
    ring.push_back(ring.size());
    const auto size = static_cast<double>(in_rack.at(member.rack));
    places.emplace_back((passed[member.rack]++ + 0.5) / size, member.rack);
  }
  std::ranges::sort(ring, {}, [&](Rank rank) { return places[rank]; });
  return ring;
}

}  // namespace

bool borrows_disks(const std::vector<Peer>& members) {
  return members.size() < kSelfSufficientGang ||
         count_by(&Peer::host, members).size() < kSelfSufficientHosts || crowds_a_rack(members);
}

// Every member sends a section to the members at the same distances from itself, and the next
// section to the next ones. So all get equally many shards, at every moment; with holders drawn at
// random, some would get twice the mean, and the gang would wait for their links.
std::vector<Peer> shard_holders(const std::vector<Peer>& members, Rank rank, std::size_t section,
                                std::vector<Peer> sample) {
  const std::vector<Rank> ring = ring_of(members);
  const std::size_t size = ring.size(), own = std::ranges::find(ring, rank) - ring.begin();
  std::vector<Peer> peers;
  for (std::size_t i = 0; i + 1 < size; ++i) {
    const std::size_t distance = 1 + (section * (kMostShards - 1) + i) % (size - 1);
    peers.push_back(members[ring[(own + distance) % size]]);
  }
  auto sample_at = peers.end();
  if (crowds_a_rack(members)) {
    // Or its few members in other racks would get a shard of every capture.
    sample_at = peers.begin() + std::min<std::ptrdiff_t>(std::ssize(peers), kMostShards - 1);
  } else if (size >= kSelfSufficientGang) {
    const Counts hosts = count_by(&Peer::host, members);
    std::erase_if(sample, [&](const Peer& peer) { return hosts.contains(peer.host); });
  }
  peers.insert(sample_at, sample.begin(), sample.end());
  return peers;
}

}  // namespace harrow::schedule
