// A Run of wide numbers: how it is cut into passes, what those cost, and their compilation. The
// passes do not depend on the threads, and so neither does any bit of a value.
#pragma once

#include "tensor/run.h"

namespace harrow::wide {

// As their namesakes in tensor/run.h.
RunCost run_cost(const RunShape& shape, unsigned threads);
double busy_threads(const RunShape& shape, unsigned threads);

// Gives `run` its passes and the places in its workspace.
void compile(const RunShape& shape, unsigned threads, Run::Compiled& run);

}  // namespace harrow::wide
