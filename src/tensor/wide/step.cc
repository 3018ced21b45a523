#include "tensor/wide/step.h"

#include "tensor/noise.h"
#include "tensor/simd/simd.h"

namespace harrow::wide {
namespace {

// Smaller ones count as zero, lest their products with a row's squares underflow.
double square_at_level_of_one(double coefficient) {
  const double unit = power_of_two(-kMatrixLevelLog2);
  const double size = std::abs(coefficient) > 0x1p-200 / unit ? coefficient * unit : 0;
  return size * size;
}

Coefficient coefficient_at(std::span<const Stored> tensor, Location location) {
  const Stored& part = tensor[part_of(location)];
  const Number number = part.numbers[offset_of(location)];
  const double high = number.high * part.scale.excess * part.scale.most;
  return {high, number.low * part.scale.excess * part.scale.most, 4 * std::abs(high)};
}

}  // namespace

std::vector<Stored> read_with(std::span<const Part> parts, std::int64_t exp2) {
  std::vector<Stored> stored = as_stored(parts);
  for (std::size_t i = 0; i < parts.size(); ++i) {
    Scale<>& scale = stored[i].scale = scale_for(parts[i].magnitude, exp2);
    // Multiplying by zero would not raise the underflow flag where the part is read.
    scale.excess = std::max(scale.excess, std::numeric_limits<double>::min());
  }
  return stored;
}

std::vector<Stored> as_stored(std::span<const Part> parts) {
  std::vector<Stored> stored(parts.size());
  for (std::size_t i = 0; i < parts.size(); ++i) stored[i].numbers = parts[i].as<Number>();
  return stored;
}

Magnitude at_level_of_one(const Magnitude& magnitude) {
  const Magnitude level = levelled(magnitude);
  return with_exponent(level, level.exp2 + level_log2());
}

void list_numbers(const Span& span, std::size_t layout, std::uint64_t parts,
                  std::vector<Location>& into) {
  into.resize(span.count * parts);
  Odometer at(span.loops, span.first);
  for (std::uint64_t i = 0; i < into.size(); i += parts, at.advance()) {
    into[i] = in_numbers(at[layout], parts);
    into[i + parts - 1] = into[i] + parts - 1;
  }
}

void list_elements(const Span& span, std::size_t layout, std::uint64_t parts, Location start,
                   std::vector<Location>& into) {
  into.resize(span.count);
  Odometer at(span.loops, span.first);
  for (Location& location : into) {
    location = in_numbers(start + at[layout], parts);
    at.advance();
  }
}

std::uint64_t rows_for_matrices(std::uint64_t matrices, std::uint64_t terms,
                                std::uint64_t columns) {
  return divide_up(matrices * terms * (sizeof(double) + columns * sizeof(Coefficient)),
                   sizeof(Row));
}

Matrices matrices_at(Row* scratch, std::uint64_t matrices, std::uint64_t terms) {
  auto* const weights = reinterpret_cast<double*>(scratch);
  return {reinterpret_cast<Coefficient*>(weights + matrices * terms), weights};
}

double pack(std::span<const Stored> tensor, std::span<const Location> terms,
            std::span<const Location> columns, std::uint64_t parts, std::uint64_t number,
            Matrices& into) {
  const std::size_t length = columns.size() * parts;
  double* weights = into.weights + number * terms.size() * parts;
  Coefficient* row = into.coefficients + number * terms.size() * parts * length;
  double squares = 0;
  bool has_low_parts = false;
  for (const Location term : terms) {
    double weight = 0;
    for (const Location column : columns) {
      const Coefficient real = *row++ = coefficient_at(tensor, term + column);
      weight += square_at_level_of_one(real.high);
      has_low_parts |= real.low != 0;
      if (parts == 1) continue;
      const Coefficient imag = *row++ = coefficient_at(tensor, term + column + 1);
      weight += square_at_level_of_one(imag.high);
      has_low_parts |= imag.low != 0;
      row[length - 2] = {-imag.high, -imag.low, imag.offset};
      row[length - 1] = real;
    }
    row += (parts - 1) * length;
    weights = std::fill_n(weights, parts, weight);
    squares += weight;
  }
  into.has_low_parts |= has_low_parts;
  return squares;
}

double noise_of(const Dither& dither) {
  return dither.checks() ? kNoise * power_of_two(dither.loudness_log2) : 0;
}

bool cover_any_underflow(std::span<Row> rows, const Dither& dither, std::int64_t boost_log2) {
  if (!take_underflow_flag()) return false;
  if (!dither.checks()) return true;
  const double floor = kRange.floor * power_of_two(boost_log2);
  simd(ElementType::kFloat64).add_floor(std::as_writable_bytes(rows), floor, dither);
  take_underflow_flag();
  return true;
}

}  // namespace harrow::wide
