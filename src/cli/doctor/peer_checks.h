// Whether this host can work with the cluster's nodes. It asks them as a node would, so another
// secret or another format shows as well as a closed port.
#pragma once

#include "cli/doctor/finding.h"
#include "ledger/cluster_stamp.h"

namespace harrow::doctor {

// Asks the founders and contacts, and then all others that they list. `access` holds the cluster's
// secret. Keeps to the cluster of `stamp`, or if that is zero, to the one that a new node would
// join.
Findings check_peers(const HttpClientOptions& access, const std::vector<Address>& founders,
                     const std::vector<Address>& contacts, ClusterId stamp);

}  // namespace harrow::doctor
