// From a program for a network's value to one that also gives every leaf's *environment*: the
// value's derivative by that leaf. This is reverse-mode differentiation. The derivative by any
// value is called its *adjoint*, and the operations are visited last to first:
//
//   forward                         backward
//   the result                      its adjoint is 1
//   a phase                         a Gradient on the same blocks, after the exchange in reverse
//   a multiply C = L R              two multiplies, L' = C' R^T and R' = L^T C'
//   a load                          a Collect adds the adjoint to the leaf's environment
//
// So the backward sweep retraces the forward one's layouts, and needs no search of its own.
#pragma once

#include "plan/plan.h"

namespace harrow::backward {

// `forward` has a scalar result, no invariant operations and no periods. `axes` become
// Program::environments. Snapshots get what `gang_size` members can spare of their `allowance`, or
// more if that would repeat too much work. Values have no places yet.
Program differentiate(const Program& forward, const std::vector<Indices>& axes, Rank gang_size,
                      std::optional<Bytes> allowance);

// Of one slice, with all that it repeats.
double count_multiply_adds(const Program& program);

}  // namespace harrow::backward
