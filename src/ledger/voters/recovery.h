// The operator's way out when too many voters are gone for good. Nothing calls it automatically.
#pragma once

#include <string>
#include <vector>

#include "ledger/cluster_stamp.h"
#include "ledger/etcd/log_summary.h"
#include "ledger/voters/calls.h"
#include "wire/http_client.h"

namespace harrow {

struct RecoveryPlan {
  std::string survivor;  // The HTTP address of the voter whose log is the newest that was found.
  std::string findings;  // What each voter said, a line each.
  std::string risk;      // What may be lost. Show it, and have the operator agree.
  std::vector<std::string> nodes;  // Those that answered.
  std::uint32_t era = 0;           // Of the survivor's log,
  LogPosition end;                 // and where that ends.
  ClusterId cluster;               // No other cluster's node is asked or told anything.
  bool anew = false;               // No log is left, so the survivor begins an empty one.
};

// What a node's configuration file says of the cluster, if the operator has given one.
struct MeantCluster {
  ClusterId stamp;                // Of its folder. Failing that,
  std::vector<Address> founders;  // these tell it as they do to a new node.
  std::vector<Address> contacts;
};

struct Recovered {
  std::string survivor;          // The address of the node that serves.
  bool has_all_changes = false;  // See the function of that name.
};

// Whether the log at `survivor` has every change that was confirmed. Each is in the logs of a
// majority, so it does if three of the last voters' logs are here, and none of those is ahead of
// it. Nothing else shows that: a node that has lost touch with the voters cannot tell whether they
// were destroyed then, or went on without it. Pure.
bool has_all_changes(const Address& survivor, const VoterReports& reports);

// Throws Refused if it is in doubt which is meant. Zero if none of `nodes` knows of one.
ClusterId cluster_to_recover(const std::vector<Address>& nodes, const HttpClientOptions& access,
                             const MeantCluster& meant);

// Asks the nodes at `addresses`, and the nodes that they know of. Changes nothing. Throws Refused
// if the ledger has a quorum, if no node knows it, or if it is in doubt which cluster is meant.
RecoveryPlan plan_recovery(const std::vector<std::string>& addresses,
                           const HttpClientOptions& access, const MeantCluster& meant = {});

// Makes the survivor's log the ledger, has what that lacks restored from the nodes' disks, and five
// voters are appointed anew. If its disk does not serve, it is left as it was, and any other that
// can be given the same log is tried. Unless it has all changes, the ledger is marked as salvaged
// before it serves. Throws Unavailable. No log is deleted.
Recovered force_recovery(const RecoveryPlan& plan, const HttpClientOptions& access);

}  // namespace harrow
