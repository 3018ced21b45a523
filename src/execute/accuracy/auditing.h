// Which runs are audited (tensor/audit.h), and what becomes of work that fails.
//
// A second run in doubles shows that a processor has miscalculated, at no further cost. So only the
// runs after it are audited. They leave that member out, and two of them can replace the answer.
// An answer that has no such second run is audited itself.
#pragma once

#include <optional>

#include "base/error.h"
#include "plan/plan.h"
#include "tensor/audit.h"

namespace harrow {

// Another node may do better. But a cancellation that no step shows can fail an audit on any node.
class Miscalculated : public Error {
 public:
  using Error::Error;
};

enum class Auditing {
  kNone,
  kLenient,  // A failure is noted as an underflow is, and so calls for further runs in doubles.
  kStrict,   // It throws Miscalculated.
};

bool is_auditable(const Program& program);
bool audits_further_runs(const Plan& plan);
bool is_audited(const Plan& plan, std::uint32_t run);

// The work of a program's shadows over its own. Infinite if one does not fit the workspace.
double work_of_audits(const Program& program);

// `written` are parts with one magnitude. Without `expected`, they are noted as doubtful.
void settle_audit(Auditing auditing, const std::optional<Signature>& expected,
                  const Signature& found, std::span<Part> written);

}  // namespace harrow
