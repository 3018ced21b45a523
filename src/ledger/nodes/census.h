// A summary of all the nodes, in one record. Every submission is planned for the whole cluster, so
// a burst of 1,000 submissions would otherwise read the list of 1,000 nodes 1,000 times.
//
// The record is only a cache: whoever finds it missing or out of date reads the list.
#pragma once

#include "ledger/nodes/membership.h"
#include "wire/address.h"

namespace harrow {

// Like read_all_nodes, in any order. The summary only counts live nodes that are alike, so unless
// they are being drained, their id, address, process, disk and vote may be missing.
std::vector<NodeStatus> read_census(Ledger& ledger);

// For one node, whenever the live nodes have changed. The record goes with its lease.
void publish_census(Ledger& ledger, const LiveNode& keeper);
std::optional<Address> find_census_keeper(Ledger& ledger);

}  // namespace harrow
