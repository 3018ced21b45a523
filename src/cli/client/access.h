// How a command finds a running cluster, and proves who is asking.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"

namespace harrow {

// Addresses and a token file, or a local cluster's folder in place of either.
struct ClusterAccess {
  Path folder;
  std::vector<std::string> addresses;
  Path token_file;
  Path ca_file;      // With it, TLS. A folder needs none.
  Path node_folder;  // Of a node on this host, if there is one. It names the cluster.
  // From a node's configuration, which tells its cluster as it does to a new node.
  std::vector<std::string> founders, contacts;
  Path secret_file;
  double patience_seconds = 60;
};

}  // namespace harrow
