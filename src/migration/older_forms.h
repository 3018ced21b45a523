// Recognises the real forms that a planner of format 7 may have got wrong: see A1 in journal/bugs.
//
// In a symmetric norm, it could take a weight, an operator or a factor that is partly imaginary for
// a Hermitian one. The real leaves have replaced the user's, and (1, i) has left the same as (1,
// 0). So they can show only that the norm had no such tensor.
#pragma once

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow::norms {

bool may_have_lost_imaginary_parts(const Network& real, const LeafFile& leaf_file);

}  // namespace harrow::norms
