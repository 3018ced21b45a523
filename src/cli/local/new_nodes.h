// The nodes of a new cluster on this host: their names, addresses, cores and command lines.
#pragma once

#include <vector>

#include "cli/local/cluster_folder.h"
#include "cli/local/local_cluster.h"
#include "wire/address.h"

namespace harrow {

// This flag is in every command line that restarts a node, and must be left out of its first start.
inline constexpr char kRejoinFlag[] = "--rejoin";

// Whether a node could listen there.
bool is_free(const Address& address);

// As many as `up.nodes`. Creates and starts nothing. Throws Unavailable.
std::vector<LocalNode> describe_nodes(const UpCommand& up, const ClusterFolder& folder);

// Throws Refused if `up` was given a flag that the node's kept command does not agree with.
void check_flags_of_kept_node(const UpCommand& up, const ClusterFolder& folder,
                              const LocalNode& node);
void check_racks_of_kept_nodes(const UpCommand& up, const std::vector<LocalNode>& nodes);

}  // namespace harrow
