// Decides whether a network with a ket and its conjugate is contracted as it was given, or in one
// of its real forms (network/norms/real_form.h). journal/decisions/real-norms.md has the figures.
#pragma once

#include "prepare/planning.h"

namespace harrow {

struct RealNetwork {
  Network network;
  std::optional<SsaPath> path;  // The only cheap order, if it was made for one.
  ComplexResult complex_result = ComplexResult::kNone;
};

// A leaky form may lose digits that the given network keeps: see network/norms/mixing.h. It is
// for a job that has been refused as given, and is made only if it seems to fit.
enum class RealKind { kStable, kLeaky };

bool seems_to_fit_in_leaky_form(const Network& network, const LeafFile& leaf_file,
                                const Submission& submission, const Planning& planning);

// Replaces `leaf_file`, unless it returns nothing. It does so too if the form is of another kind.
std::optional<RealNetwork> make_real_if_cheaper(const Network& network, LeafFile& leaf_file,
                                                const Submission& submission,
                                                const Planning& planning, RealKind kind);

}  // namespace harrow
