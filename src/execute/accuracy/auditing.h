// Which runs are audited (tensor/guards/audit.h), and what becomes of work that fails.
//
// A large answer with a proved bound is audited itself, and so is any whose user asks for that.
// Elsewhere the second run shows that a processor has miscalculated, and only the runs after it are
// audited. They leave that member out, and two of them can replace the answer.
#pragma once

#include "base/error.h"
#include "plan/plan.h"

namespace harrow {

// Another node may do better. But a cancellation that no step shows can fail an audit on any node.
class Miscalculated : public Error {
 public:
  using Error::Error;
};

enum class Auditing {
  kNone,
  kLenient,  // A failure leaves the result unbalanced, and so calls for further runs in doubles.
  kStrict,   // It throws Miscalculated.
};

// Passes in sectors and the backward sweep have no checksums. A strict audit does them twice, and
// calls this if the bits differ.
[[noreturn]] void fail_repetition();
// For numbers that have changed between two looks by the same member.
[[noreturn]] void fail_memory();

// Whether checksums can follow the whole program.
bool is_auditable(const Program& program);
bool audits_further_runs(const Plan& plan);
bool is_audited(const Plan& plan, std::uint32_t run);

// A small phase is simply done twice, which is quicker than making its shadow.
bool is_audited_by_repeating(const Phase& phase, const RunShape& shape);

// The work of a program's shadows over its own. Infinite if one does not fit the workspace.
double work_of_audits(const Program& program);

}  // namespace harrow
