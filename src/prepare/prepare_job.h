// The one way from a network to the plan that is stored and run: for a node, for `harrow run` and
// `harrow plan`, and for the forecast. The plan holds every run that the job may need, and its
// times count those that are certain. Nobody changes it afterwards.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// May replace `leaf_file` with the leaves of a cheaper network of the same value, which is then the
// plan's. With no leaf file only the structure is known, and the plan is a prediction.
PreparedJob prepare_job(Network network, std::optional<LeafFile> leaf_file,
                        const Submission& submission, const Planning& planning);

}  // namespace harrow
