// Which arithmetic a job is planned in, and whether it may go on in wide numbers if doubles lose
// their digits. See docs/wide-arithmetic.md.
#pragma once

#include "prepare/planning.h"

namespace harrow {

// Whether it is made of a circuit whose gates' matrices Harrow has computed, and rounded.
bool may_be_of_rounded_gates(const Network& network);

// Whether the caller's exact entries may be others, which were rounded to these.
bool may_have_rounded_entries(const Network& network, const Submission& submission);

bool may_go_wide(const Network& network, const Submission& submission);

// The constraints of the wide plan that may follow this one.
PlanConstraints wide_after(const Plan& plan);

// Throws Refused if the plan is far more work than the user was told of.
void require_within(const PlanConstraints& constraints, const Plan& plan);

// Gives the network its type of element. Returns the submission as its plan must then take it: a
// wide plan is dense, and has no form that rounds a leaf. Throws Refused if it cannot be wide.
Submission in_its_precision(Network& network, Submission submission);

}  // namespace harrow
