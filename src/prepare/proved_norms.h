// Plans a true norm for one run, if its error can be proved beforehand (docs/proof-for-norms.md).
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Whether HARROW_PROVE_NORMS is 1 in this process's environment.
//
// A proof spares a norm with bonds of 2 its second run, and 30 to 50% of its time
// (journal/decisions/proof-for-norms.md). It is off because the theorem has not been checked
// independently, nor the code attacked with 5,000 trials, and because the audits' threshold does
// not yet follow from the bound. Turn it on for that work and for timings, and make it the default
// once those three are done.
bool proves_norms();

// Replaces `leaf_file` with the leaves of the merged real form. If it gives no plan, it has changed
// nothing, and the job is planned as if there were no proofs.
std::optional<Plan> plan_proved_norm(const Network& network, LeafFile& leaf_file,
                                     const Submission& submission, const Planning& planning);

}  // namespace harrow
