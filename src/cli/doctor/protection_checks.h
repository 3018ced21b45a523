// What the cluster would lose with a rack, and what it lacks already. Pure.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/doctor/finding.h"

namespace harrow::doctor {

// From the reply to GET /v1/nodes.
Findings check_protection(const nlohmann::json& listing);

}  // namespace harrow::doctor
