// Randomness that nobody can guess, for secrets and for names that must never repeat.
#pragma once

#include <string>

namespace harrow {

// Twice as many lower-case hex digits as `bytes`.
std::string random_hex(std::size_t bytes);

}  // namespace harrow
