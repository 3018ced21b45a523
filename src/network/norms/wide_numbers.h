// Two kinds of number with which sums of products can be made right to the last bit, however much
// they cancel. `Ball` is fast and knows when it has failed. `Exact` is slow and never fails.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <cstdint>

namespace harrow::norms {

// The true value is within `radius` of high + low. This is double-double arithmetic (Dekker, 1971),
// of about 104 bits, with a running bound on its error.
struct Ball {
  double high = 0;
  double low = 0;
  double radius = 0;

  // Whether the error is under a 500th of the last place of `high`. False after an overflow.
  bool is_sharp() const { return radius <= 0x1p-62 * std::abs(high) && std::isfinite(high); }

  // One of the two nearest doubles, with such chances that it is right on average.
  // `draw` is uniform in [0, 1).
  double rounded_at_random(double draw) const;

  Ball operator-() const { return {-high, -low, radius}; }

  friend Ball operator+(const Ball& a, const Ball& b) {
    const Ball sum = exact_sum(a.high, b.high);
    const double rounding = kRounding * (std::abs(a.high) + std::abs(b.high));
    Ball result = exact_sum(sum.high, sum.low + (a.low + b.low));
    result.radius = a.radius + b.radius + rounding;
    return result;
  }

  friend Ball operator*(const Ball& a, const Ball& b) {
    const double a_size = std::abs(a.high) + a.radius, b_size = std::abs(b.high) + b.radius;
    if (a_size == 0 || b_size == 0) return {};
    const double high = a.high * b.high;
    const double low = error_of_product(a.high, b.high) + (a.high * b.low + a.low * b.high);
    Ball result = exact_sum(high, low);
    result.radius = a.radius * b_size + b.radius * a_size + kRounding * std::abs(high) + kUnderflow;
    return result;
  }

 private:
  // An operation errs by less than 2^-103 of its terms. The rest covers the radius's own roundings.
  static constexpr double kRounding = 0x1p-102;
  static constexpr double kUnderflow = 0x1p-1020;

  static double error_of_product(double a, double b) {
#ifdef FP_FAST_FMA
    return std::fma(a, b, -(a * b));
#else
    // A call of the library's fma took 20 times as long. Halves of 26 bits multiply exactly.
    const auto upper_half = [](double x) { return x * (0x1p27 + 1) - (x * (0x1p27 + 1) - x); };
    const double a1 = upper_half(a), a2 = a - a1, b1 = upper_half(b), b2 = b - b1;
    return ((a1 * b1 - a * b) + a1 * b2 + a2 * b1) + a2 * b2;
#endif
  }

  static Ball exact_sum(double a, double b) {
    const double sum = a + b, b_part = sum - a;
    return {sum, (a - (sum - b_part)) + (b - b_part)};
  }
};

// An integer of any length, times a power of two.
class Exact {
 public:
  Exact(double value = 0);

  std::size_t bits() const;

  // It is sharp unless the value is beyond the range of doubles, or near the ends of that.
  Ball to_ball() const;

  Exact operator-() const { return {-digits_, exp2_}; }
  friend Exact operator+(const Exact& a, const Exact& b);
  friend Exact operator*(const Exact& a, const Exact& b);

 private:
  using Integer = boost::multiprecision::cpp_int;

  Exact(Integer digits, int exp2) : digits_(std::move(digits)), exp2_(exp2) {}

  Integer digits_;
  int exp2_ = 0;
};

}  // namespace harrow::norms
