// What the check of a sweep (plan/sweep/readings.h) needs beside that of any job with many outputs.
#pragma once

#include <vector>

#include "execute/sum_file.h"

namespace harrow {

// By output: what to multiply a run's reading by, to undo the factors on the leaves that it
// contains. An eigenvalue contains each leaf once, and an eigenvector none.
std::vector<WideFactor> inverse_factors_of_readings(const Plan& plan, std::uint32_t run);

}  // namespace harrow
