#include "node/archive/quorum.h"

#include <algorithm>
#include <ranges>

#include "store/blob_store.h"
#include "wire/placement.h"

namespace harrow::archive {
namespace {

bool votes(const NodeProfile& node, const std::vector<Address>& voters) {
  return std::ranges::count(voters, Address::parse(node.address)) > 0;
}

}  // namespace

std::size_t Quorum::count_among(const std::vector<NodeId>& holders) const {
  return std::ranges::count_if(holders, [&](const NodeId& id) {
    const auto next = trustees.lower_bound({id});
    return next != trustees.end() && next->first.id == id;
  });
}

Quorum quorum_for(const std::vector<NodeProfile>& live, const std::vector<Address>& voters) {
  Quorum quorum;
  std::map<std::string, std::size_t> by_host, by_rack;
  for (const NodeProfile& node : live) {
    if (node.draining) continue;
    const bool is_trustee = !votes(node, voters);
    by_host[node.host] += is_trustee;
    by_rack[node.rack] += is_trustee;
    if (is_trustee) quorum.trustees[{node.id, node.disk}] = Address::parse(node.address);
  }
  const std::size_t all = quorum.trustees.size();
  std::size_t may_fail = std::max(kSpareParts, all - all / 2);
  for (const auto* places : {&by_host, &by_rack}) {
    if (places->size() < 2) continue;
    may_fail = std::max(may_fail, std::ranges::max(std::views::values(*places)));
  }
  if (all <= may_fail) return {};
  quorum.copies = std::min(kBlobCopies, all - may_fail);
  return quorum;
}

bool can_bear(const Quorum& quorum, std::vector<NodeProfile> live,
              const std::vector<Address>& voters) {
  std::erase_if(live,
                [&](const NodeProfile& node) { return !quorum.has(node) && !votes(node, voters); });
  return quorum_for(live, voters).copies >= quorum.copies;
}

}  // namespace harrow::archive
