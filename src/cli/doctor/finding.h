// What one of the doctor's checks has found.
#pragma once

#include <string>
#include <vector>

namespace harrow::doctor {

// With a warning the node works, but worse than it could.
enum class Health { kOk, kWarning, kFault };

struct Finding {
  std::string check;
  Health health = Health::kOk;
  std::string found;   // With the figures.
  std::string remedy;  // Empty if all is well.
};

using Findings = std::vector<Finding>;

}  // namespace harrow::doctor
