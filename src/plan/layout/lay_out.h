// The back half of planning: from a contraction order and a slicing to a complete plan.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "plan/deadline.h"
#include "plan/plan.h"

namespace harrow {

// Cuts an index into `factor` parts. The factor divides padded_size() of the index.
struct SlicedIndex {
  IndexId index = 0;
  std::uint64_t factor = 1;
};

using Slicing = std::vector<SlicedIndex>;  // Each index at most once.

// The size that the engine gives an index: its own, unless that has a large prime factor.
std::uint64_t padded_size(std::uint64_t size);

// How far an order is from fitting the profile, for a refusal or for slicing further.
struct Shortfall {
  std::uint64_t step = 0;     // Of the path: the one with the largest result.
  double tensor_bytes = 0;    // Of that result, in one slice.
  double node_bytes = 0;      // What each node would need, on all the profile's nodes.
  Bytes allowance = 0;        // What a gang may use of each node.
  std::optional<Rank> nodes;  // So many such nodes would fit it. None if no number would.
};

struct LayoutOutcome {
  std::optional<Plan> plan;  // None if it does not fit,
  Shortfall shortfall;       // and then this says by how much.
};

// `path` must be valid and join all the tensors. Of the options only `gang_size` matters here.
// Takes about 0.2 s for 4,000 tensors. Candidates are compared by `plan->prediction.time`. After
// the deadline it takes the first program that fits.
LayoutOutcome lay_out(const Network& network, const SsaPath& path, const Slicing& slicing,
                      const ClusterProfile& profile, const PlanOptions& options,
                      const Deadline& deadline = {});

// The shortfall as a sentence for the user.
std::string describe(const Shortfall& shortfall, const ClusterProfile& profile);

// log2 of the most elements that a slice's largest tensor can have and still be likely to fit
// `nodes` of the profile's nodes. A guide for slicing; only lay_out() knows.
double widest_fitting(const ClusterProfile& profile, Rank nodes);

}  // namespace harrow
