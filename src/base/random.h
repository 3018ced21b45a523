// Randomness that nobody can guess or replay: for secrets, for names that must never repeat, and
// for spreading out a crowd.
#pragma once

#include <cstdint>
#include <random>
#include <string>

namespace harrow {

// Twice as many lower-case hex digits as `bytes`.
std::string random_hex(std::size_t bytes);

inline std::uint64_t random_word() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

// From 0 to 1, evenly.
double random_fraction();

}  // namespace harrow
