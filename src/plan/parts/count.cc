#include "plan/parts/count.h"

#include <set>

namespace harrow::parts {

// A stretch's Joins form a tree. Each but the last is summed at once, and that sum goes into
// another.
Count count_parts(const Program& program) {
  Count count;
  std::set<ValueId> joined;
  for (const Operation& operation : program.operations) {
    if (const auto* phase = std::get_if<Phase>(&operation.action)) {
      if (phase->steps.empty() && !phase->summed_first.empty() && joined.contains(phase->input))
        joined.insert(phase->result);
    } else if (const auto* join = std::get_if<Join>(&operation.action)) {
      ++count.stretches;
      for (const ValueId part : join->parts)
        joined.contains(part) ? --count.stretches : ++count.parts;
      joined.insert(join->result);
    }
  }
  return count;
}

}  // namespace harrow::parts
