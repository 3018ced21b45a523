// Makes a program's small values again from the leaves, in wide arithmetic. A corrected run needs
// its operands so, since an error in an operand would be the same in all the samples of a step.
// Nothing of this is saved: a member that resumes makes what its own phases need.
#pragma once

#include <mutex>

#include "network/leaf_file.h"
#include "plan/plan.h"
#include "tensor/correction/wide_tensor.h"

namespace harrow {

class ExactValues {
 public:
  // The plan has a certificate, and outlives this.
  ExactValues(const Plan& plan, LeafFile leaf_file);

  // Of a replicated value that is made without blocks, in its layout. Any thread may ask.
  WideTensor make(ValueId value);

 private:
  WideTensor load(const Load& load);

  const Plan& plan_;
  std::vector<const Operation*> makers_;  // By value.
  const LeafFile leaf_file_;
  std::mutex mutex_;
  std::optional<LeafReader> leaves_;  // Guarded by the mutex.
};

}  // namespace harrow
