// A killed node keeps its lease for ten seconds. Meanwhile it holds its roles, and may be lent to
// other jobs and made their coordinator. So whoever finds it dead says so.
#pragma once

#include "ledger/jobs/records.h"

namespace harrow::schedule {

// For a node that has spoken to us in this gang, and whose port now refuses connections. A firewall
// can look the same, but then the node registers again, so a mistake costs only time. Throws
// Unavailable.
inline void evict_dead(Ledger& ledger, const NodeRef& node) {
  const auto live = find_live_node(ledger, node.id);
  if (live && ref_of(*live) == node) evict(ledger, *live);
}

}  // namespace harrow::schedule
