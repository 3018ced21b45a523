// Whether this host can work with the cluster's nodes. It asks them as a node would, so another
// secret or another format shows as well as a closed port.
#pragma once

#include "cli/doctor/finding.h"
#include "wire/http_client.h"

namespace harrow::doctor {

// Asks the `known` nodes, and then all others that they list. `client` holds the cluster's secret.
Findings check_peers(HttpClient& client, const std::vector<Address>& known);

}  // namespace harrow::doctor
