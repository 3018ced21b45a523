// The verdict on the first run of a plan whose error was bounded beforehand (src/proof). Such a
// plan has the runs of a measured one, and goes on with them unless this verdict ends it.
#pragma once

#include "execute/sum_file.h"
#include "plan/plan.h"

namespace harrow {

// None if the run has broken a premise of the proof, or if its value is too small for the bound.
std::optional<Accuracy> proved_accuracy(const Plan& plan, const ResultSummary& answer);

}  // namespace harrow
