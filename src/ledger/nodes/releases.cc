#include "ledger/nodes/releases.h"

#include "base/version.h"

namespace harrow {

bool have_format(Ledger& ledger, const std::vector<NodeRef>& nodes, std::uint32_t format) {
  if (active_format() >= format) return true;
  std::set<NodeId> ids;
  for (const NodeRef& node : nodes) ids.insert(node.id);
  std::set<NodeRef> doubted(nodes.begin(), nodes.end());
  for (const LiveNode& node : find_live_nodes(ledger, ids)) {
    if (node.profile.format >= format) doubted.erase(ref_of(node));
  }
  return doubted.empty();
}

std::optional<Releases> read_releases(Ledger& ledger) {
  const std::uint32_t own = own_version().format;
  if (active_format() >= own) return std::nullopt;
  Releases releases;
  for (const LiveNode& node : read_live_nodes(ledger)) {
    if (node.profile.format >= own) {
      releases.upgraded.insert(ref_of(node));
    } else {
      releases.older.push_back(ref_of(node));
    }
  }
  return releases;
}

}  // namespace harrow
