#include "network/norms/wide_numbers.h"

#include <limits>

namespace harrow::norms {
namespace {

constexpr int kDoubleBits = std::numeric_limits<double>::digits;

}  // namespace

double Ball::rounded_at_random(double draw) const {
  if (low == 0) return high;
  const double other = std::nextafter(high, std::copysign(INFINITY, low));
  return draw < low / (other - high) ? other : high;
}

Exact::Exact(double value) {
  digits_ = static_cast<std::int64_t>(std::ldexp(std::frexp(value, &exp2_), kDoubleBits));
  exp2_ -= kDoubleBits;
}

std::size_t Exact::bits() const {
  return digits_ == 0 ? 0 : msb(abs(digits_)) + 1;
}

Ball Exact::to_ball() const {
  if (digits_ == 0) return {};
  // The first 106 bits, as two doubles.
  const int excess = static_cast<int>(bits()) - 2 * kDoubleBits;
  const Integer first = excess > 0 ? Integer(abs(digits_) >> excess) : abs(digits_) << -excess;
  const Integer upper = first >> kDoubleBits, lower = first - (upper << kDoubleBits);
  const Ball size = Ball{std::ldexp(upper.convert_to<double>(), exp2_ + excess + kDoubleBits)} +
                    Ball{std::ldexp(lower.convert_to<double>(), exp2_ + excess), 0,
                         std::numeric_limits<double>::min()};
  return digits_ < 0 ? -size : size;
}

Exact operator+(const Exact& a, const Exact& b) {
  if (a.digits_ == 0 || b.digits_ == 0) return a.digits_ == 0 ? b : a;
  const auto [fine, coarse] = a.exp2_ < b.exp2_ ? std::pair(&a, &b) : std::pair(&b, &a);
  return {fine->digits_ + (coarse->digits_ << (coarse->exp2_ - fine->exp2_)), fine->exp2_};
}

Exact operator*(const Exact& a, const Exact& b) {
  return {a.digits_ * b.digits_, a.exp2_ + b.exp2_};
}

}  // namespace harrow::norms
