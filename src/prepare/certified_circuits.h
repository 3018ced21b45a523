// Gives a deep circuit's plan a certificate, so that one run is enough: docs/proof-for-circuits.md.
#pragma once

#include "prepare/planning.h"
#include "proof/circuits/time_order.h"

namespace harrow {

// Leaves the job as it is unless the premises hold, and a typical amplitude would pass. Otherwise
// it may get another layout of its tree, which has one stem or leaves room for the corrections.
void certify_if_cheaper(PreparedJob& job, const LeafFile& leaf_file, const Submission& submission,
                        const Planning& planning);

std::optional<proof::TimeOrder> time_order_of(const Plan& plan, const LeafFile& leaf_file);

// Gives `fresh`, which is another layout of the certified plan `old`, a certificate in the same
// unit. It has inherited no noise yet. Returns false, and leaves it none, if that cannot be done.
bool certify_again(Plan& fresh, const Plan& old, const proof::TimeOrder& order,
                   const ClusterProfile& profile);

// What a layout should leave of each node's memory, if it is to be certified like this one.
Bytes room_for_corrections(const Program& program);

}  // namespace harrow
