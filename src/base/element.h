// The kinds of number that a tensor can hold. All the tensors of one run have the same kind.
// A complex number is stored as its real part followed by its imaginary part. A *wide* number is
// the sum of two doubles: see tensor/wide/number.h.
#pragma once

#include <complex>
#include <cstdint>
#include <type_traits>

#include "base/error.h"
#include "base/units.h"

namespace harrow {

enum class ElementType : std::uint8_t { kComplex128, kFloat64, kWideComplex, kWideReal };

constexpr bool is_real(ElementType type) {
  return type == ElementType::kFloat64 || type == ElementType::kWideReal;
}

constexpr bool is_wide(ElementType type) {
  return type == ElementType::kWideComplex || type == ElementType::kWideReal;
}

constexpr ElementType in_double(ElementType type) {
  return is_real(type) ? ElementType::kFloat64 : ElementType::kComplex128;
}

constexpr ElementType in_wide(ElementType type) {
  return is_real(type) ? ElementType::kWideReal : ElementType::kWideComplex;
}

// For scaling and measuring, which take wide numbers as twice as many doubles.
constexpr ElementType as_plain_numbers(ElementType type) {
  return is_wide(type) ? in_double(type) : type;
}

constexpr Bytes size_of(ElementType type) {
  return (is_wide(type) ? 16 : 8) * (is_real(type) ? 1 : 2);
}

// In any precision.
constexpr double flops_per_multiply_add(ElementType type) {
  return is_real(type) ? 2 : 8;
}

// Calls `visit` with a zero of the C++ type: visit_element(type, [&]<class T>(T) { ... }).
template <class Visit>
decltype(auto) visit_element(ElementType type, Visit&& visit) {
  HARROW_CHECK(!is_wide(type));
  if (type == ElementType::kFloat64) return visit(double());
  return visit(std::complex<double>());
}

// Of the C++ type of an element: the type of its parts, and its ElementType.
template <class T>
using RealOf = decltype(std::real(T()));

template <class T>
inline constexpr ElementType kTypeOf =
    std::is_floating_point_v<T> ? ElementType::kFloat64 : ElementType::kComplex128;

// A real type takes the real part.
template <class To, class From>
To cast_element(From value) {
  if constexpr (is_real(kTypeOf<To>)) {
    return static_cast<To>(std::real(value));
  } else {
    return To(std::real(value), std::imag(value));
  }
}

}  // namespace harrow
