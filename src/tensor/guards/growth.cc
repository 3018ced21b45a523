#include "tensor/guards/growth.h"

#include <array>
#include <cmath>

#include "base/hang_detection/tick.h"
#include "tensor/loops.h"
#include "tensor/scaling.h"

namespace harrow {
namespace {

// An operand of up to so many elements is multiplied by its adjoint.
constexpr std::uint64_t kMostSquaredElements = 256;

// The largest sum of a row of the matrix times its adjoint, on its shorter side (Gershgorin).
double bound_on_eigenvalues(std::span<const Complex> matrix, std::uint64_t terms) {
  const std::uint64_t columns = matrix.size() / terms;
  const std::uint64_t lines = std::min(terms, columns), length = matrix.size() / lines;
  const std::uint64_t across = terms < columns ? 1 : terms, along = terms < columns ? terms : 1;
  std::array<double, 16> sums{};
  static_assert(sums.size() * sums.size() >= kMostSquaredElements);
  for (std::uint64_t i = 0; i < lines; ++i) {
    for (std::uint64_t j = 0; j <= i; ++j) {
      double real = 0, imag = 0;
      for (std::uint64_t k = 0; k < length; ++k) {
        const Complex a = matrix[i * across + k * along], b = matrix[j * across + k * along];
        real += a.real() * b.real() + a.imag() * b.imag();
        imag += a.imag() * b.real() - a.real() * b.imag();
      }
      sums[i] += std::abs(real) + std::abs(imag);
      if (j < i) sums[j] += std::abs(real) + std::abs(imag);
    }
  }
  return std::ranges::max(sums);
}

// Modes that the step shares and keeps count as columns, which only makes the bound larger.
template <class T>
double growth_of_step_log2(const RunStep& step, const Part& operand) {
  const std::int64_t level = exponent_of(operand.magnitude.largest);
  const double scale = power_of_two(-level);
  const Layout layout{step.operand, step.strides};
  const Loops loops =
      loops_over(followed_by(without(step.operand, step.summed), step.summed), {&layout});
  const std::uint64_t elements = iterations(loops);
  std::array<Complex, kMostSquaredElements> matrix;
  double squares = 0;
  Odometer at(loops);
  for (std::uint64_t i = 0; i < elements; ++i, at.advance()) {
    hang_detection::tick();
    const Complex entry = Complex(operand.as<T>()[at[0]]) * scale;
    squares += square_of(entry);
    matrix[i % matrix.size()] = entry;
  }
  if (elements <= matrix.size()) {
    squares =
        std::min(squares, bound_on_eigenvalues({matrix.data(), elements}, volume(step.summed)));
  }
  constexpr double kVanishedSquares = 0x1p-900;
  return std::log2(squares + kVanishedSquares) / 2 +
         static_cast<double>(level + operand.magnitude.exp2);
}

}  // namespace

double rough_growth_log2(std::span<const RunStep> steps, std::span<const Part> operands) {
  double growth = 0;
  for (std::size_t i = 0; i < steps.size(); ++i) {
    const Magnitude& magnitude = operands[i].magnitude;
    growth +=
        norm_log2({.exp2 = magnitude.exp2, .rms = magnitude.largest}, 2 * volume(steps[i].operand));
  }
  return growth;
}

double growth_log2(ElementType element, std::span<const RunStep> steps,
                   std::span<const Part> operands) {
  return visit_element(element, [&]<class T>(T) {
    double growth = 0;
    for (std::size_t i = 0; i < steps.size(); ++i) {
      growth += growth_of_step_log2<T>(steps[i], operands[i]);
    }
    return growth;
  });
}

double norm_log2(const Magnitude& magnitude, std::uint64_t elements) {
  return std::log2(magnitude.rms * std::sqrt(static_cast<double>(elements))) +
         static_cast<double>(magnitude.exp2);
}

}  // namespace harrow
