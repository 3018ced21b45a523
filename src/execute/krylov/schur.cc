#include "execute/krylov/schur.h"

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "tensor/blas.h"

namespace harrow::krylov {
namespace {

// Fortran takes every argument by its address, and then the length of each of the two letters.
template <typename... Arguments>
void call_lapack(const char* name, const char* first, const char* second, Arguments*... arguments) {
  static std::mutex mutex;  // The serial OpenBLAS is not safe for threads: see tensor/blas.cc.
  const std::lock_guard lock(mutex);
  using Function = void(const char*, const char*, Arguments*..., std::size_t, std::size_t);
  reinterpret_cast<Function*>(blas_symbol(name))(first, second, arguments..., 1, 1);
}

// A real Schur form as LAPACK has it, for as long as this lives.
struct RealForm {
  explicit RealForm(Schur& schur) : schur(schur) {
    for (const Complex entry : schur.triangle.entries) triangle.push_back(entry.real());
    for (const Complex entry : schur.vectors.entries) vectors.push_back(entry.real());
  }
  RealForm(const RealForm&) = delete;
  RealForm& operator=(const RealForm&) = delete;
  ~RealForm() {
    std::ranges::copy(triangle, schur.triangle.entries.begin());
    std::ranges::copy(vectors, schur.vectors.entries.begin());
    for (std::size_t i = 0; i < real.size(); ++i) schur.values[i] = {real[i], imag[i]};
  }

  Schur& schur;
  std::vector<double> triangle, vectors;
  std::vector<double> real = std::vector<double>(schur.values.size()), imag = real;
};

}  // namespace

Matrix Matrix::identity(std::uint32_t size) {
  Matrix matrix{size, size};
  for (std::uint32_t i = 0; i < size; ++i) matrix(i, i) = 1;
  return matrix;
}

Matrix Matrix::part(std::uint32_t row, std::uint32_t column, std::uint32_t height,
                    std::uint32_t width) const {
  HARROW_CHECK(row + height <= rows && column + width <= columns);
  Matrix part{height, width};
  for (std::uint32_t j = 0; j < width; ++j) {
    for (std::uint32_t i = 0; i < height; ++i) part(i, j) = (*this)(row + i, column + j);
  }
  return part;
}

void Matrix::put(std::uint32_t row, std::uint32_t column, const Matrix& part) {
  HARROW_CHECK(row + part.rows <= rows && column + part.columns <= columns);
  for (std::uint32_t j = 0; j < part.columns; ++j) {
    for (std::uint32_t i = 0; i < part.rows; ++i) (*this)(row + i, column + j) = part(i, j);
  }
}

Matrix operator*(const Matrix& left, const Matrix& right) {
  HARROW_CHECK(left.columns == right.rows);
  Matrix product{left.rows, right.columns};
  for (std::uint32_t j = 0; j < right.columns; ++j) {
    for (std::uint32_t k = 0; k < left.columns; ++k) {
      for (std::uint32_t i = 0; i < left.rows; ++i) product(i, j) += left(i, k) * right(k, j);
    }
  }
  return product;
}

Schur::Schur(Matrix matrix, bool is_real)
    : is_real(is_real),
      triangle(std::move(matrix)),
      vectors{triangle.rows, triangle.rows},
      values(triangle.rows) {
  int size = static_cast<int>(values.size()), room = 4 * size, unused = 0, failure = 0;
  if (size == 0) return;
  std::vector<double> reals(room);
  if (is_real) {
    RealForm form(*this);
    call_lapack("dgees_", "V", "N", &unused, &size, form.triangle.data(), &size, &unused,
                form.real.data(), form.imag.data(), form.vectors.data(), &size, reals.data(), &room,
                &unused, &failure);
  } else {
    std::vector<Complex> work(room);
    call_lapack("zgees_", "V", "N", &unused, &size, triangle.entries.data(), &size, &unused,
                values.data(), vectors.entries.data(), &size, work.data(), &room, reals.data(),
                &unused, &failure);
  }
  if (failure != 0) throw Error("LAPACK found no Schur form of a matrix of {} rows", size);
}

std::uint32_t Schur::bring_forward(const std::vector<std::uint32_t>& chosen) {
  if (chosen.empty()) return 0;
  int size = static_cast<int>(values.size()), one = 1, count = 0, unused = 0, failure = 0;
  std::vector<int> flags(size);
  for (const std::uint32_t place : chosen) flags.at(place) = 1;
  double condition = 0;
  if (is_real) {
    RealForm form(*this);
    std::vector<double> work(size);
    call_lapack("dtrsen_", "N", "V", flags.data(), &size, form.triangle.data(), &size,
                form.vectors.data(), &size, form.real.data(), form.imag.data(), &count, &condition,
                &condition, work.data(), &size, &unused, &one, &failure);
  } else {
    std::vector<Complex> work(size);
    call_lapack("ztrsen_", "N", "V", flags.data(), &size, triangle.entries.data(), &size,
                vectors.entries.data(), &size, values.data(), &count, &condition, &condition,
                work.data(), &size, &failure);
  }
  HARROW_CHECK(failure >= 0 && count > 0);
  return std::max<std::uint32_t>(count, partner(count - 1) + 1);
}

std::uint32_t Schur::partner(std::uint32_t place) const {
  if (place > 0 && triangle(place, place - 1) != 0.0) return place - 1;
  return place + 1 < values.size() && triangle(place + 1, place) != 0.0 ? place + 1 : place;
}

}  // namespace harrow::krylov
