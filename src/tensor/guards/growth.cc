#include "tensor/guards/growth.h"

#include <cmath>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/dither.h"
#include "tensor/loops.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/scaling.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// A start with a thousandth of its norm along the largest singular vector gives half of its value.
constexpr int kPowerIterations = 5;

// Of the largest of some matrices [matrix, column, term], whose entries are at most about 1.
double largest_singular_value(std::span<const std::complex<float>> matrices, std::uint64_t columns,
                              std::uint64_t terms) {
  const auto times = [](Complex a, Complex b) {  // The library's also looks for infinities.
    return Complex(a.real() * b.real() - a.imag() * b.imag(),
                   a.real() * b.imag() + a.imag() * b.real());
  };
  std::vector<Complex> vector(matrices.size() / columns), next(vector.size());
  for (std::size_t i = 0; i < next.size(); ++i)
    next[i] = static_cast<double>(static_cast<std::int64_t>(Dither().at(i).seed));
  for (int done = 0;; ++done) {
    double squares = 0;
    for (const Complex entry : next) squares += square_of(entry);
    if (done == kPowerIterations || squares == 0) return std::sqrt(std::sqrt(squares));
    const double scale = 1 / std::sqrt(squares);
    for (std::size_t i = 0; i < next.size(); ++i) vector[i] = std::exchange(next[i], 0) * scale;
    const std::complex<float>* row = matrices.data();
    for (std::uint64_t first = 0; first < vector.size(); first += terms) {
      for (std::uint64_t column = 0; column < columns; ++column, row += terms) {
        Complex sum;
        for (std::uint64_t k = 0; k < terms; ++k) sum += times(row[k], vector[first + k]);
        for (std::uint64_t k = 0; k < terms; ++k) next[first + k] += times(std::conj(row[k]), sum);
      }
    }
  }
}

// An operand that is too large for a tile gets its Frobenius norm.
template <class T>
double growth_of_step_log2(const RunStep& step, const Modes& batch, const Part& operand) {
  const std::int64_t level = exponent_of(operand.magnitude.largest);
  const double scale = power_of_two(-level);
  const Layout layout{step.operand, step.strides};
  const Modes fresh = without(without(step.operand, step.summed), batch);
  const bool is_small = volume(step.operand) <= kTileOperandElements;
  const Loops loops = loops_over(
      is_small ? followed_by(followed_by(batch, fresh), step.summed) : step.operand, {&layout});
  std::vector<std::complex<float>> matrices(is_small ? iterations(loops) : 0);
  double squares = 0;
  Odometer at(loops);
  for (std::uint64_t i = 0, end = iterations(loops); i < end; ++i, at.advance()) {
    hang_detection::tick();
    const Complex entry = Complex(operand.as<T>()[at[0]]) * scale;
    squares += square_of(entry);
    if (is_small) matrices[i] = entry;
  }
  constexpr double kLeastInFloats = 0x1p-100;
  const double norm = is_small
                          ? largest_singular_value(matrices, volume(fresh), volume(step.summed))
                          : std::sqrt(squares);
  return std::log2(norm + kLeastInFloats) + static_cast<double>(level + operand.magnitude.exp2);
}

}  // namespace

double Growth::log2(std::size_t first, std::size_t end, std::span<const Part> operands) const {
  const std::lock_guard lock(mutex_);
  if (steps_.empty()) {
    Modes modes = without(shape_.input, shape_.summed_first);
    for (const RunStep& step : shape_.steps) {
      steps_.push_back({without(shared_with(step.operand, modes), step.summed)});
      harrow::apply(step, modes);
    }
  }
  double growth = 0;
  for (std::size_t i = first; i < end; ++i) {
    Step& known = steps_[i];
    if (known.operand != operands[i].data) {
      known.log2 = visit_element(shape_.element, [&]<class T>(T) {
        return growth_of_step_log2<T>(shape_.steps[i], known.batch, operands[i]);
      });
      known.operand = operands[i].data;
    }
    growth += known.log2;
  }
  return growth;
}

void Growth::forget() {
  for (Step& step : steps_) step.operand = nullptr;
}

}  // namespace harrow
