// Decides whether a job's exchanges send fewer bits: see Checks::narrow, and
// journal/decisions/fewer-bits.md.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Where the links between hosts bound the job, makes its plan narrow, and asks for one in whole
// doubles in case of doubt. Otherwise changes nothing.
void narrow_if_faster(PreparedJob& job, const Path& leaf_file, const Planning& planning);

}  // namespace harrow
