// prepare_job() for a network that has samples.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Gives a network as it stands a finished plan, for these options.
using PlanOneSample = std::function<Plan(const Network&, const Submission&, const Planning&)>;

// It sorts the leaf file by sample. Samples get neither a real form nor symmetry sectors.
PreparedJob prepare_samples(Network network, std::optional<LeafFile> leaf_file,
                            Submission submission, Planning planning,
                            const PlanOneSample& plan_one);

}  // namespace harrow
