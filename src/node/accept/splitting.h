// Decides whether a job is contracted as it was given, or with its tensors of low rank split in
// two. docs/accuracy.md has the rules, and journal/splitting.md the figures.
#pragma once

#include <stop_token>

#include "node/accept/submission.h"

namespace harrow {

// The network to plan and to run.
struct ChosenNetwork {
  Network network;
  double error_factor = 1;  // See Checks.
};

// Replaces `leaf_file` if it splits. The result can be planned in `memory` if `network` can.
ChosenNetwork split_if_cheaper(Network network, const Path& leaf_file, const Submission& submission,
                               Bytes memory, std::stop_token stop = {});

}  // namespace harrow
