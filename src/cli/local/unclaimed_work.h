// What would be lost with a local cluster's folder. It is read from the archive on the nodes'
// disks, so it needs no node, and no job can slip in once they are stopped.
#pragma once

#include <optional>

#include "cli/local/cluster_folder.h"

namespace harrow {

// Such as "it has 1 unfinished job (j0200...)". Nothing if all results have been fetched or
// deleted, and all other jobs have failed or been cancelled, and these disks have the whole
// archive.
std::optional<std::string> reason_to_keep(const std::vector<LocalNode>& stopped_nodes);

}  // namespace harrow
