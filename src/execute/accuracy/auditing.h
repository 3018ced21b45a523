// What becomes of work that fails its audit (tensor/audit.h).
#pragma once

#include <optional>

#include "base/error.h"
#include "plan/program.h"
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

// The work of a program's shadows over its own. Infinite if one does not fit the workspace.
double work_of_audits(const Program& program);

// `written` are parts with one magnitude. Without `expected`, they are noted as doubtful.
void settle_audit(Auditing auditing, const std::optional<Signature>& expected,
                  const Signature& found, std::span<Part> written);

}  // namespace harrow
