// Seals find numbers that have changed between the step that wrote them and the one that reads
// them.
//
// The seal of some elements is the sum of their 64-bit words, modulo a prime. Zeros do not count,
// and each exponent is taken with its part's. So it depends on neither their order nor their scale,
// and survives an exchange. The seals in the magnitudes of a tensor's parts add up to that of all
// its elements. Whoever reads parts takes their elements' seal from their magnitudes', and adds
// that *imbalance* to the seal of what it writes. So a run's result is in balance unless something
// has changed on the way, and no member need ask another.
#pragma once

#include <cstdint>

namespace harrow {

class Seal {
 public:
  constexpr Seal() = default;
  constexpr explicit Seal(std::uint64_t number) : value_(number % kPrime) {}

  bool operator==(const Seal&) const = default;
  constexpr Seal operator+(Seal other) const { return Seal(std::uint64_t{value_} + other.value_); }
  constexpr Seal operator-(Seal other) const { return Seal(kPrime + value_ - other.value_); }
  constexpr Seal operator*(Seal other) const { return Seal(std::uint64_t{value_} * other.value_); }
  constexpr Seal& operator+=(Seal other) { return *this = *this + other; }

  // What each of so many parts gets, if they are to add up to this (by Fermat's little theorem).
  constexpr Seal shared_among(std::uint64_t parts) const {
    Seal share = *this, power(parts);
    for (std::uint64_t left = kPrime - 2; parts > 1 && left > 0; left /= 2, power = power * power) {
      if (left % 2 == 1) share = share * power;
    }
    return share;
  }

 private:
  static constexpr std::uint64_t kPrime = (std::uint64_t{1} << 32) - 5;

  std::uint32_t value_ = 0;
};

// Of doubles as they are stored, but for zeros.
struct WordSum {
  constexpr WordSum& operator+=(const WordSum& other) {
    return *this = {words + other.words, count + other.count};
  }

  constexpr Seal seal(std::int64_t exp2) const {
    const Seal shifts = Seal(count) * Seal(exp2 < 0 ? -exp2 : exp2) * Seal(std::uint64_t{1} << 52);
    return exp2 < 0 ? words - shifts : words + shifts;
  }

  Seal words;
  std::uint64_t count = 0;
};

}  // namespace harrow
