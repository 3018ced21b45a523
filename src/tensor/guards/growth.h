// Upper bounds on the factor by which steps can enlarge the 2-norm of any tensor.
#pragma once

#include "tensor/run.h"

namespace harrow {

// From the operands' magnitudes alone.
double rough_growth_log2(std::span<const RunStep> steps, std::span<const Part> operands);

// From their elements. It is exact for small isometries.
double growth_log2(ElementType element, std::span<const RunStep> steps,
                   std::span<const Part> operands);

// Of so many elements with this magnitude.
double norm_log2(const Magnitude& magnitude, std::uint64_t elements);

}  // namespace harrow
