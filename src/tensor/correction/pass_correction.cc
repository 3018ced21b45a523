#include "tensor/correction/pass_correction.h"

#include <cmath>

#include "base/hang_detection/tick.h"
#include "tensor/correction/operator_norm.h"
#include "tensor/passes/tile_tables.h"

namespace harrow {
namespace {

constexpr double kUnit = 0x1p-53;
constexpr double kUp = 1 + 0x1p-20;      // Covers terms of higher order, and the roundings here.
constexpr double kUnderflow = 0x1p-500;  // Covers squares that count as zero.
constexpr std::int64_t kMostShift = 400;
constexpr std::size_t kMostEntriesOfGram = 1024;

// Bounds the operator norm of the matrix of |real| + weight * |imaginary|, by Schur's test.
double norm_of_sizes(std::span<const Complex> matrix, std::size_t terms, double weight) {
  std::vector<double> of_terms(terms);
  double most = 0;
  for (std::size_t first = 0; first < matrix.size(); first += terms) {
    double of_column = 0;
    for (std::size_t k = 0; k < terms; ++k) {
      const Complex entry = matrix[first + k];
      const double size = std::abs(entry.real()) + weight * std::abs(entry.imag());
      of_column += size;
      of_terms[k] += size;
    }
    most = std::max(most, of_column);
  }
  return std::sqrt(most) * std::sqrt(std::ranges::max(of_terms));
}

// For the plain matrix, as [column][term], which is within `distance` of the wide one.
ExactOperand::Limits limits_of(std::span<const Complex> plain, std::size_t terms, double distance,
                               double error_of_wide) {
  double real_terms = 1, complex_terms = 1, squares = 0;
  for (std::size_t first = 0; first < plain.size(); first += terms) {
    double parts = 0, entries = 0;
    for (const Complex entry : plain.subspan(first, terms)) {
      parts += (entry.real() != 0) + (entry.imag() != 0);
      entries += entry != 0.0;
      squares += square_of(entry);
    }
    real_terms = std::max(real_terms, parts);
    complex_terms = std::max(complex_terms, entries);
  }
  const double sizes = norm_of_sizes(plain, terms, 1), of_three = norm_of_sizes(plain, terms, 3);
  const double norm =
      plain.size() <= kMostEntriesOfGram ? operator_norm_bound(plain, terms) : sizes;
  const double four = kUnit * ((real_terms - 1) * (sizes + norm) / 2 + sizes) + distance;
  const double three =
      kUnit * ((2 * complex_terms - 1) * (of_three + norm) / 2 + 2 * of_three + 4 * sizes) +
      distance;
  const double bias = error_of_wide + wide_error(terms) * (std::sqrt(squares) + distance) +
                      0x1p-49 * three + kUnderflow;
  return {(four + 2 * bias) * kUp, (three + 2 * bias) * kUp, bias * kUp};
}

std::size_t rows_of_matrix(const TileStep& step) {
  return divide_up(step.column_offsets.size(), kColumnsInRow) * step.inner;
}

}  // namespace

void ExactOperand::pack(const TileStep& step, const Part& plain) {
  std::call_once(once, [&] {
    const std::size_t terms = step.inner, columns = step.column_offsets.size();
    const std::int64_t shift = plain.magnitude.exp2 - exact.exp2;
    const double scale = power_of_two(std::clamp(shift, -kMostShift, kMostShift));
    rows.resize(starts.size() * iterations(step.matrices) * rows_of_matrix(step));
    wide::Row* next = rows.data();
    std::vector<Complex> matrix(columns * terms);
    for (const std::uint64_t start : starts) {
      Odometer first(step.matrices);
      for (std::uint64_t left = iterations(step.matrices); left > 0; --left, first.advance()) {
        hang_detection::tick();
        double squares = 0;
        for (std::size_t c = 0; c < columns; ++c) {
          for (std::size_t k = 0; k < terms; ++k) {
            const Location at = start + first[0] + step.column_offsets[c] + step.inner_offsets[k];
            const Complex entry = matrix[c * terms + k] = plain.as<Complex>()[at] * scale;
            wide::Row& row = next[c / kColumnsInRow * terms + k];
            for (const std::size_t part : {0, 1}) {
              const auto [high, low] = exact.numbers[2 * at + part];
              row.high[c % kColumnsInRow * 2 + part] = high;
              row.low[c % kColumnsInRow * 2 + part] = low;
              squares += square_of((part == 0 ? entry.real() : entry.imag()) - high - low);
            }
          }
        }
        const Limits own = limits_of(matrix, terms, std::sqrt(squares), exact.error);
        limits = {std::max(limits.plain, own.plain), std::max(limits.three, own.three),
                  std::max(limits.bias, own.bias)};
        next += rows_of_matrix(step);
      }
    }
    if (std::abs(shift) > kMostShift || !(exact.error < INFINITY)) limits.bias = INFINITY;
    exact.numbers = {};
  });
}

void ChunkCorrector::add_step(const TileStep& step, const Part& operand, std::int64_t packed_exp2,
                              bool is_three) {
  const StepCorrection& given = pass_.steps.at(steps_.size());
  ExactOperand& exact = *given.operand;
  exact.pack(step, {operand.data - given.start * sizeof(Complex), operand.magnitude});
  room_.fit(step.inner, step.column_offsets.size());

  const auto view = std::ranges::lower_bound(exact.starts, given.start) - exact.starts.begin();
  const std::int64_t shift = exact.exact.exp2 - packed_exp2;
  const auto exp2 = static_cast<double>(exact.exact.exp2 + exp2_);
  const double log2_error = std::log2(is_three ? exact.limits.three : exact.limits.plain) + exp2;
  const double log2_gain = std::max<double>(2 * (log2_error - given.log2_noise), -kMostShift);
  const double samples = step.multiply_adds / (step.inner * step.column_offsets.size());
  exp2_ += packed_exp2;
  steps_.push_back(
      {.sampler = {.scale = power_of_two(std::clamp(shift, -kMostShift, kMostShift)),
                   .least_weight = given.least_weight,
                   .gain = std::exp2(log2_gain) * kUp},
       .matrices = &exact.rows[view * iterations(step.matrices) * rows_of_matrix(step)],
       .rows_of_matrix = rows_of_matrix(step),
       .output_exp2 = exp2_,
       .log2_bias = std::abs(shift) > kMostShift
                        ? INFINITY
                        : std::log2(exact.limits.bias * std::sqrt(samples)) + exp2});
}

void ChunkCorrector::correct(std::size_t index, std::size_t first_matrix,
                             const RowProduct& product) {
  Step& step = steps_[index];
  step.sampler.matrices = step.matrices + first_matrix * step.rows_of_matrix;
  kernels_.correct(product, step.sampler, room_);
}

ChunkCorrector::~ChunkCorrector() {
  const std::lock_guard lock(pass_.mutex);
  for (std::size_t i = 0; i < steps_.size(); ++i) {
    const Step& step = steps_[i];
    if (step.sampler.most_squares == 0) continue;  // This thread had no tile.
    StepCorrection& report = pass_.steps[i];
    const double log2_largest =
        std::log2(step.sampler.largest_rounded) + static_cast<double>(step.output_exp2);
    report.log2_rounding = std::max(report.log2_rounding, log2_largest - 53);
    report.log2_bias =
        std::max(report.log2_bias, step.log2_bias + std::log2(step.sampler.most_squares) / 2);
  }
}

}  // namespace harrow
