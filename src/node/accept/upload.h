// The body of a submission: perhaps one line of JSON options, then an .npz file.
#pragma once

#include <string>

#include "base/file.h"

namespace harrow {

// Returns the options ("{}" if there are none), and leaves the .npz alone in `body`.
// Throws Refused if their line is longer than `limit`.
std::string take_options(File& body, Bytes limit);

}  // namespace harrow
