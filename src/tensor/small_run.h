// A run of a few tiny steps that is executed only once. Tiles would take longer to compile than
// plain loops take to finish.
#pragma once

#include <optional>

#include "tensor/run.h"

namespace harrow {

// None unless the run is that small. It needs no workspace.
std::optional<RunCost> small_run_cost(const RunShape& shape);

// It has one pass, and so no stops. Its input and its output cannot be staged.
Run small_run(const RunShape& shape);

}  // namespace harrow
