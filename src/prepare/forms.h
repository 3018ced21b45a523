// Which form of a network is planned. A *form* is a network of the same value: in sectors, with
// tensors split, or in real numbers. They are ranked, and the first that applies and fits is taken.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// May replace `leaf_file` with the leaves of that form. If none fits, it throws the refusal of the
// first that was worth telling of.
PreparedJob plan_best_form(Network network, LeafFile& leaf_file, const Submission& submission,
                           const Planning& planning);

}  // namespace harrow
