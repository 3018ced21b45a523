// What Prometheus reads (docs/operations.md). Nothing is kept or computed between requests.
//
//   /metrics          this node's own figures, without the ledger
//   /metrics/cluster  the cluster's, read from the ledger: one node of all is to be asked
//   /metrics/targets  the nodes, for Prometheus's service discovery, with that one marked
//   /v1/timesheet     what this node has lately spent its time on, as JSON
#pragma once

#include "ledger/ledger_service.h"
#include "node/config.h"
#include "schedule/node_parts.h"

namespace harrow {

// Before the server starts. The arguments must outlive it.
void serve_metrics(const NodeConfig& config, const NodeParts& parts,
                   const LedgerService& ledger_service);

}  // namespace harrow
