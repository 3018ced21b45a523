// Writes a stem's phases, and the dense work on its operands, as a program.
#pragma once

#include "plan/layout/problem.h"
#include "plan/sectors/phases.h"

namespace harrow::sectors {

// It has neither threads nor memory yet.
Program build_program(const layout::Problem& problem, const Stem& stem,
                      std::vector<PlannedPhase> phases, const GangRates& rates);

}  // namespace harrow::sectors
