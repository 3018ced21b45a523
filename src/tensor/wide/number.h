// A wide number, or double-double: the exact sum of two doubles, which has about 32 digits and the
// range of a double. docs/wide-arithmetic.md has the design.
//
// A wide complex number is two of these, the real part first.
#pragma once

#include <cmath>

namespace harrow::wide {

struct Number {
  double high = 0;  // The nearest double.
  double low = 0;

  bool operator==(const Number&) const = default;
};

inline Number exact_sum(double a, double b) {
  const double sum = a + b, part = sum - a;
  return {sum, (a - (sum - part)) + (b - part)};
}

// Exact unless it underflows.
inline Number exact_product(double a, double b) {
  const double product = std::fma(a, b, 0);  // So that no compiler fuses it with a later sum.
  return {product, std::fma(a, b, -product)};
}

inline Number operator-(Number a) {
  return {-a.high, -a.low};
}

// Off by at most 2^-104 of the larger term.
inline Number operator+(Number a, Number b) {
  const Number sum = exact_sum(a.high, b.high);
  return exact_sum(sum.high, sum.low + (a.low + b.low));
}

// Off by at most 2^-103 of itself.
inline Number operator*(Number a, Number b) {
  const Number product = exact_product(a.high, b.high);
  return exact_sum(product.high, std::fma(a.high, b.low, std::fma(a.low, b.high, product.low)));
}

}  // namespace harrow::wide
