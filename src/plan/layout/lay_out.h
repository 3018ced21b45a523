// The back half of planning: from a contraction order and a slicing to a complete plan.
//
// It builds one program after another (build_program.h), each for other limits (limits.h), keeps
// the best of those that fit (fit.h), and makes that into a plan (finish.h).
#pragma once

#include <optional>

#include "plan/deadline.h"
#include "plan/index_factors.h"
#include "plan/layout/fit.h"
#include "plan/layout/problem.h"
#include "plan/plan.h"

namespace harrow {

struct LayoutOutcome {
  std::optional<Plan> plan;  // None if it does not fit,
  Shortfall shortfall;       // and then this says by how much.
};

// `path` must be valid and join all the tensors. Of the options only `gang_size` and `share` matter
// here. Takes about 0.2 s for 4,000 tensors. After the deadline it takes the first program that
// fits, or gives up if none can. The stretches run in parts: see parts/stretches.h.
LayoutOutcome lay_out(const Network& network, const SsaPath& path, const Slicing& slicing,
                      const ClusterProfile& profile, const PlanOptions& options,
                      const Deadline& deadline = {},
                      std::span<const layout::Stretch> stretches = {});

// The same, for a tree with one slice, of which some nodes may be pinned.
LayoutOutcome lay_out(const layout::Problem& problem, const Deadline& deadline);

}  // namespace harrow
