// The verdicts on a job's outputs (execute/environments.h). Each has a goal of its own:
//
//   an eigenvector            the tolerance alone, since the job's `atol` has the eigenvalues' unit
//   a term of `evolve`        the tolerance, times the term's norm and the state's squared norm
//   that squared norm         the tolerance alone
//   `evolve`'s last reading   none, since it only closes the network
//   any other                 the job's
//
// An output that meets its goal still fails if it rests on one that does not.
#pragma once

#include <span>

#include "execute/accuracy/verdict.h"
#include "execute/sum_file.h"
#include "plan/plan.h"

namespace harrow {

AccuracyVerdict weigh_output(const Plan& plan, const ResultSummary& answer, std::size_t output,
                             const Evidence& evidence);

// An eigenvector rests on its eigenvalue. An eigenvalue's place rests on each earlier one that may
// be as small as it is.
void pass_on_failures(const Plan& plan, const ResultSummary& answer,
                      std::span<Accuracy> accuracies);

}  // namespace harrow
