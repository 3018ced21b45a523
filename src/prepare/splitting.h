// Decides whether a job is contracted as it was given, with the indices of its diagonal tensors
// joined (network/diagonals.h), or with its tensors of low rank split in two. docs/accuracy.md has
// the rules for splitting, and journal/decisions/splitting.md the figures.
#pragma once

#include <stop_token>

#include "network/split_tensors.h"
#include "prepare/submission.h"

namespace harrow {

// Whether the request refers to the tensors as the user gave them, so that no other form will do.
bool must_stay_as_given(const Submission& submission);

// Returns the network unchanged if that would gain too little. Either way it has the same leaf
// file.
Network with_diagonals_joined(Network network, const LeafFile& leaf_file,
                              const Submission& submission);

// How much a split may round, given the accuracy that was asked for. A checked job also gets the
// shifted copies that measure that rounding (network/shifted_halves.h).
SplitRules split_rules(const Submission& submission);

// Writes the values to `split_file`. None unless it can be planned in `memory`, and seems cheaper.
std::optional<SplitNetwork> split_if_cheaper(const Network& network, const LeafFile& leaf_file,
                                             const LeafFile& split_file,
                                             const Submission& submission, const SplitRules& rules,
                                             Bytes memory, std::stop_token stop = {});

}  // namespace harrow
