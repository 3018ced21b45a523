// Randomness that nobody can guess, for secrets and for names that must never repeat.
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

}  // namespace harrow
