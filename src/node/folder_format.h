// The files that say which format a node's folder has (docs/formats/versions.md), and which node it
// belongs to. For its cluster, see ledger/cluster_stamp.h.
#pragma once

#include "base/file.h"
#include "base/ids.h"
#include "base/version.h"
#include "ledger/ledger.h"

namespace harrow {

// Throws Incompatible. A mark that is missing or damaged passes: disks rot, and no node trusts what
// it finds on its own.
void check_folder_format(const Path& folder);

// The ledger lists copies under their holders' ids, so under another id none of them would be
// found. Throws Refused. Here too a mark that is missing or damaged passes.
void check_folder_owner(const Path& folder, const NodeId& node);

// Checks both, and that the store in it is this node's and its cluster's.
void check_folder(const Path& folder, const NodeId& node);

// Only after that check does it write the marks that are missing. A folder without a cluster takes
// its store's.
void claim_folder(const Path& folder, const NodeId& node);

// The store may be a disk of its own, and outlast the folder or be moved to another. So it gets the
// folder's node and cluster too. False while the folder has no cluster.
bool mark_store(const Path& folder);

// Brings the cluster, this process and its folder to this build's format, in that order. Until
// then the earlier release can still be started on the folder.
class Upgrade {
 public:
  explicit Upgrade(Path folder) : folder_(std::move(folder)) {}

  // For a node that is registered. It reads nothing once the upgrade is done.
  void follow(Ledger& ledger);

 private:
  const Path folder_;
  bool done_ = false;
};

}  // namespace harrow
