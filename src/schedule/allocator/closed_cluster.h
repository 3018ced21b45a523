// The loans of a cluster that is closed for its last backup (ledger/durable_ledger.h). No
// coordinator can commit then, so no gang can save, and no node can be given back.
#pragma once

#include "schedule/allocator/allocate.h"

namespace harrow::schedule {

// In place of allocate(). Nothing is lent, and nobody is blamed. A job keeps its gangs until it is
// `silent`, since a backup that fails opens the cluster again; but none of its own nodes that is
// leaving waits for that.
Loans allocate_while_closed(const Queue& queue, const Loans& before, const Nodes& nodes,
                            WallTime now, const std::set<JobId>& silent);

}  // namespace harrow::schedule
