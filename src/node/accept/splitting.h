// Decides whether a job is contracted as it was given, or with its tensors of low rank split in
// two. docs/accuracy.md has the rules, and journal/splitting.md the figures.
#pragma once

#include <stop_token>

#include "base/file.h"
#include "node/accept/submission.h"

namespace harrow {

// See network/diagonals.h. The leaf file serves the result as it is.
Network with_diagonals_joined(Network network, const Path& leaf_file, const Submission& submission);

// Returns the network to plan and to run, and replaces `leaf_file` if it splits. The result can be
// planned in `memory` if `network` can.
Network split_if_cheaper(Network network, const Path& leaf_file, const Submission& submission,
                         Bytes memory, std::stop_token stop = {});

}  // namespace harrow
