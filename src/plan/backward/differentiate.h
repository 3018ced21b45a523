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

#include "plan/backward/factoring.h"
#include "plan/plan.h"

namespace harrow::backward {

// What each member of the gang has.
struct Resources {
  Rank gang_size = 1;
  std::optional<Bytes> memory;  // In all.
  Bytes disk = 0;               // For snapshots.
  double disk_rate = INFINITY;  // In bytes a second.
  Seconds remake_time{};        // The most that a new gang may spend: see remaking.h.
};

// `forward` is timed, and has a scalar result, no invariant operations and no periods. `axes`
// become Program::environments. Snapshots get the memory that can be spared, or more if that would
// repeat too much work. Values have no places yet.
Program differentiate(const Factored& forward, const std::vector<Indices>& axes,
                      const Resources& resources);

// Of one slice, with all that it repeats.
double count_multiply_adds(const Program& program);

}  // namespace harrow::backward
