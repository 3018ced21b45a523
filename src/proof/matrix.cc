#include "proof/matrix.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "base/units.h"
#include "proof/tunables.h"

namespace harrow::proof {
namespace {

using Vector = double __attribute__((vector_size(32), aligned(8), may_alias));
constexpr std::size_t kLanes = 4, kPatchRows = 6, kPatchColumns = 2 * kLanes;

const Vector* vectors(const double* numbers) {
  return reinterpret_cast<const Vector*>(numbers);
}

#ifdef __x86_64__
[[gnu::target("avx2,fma"), gnu::flatten]] void with_avx2(const auto& work) {
  work();
}
#endif

void with_wide_vectors(const auto& work) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return with_avx2(work);
#endif
  work();
}

double dot(std::span<const double> a, std::span<const double> b) {
  Vector even = {}, odd = {};
  std::size_t i = 0;
  for (; i + 2 * kLanes <= a.size(); i += 2 * kLanes) {
    even += vectors(&a[i])[0] * vectors(&b[i])[0];
    odd += vectors(&a[i])[1] * vectors(&b[i])[1];
  }
  even += odd;
  double sum = even[0] + even[1] + even[2] + even[3];
  for (; i < a.size(); ++i) sum += a[i] * b[i];
  return sum;
}

void add_multiple(std::span<double> sum, double factor, std::span<const double> term) {
  std::size_t i = 0;
  for (; i + kLanes <= sum.size(); i += kLanes)
    *reinterpret_cast<Vector*>(&sum[i]) += factor * *vectors(&term[i]);
  for (; i < sum.size(); ++i) sum[i] += factor * term[i];
}

// `panel` is [term, kPatchColumns].
void multiply_patch(const Matrix& left, const double* panel, Matrix& result, std::size_t row,
                    std::size_t column) {
  std::array<const double*, kPatchRows> factors{};
  for (std::size_t i = 0; i < kPatchRows; ++i)
    factors[i] = &left.entries[std::min(row + i, left.rows - 1) * left.columns];
  Vector sums[kPatchRows][2] = {};
  for (std::size_t term = 0; term < left.columns; ++term) {
    const Vector low = vectors(panel)[2 * term], high = vectors(panel)[2 * term + 1];
#pragma GCC unroll 6
    for (std::size_t i = 0; i < kPatchRows; ++i) {
      sums[i][0] += factors[i][term] * low;
      sums[i][1] += factors[i][term] * high;
    }
  }
  const std::size_t columns = std::min(kPatchColumns, result.columns - column);
#pragma GCC unroll 6
  for (std::size_t i = 0; i < kPatchRows; ++i) {
    if (row + i >= left.rows) break;
    const Vector patch_row[2] = {sums[i][0], sums[i][1]};
    std::memcpy(&result.row(row + i)[column], patch_row, columns * sizeof(double));
  }
}

}  // namespace

Matrix& Matrix::with_rows(std::size_t count) {
  HARROW_CHECK(count > 0 && entries.size() % count == 0);
  rows = count;
  columns = entries.size() / count;
  return *this;
}

double norm_above(std::span<const double> entries) {
  double squares = 0;
  with_wide_vectors([&] { squares = dot(entries, entries); });
  return std::sqrt(squares) * kSlack + kFloor;
}

int scale_down(std::span<double> entries, double size) {
  const int exp2 = std::ilogb(size);
  const double factor = std::ldexp(1.0, -exp2);
  if (exp2 != 0) {
    for (double& entry : entries) entry *= factor;
  }
  return exp2;
}

std::vector<double> permuted(std::span<const double> entries, const std::vector<std::size_t>& shape,
                             const std::vector<std::size_t>& order) {
  std::vector<std::size_t> strides(shape.size(), 1);
  for (std::size_t axis = shape.size(); axis-- > 1;)
    strides[axis - 1] = strides[axis] * shape[axis];
  // The offsets of the leading axes, and of enough of the last ones to fill a loop.
  std::vector<std::size_t> outer{0}, inner{0};
  for (std::size_t place = order.size(); place-- > 0;) {
    auto& offsets = inner.size() * inner.size() < entries.size() ? inner : outer;
    const std::size_t count = offsets.size(), axis = order[place];
    offsets.resize(count * shape[axis]);
    for (std::size_t i = count; i < offsets.size(); ++i)
      offsets[i] = offsets[i - count] + strides[axis];
  }
  std::vector<double> result(entries.size());
  double* next = result.data();
  for (const std::size_t first : outer) {
    for (const std::size_t offset : inner) *next++ = entries[first + offset];
  }
  return result;
}

