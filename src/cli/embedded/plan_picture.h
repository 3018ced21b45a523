// A plan as a picture: its tree, and a node's memory over time.
#pragma once

#include <string>

#include "plan/plan.h"

namespace harrow {

// SVG that needs no other file.
std::string draw_plan(const Plan& plan, const ClusterProfile& profile);

}  // namespace harrow
