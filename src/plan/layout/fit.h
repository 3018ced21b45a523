// Whether a program fits the memory of a cluster's nodes, and what to tell the user if none does.
#pragma once

#include <optional>
#include <string>

#include "plan/plan.h"

namespace harrow {

// How far an order is from fitting the profile, for a refusal or for slicing further.
struct Shortfall {
  std::uint64_t step = 0;     // Of the path: the one with the largest result.
  double tensor_bytes = 0;    // Of that result, in one slice.
  double node_bytes = 0;      // What each node would need, on all the profile's nodes.
  Bytes allowance = 0;        // What a gang may use of each node.
  std::optional<Rank> nodes;  // So many such nodes would fit it. None if no number would.
};

// Whether other blocks, or another order of the same width, have no chance to make up for it.
bool is_far(const Shortfall& shortfall);

// The shortfall as a sentence for the user.
std::string describe(const Shortfall& shortfall, const ClusterProfile& profile);

// For a job that fits, but only at so many times the flops of the order that has this shortfall.
std::string describe_overhead(double overhead, const Shortfall& shortfall,
                              const ClusterProfile& profile);

// log2 of the most elements that a slice's largest tensor can have and still be likely to fit
// `nodes` of the profile's nodes. A guide for slicing; only lay_out() knows.
double widest_fitting(const ClusterProfile& profile, ElementType element, Rank nodes);

namespace layout {

// What a gang may use of each node, if there is a cap.
std::optional<Bytes> allowance(const ClusterProfile& profile);

// The smallest gang, of at most `most`, whose members stay within the allowance.
std::optional<Rank> fewest_nodes(const Program& program, const ClusterProfile& profile, Rank most);

// Roughly what the pool of one node can be. Infinite without a cap.
double pool_elements(const ClusterProfile& profile, ElementType element);

}  // namespace layout
}  // namespace harrow
