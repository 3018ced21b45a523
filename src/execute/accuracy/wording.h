// What users are told of a result's accuracy, in the same words by every client.
#pragma once

#include <string>
#include <string_view>

#include "plan/checks.h"

namespace harrow {

// "unchecked", "measured", "certified" or "bounded"; and "cancellation" or "underflow".
std::string_view name_of(Assurance assurance);
std::string_view name_of(Inexactness inexactness);
std::string_view name_of(Precision precision);  // "double" or "wide".

// For an inexact result: how large its error may be, why, and what to do.
std::string explain_inexact(const Accuracy& accuracy);

}  // namespace harrow
