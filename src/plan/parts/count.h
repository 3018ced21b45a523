// How much of a program runs in parts, for its report.
#pragma once

#include "plan/program.h"

namespace harrow::parts {

struct Count {
  std::uint64_t stretches = 0;
  std::uint64_t parts = 0;  // Of them all.
};

Count count_parts(const Program& program);

}  // namespace harrow::parts
