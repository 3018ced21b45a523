// GET /v1/usage: the memory and disk that a few nodes are using now.
//
// These figures change all the time, so they are not in the ledger: the nodes are asked, and only
// when a client wants to know. A node makes one such round at a time, whatever its clients do.
#pragma once

#include "schedule/node_parts.h"

namespace harrow {

// Tells other nodes of this one. Before the server starts. `parts` must outlive it.
void serve_usage(const NodeParts& parts);

HttpResponse answer_usage_request(const NodeParts& parts, const HttpRequest& request);

}  // namespace harrow
