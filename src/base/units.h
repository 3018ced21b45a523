// Quantities, and how they are read and printed.
#pragma once

#include <chrono>
#include <complex>
#include <cstdint>
#include <string>
#include <string_view>

namespace harrow {

using Complex = std::complex<double>;
using Bytes = std::uint64_t;
using Seconds = std::chrono::duration<double>;
using Clock = std::chrono::steady_clock;

inline constexpr Bytes KiB = 1024;
inline constexpr Bytes MiB = 1024 * KiB;
inline constexpr Bytes GiB = 1024 * MiB;

// Reads "128MiB", "256 GB" or "4096". Throws Refused.
Bytes parse_bytes(std::string_view text);

// Prints "9.1 GiB". Takes a double because a hopeless plan's figures exceed 64 bits.
std::string format_bytes(double bytes);

// Prints "1 node" or "7 nodes".
std::string format_count(std::uint64_t count, std::string_view noun);

constexpr std::uint64_t divide_up(std::uint64_t amount, std::uint64_t unit) {
  return (amount + unit - 1) / unit;
}

constexpr std::uint64_t round_up(std::uint64_t amount, std::uint64_t unit) {
  return divide_up(amount, unit) * unit;
}

}  // namespace harrow