Matrix transposed(const Matrix& matrix) {
  Matrix result(matrix.columns, matrix.rows);
  for (std::size_t first = 0; first < matrix.rows; first += kPatchColumns) {
    const std::size_t end = std::min(matrix.rows, first + kPatchColumns);
    for (std::size_t j = 0; j < matrix.columns; ++j) {
      for (std::size_t i = first; i < end; ++i)
        result.entries[j * matrix.rows + i] = matrix.entries[i * matrix.columns + j];
    }
  }
  return result;
}

Matrix product(const Matrix& left, const Matrix& right, Workers& workers) {
  HARROW_CHECK(left.columns == right.rows);
  Matrix result(left.rows, right.columns);
  if (result.entries.empty() || left.columns == 0) return result;
  const std::size_t panels = divide_up(right.columns, kPatchColumns);
  Matrix packed(panels, right.rows * kPatchColumns);
  for (std::size_t term = 0; term < right.rows; ++term) {
    for (std::size_t j = 0; j < right.columns; ++j) {
      packed.row(j / kPatchColumns)[term * kPatchColumns + j % kPatchColumns] =
          right.entries[term * right.columns + j];
    }
  }
  const std::size_t task_rows =
      kPatchRows *
      static_cast<std::size_t>(std::max(
          4.0, kMultiplyAddsPerTask / static_cast<double>(kPatchRows * right.entries.size())));
  workers.for_each(divide_up(left.rows, task_rows), [&](std::uint64_t task) {
    hang_detection::tick();
    with_wide_vectors([&] {
      const std::size_t end = std::min(left.rows, (task + 1) * task_rows);
      for (std::size_t panel = 0; panel < panels; ++panel) {
        for (std::size_t row = task * task_rows; row < end; row += kPatchRows)
          multiply_patch(left, packed.row(panel).data(), result, row, panel * kPatchColumns);
      }
    });
  });
  return result;
}

double error_of_product(const Matrix& left, const Matrix& right) {
  return static_cast<double>(left.columns) * kUnitRoundoff * kSlack * norm_above(left.entries) *
             norm_above(right.entries) +
         kFloor;
}

Matrix orthonormal_rows(Matrix rows) {
  const double weakest = kWeakestDirection * norm_above(rows.entries);
  std::size_t kept = 0;
  with_wide_vectors([&] {
    for (std::size_t i = 0; i < rows.rows; ++i) {
      hang_detection::tick();
      const std::span<double> row = rows.row(i);
      for (int pass = 0; pass < 2; ++pass) {
        for (std::size_t j = 0; j < kept; ++j)
          add_multiple(row, -dot(row, rows.row(j)), rows.row(j));
      }
      const double length = std::sqrt(dot(row, row));
      if (!(length > weakest)) continue;
      std::ranges::transform(row, rows.row(kept++).begin(),
                             [inverse = 1 / length](double entry) { return entry * inverse; });
    }
  });
  rows.rows = kept;
  rows.entries.resize(kept * rows.columns);
  return rows;
}

// For N without negative entries and any positive v, no eigenvalue of N exceeds the largest
// (N v)_i / v_i (Collatz and Wielandt). Here N is the sizes' transpose times the sizes.
double operator_norm_of_sizes(const Matrix& matrix) {
  Matrix sizes = matrix;
  for (double& entry : sizes.entries) entry = std::abs(entry);
  std::vector<double> guess(sizes.columns, 1);
  double least = norm_above(sizes.entries);
  for (int iteration = 0; iteration < kPowerIterations; ++iteration) {
    std::vector<double> image(sizes.columns, kFloor);
    with_wide_vectors([&] {
      for (std::size_t i = 0; i < sizes.rows; ++i)
        add_multiple(image, dot(sizes.row(i), guess), sizes.row(i));
    });
    const double largest = std::ranges::max(image);
    double ratio = 0;
    for (std::size_t j = 0; j < image.size(); ++j) {
      ratio = std::max(ratio, image[j] / guess[j]);
      guess[j] = image[j] / largest + kLeastGuess;
    }
    least = std::min(least, std::sqrt(ratio) * kSlack);
  }
  return least;
}

}  // namespace harrow::proof
