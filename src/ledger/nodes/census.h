// What nodes there are, in one record. Every submission is planned for the whole cluster, and a
// burst of them would otherwise read the list of 1,000 nodes 1,000 times.
//
// The record is only a shortcut: whoever finds it missing or out of date reads the list.
#pragma once

#include "ledger/nodes/membership.h"
#include "wire/address.h"

namespace harrow {

// Like read_all_nodes, in any order. But live nodes that are not being drained may lack what tells
// them from their like: id, address, process, disk and vote.
std::vector<NodeStatus> read_census(Ledger& ledger);

// For one node, whenever the live nodes have changed. The record goes with its lease.
void publish_census(Ledger& ledger, const LiveNode& keeper);
std::optional<Address> find_census_keeper(Ledger& ledger);

}  // namespace harrow
