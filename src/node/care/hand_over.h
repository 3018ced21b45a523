// What a node does with the notice that SIGTERM gives it: it drains itself (drain.h). Its gang
// saves and goes on elsewhere, and other nodes take its shards, copies, offices and vote. The mark
// ends with the process, so a node that comes back serves again.
#pragma once

#include <stop_token>

#include "schedule/node_parts.h"

namespace harrow {

// Returns once the node is safe to stop, or nothing more can be handed over: the ledger does not
// answer, or the whole cluster is stopping and its gangs have saved.
void hand_over(const NodeParts& parts, const std::stop_token& stop);

}  // namespace harrow
