// Which nodes have been upgraded, while a cluster has two releases. Both throw Unavailable, and
// read nothing once the cluster's format has risen.
#pragma once

#include "ledger/jobs/records.h"

namespace harrow {

// False if any has an older format, or has left the cluster and may have had.
bool have_format(Ledger& ledger, const std::vector<NodeRef>& nodes, std::uint32_t format);

// The live nodes.
struct Releases {
  std::set<NodeRef> upgraded;  // To this node's format, at least.
  std::vector<NodeRef> older;
};

// None if no older node can join any more.
std::optional<Releases> read_releases(Ledger& ledger);

}  // namespace harrow
