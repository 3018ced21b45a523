// Gives a deep circuit's plan a certificate, so that one run is enough: docs/proof-for-circuits.md.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Whether HARROW_PROVE_CIRCUITS is 1 in this process's environment.
//
// A certificate spares a deep circuit its second run, and 25 to 43% of its time
// (journal/decisions/proof-for-circuits.md). It is off because a circuit of over 30 qubits would
// often miss it after paying for it, and because a certified plan cannot follow its cluster. Turn
// it on for narrower circuits, on a cluster that keeps its size.
bool proves_circuits();

// Leaves the job as it is unless the premises hold, and a typical amplitude would pass.
void certify_if_cheaper(PreparedJob& job, const LeafFile& leaf_file, const Planning& planning);

}  // namespace harrow
