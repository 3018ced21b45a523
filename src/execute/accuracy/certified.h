// The verdict on the first run of a plan with a certificate: the theorem of
// docs/proof-for-circuits.md. Such a plan has the runs of a measured one, and goes on with them
// unless this verdict ends it.
#pragma once

#include "execute/sum_file.h"
#include "plan/plan.h"

namespace harrow {

// No entry of the result has a larger error, with odds of 999 in 1,000. It is in the certificate's
// unit, and `variance` is that of the run's Exposure.
double certified_error(const Certificate& certificate, double variance, std::uint64_t entries);

// None if the run has broken a premise, or if its value is too small for the limit.
std::optional<Accuracy> certified_accuracy(const Plan& plan, const ResultSummary& answer);

}  // namespace harrow
