// OpenBLAS, with the kernel that this processor's features call for. It is our yardstick, the zgemm
// limit; a job uses it only for the small matrices of a search for eigenvalues. It is loaded on
// first use. Safe to call from several threads, as `harrow limit` does on every core.
#pragma once

#include <cstdint>
#include <string>

#include "base/units.h"

namespace harrow {

// A row-major matrix inside a larger one.
struct MatrixView {
  Complex* data = nullptr;
  std::uint64_t rows = 0, columns = 0, row_stride = 0;
};

// sum = scale * left * right + sum_scale * sum. With a sum_scale of 0, `sum` is not read.
void zgemm(double scale, const MatrixView& left, const MatrixView& right, double sum_scale,
           const MatrixView& sum);

// Any of its functions, among which are LAPACK's. Throws Error if it has none of that name.
void* blas_symbol(const char* name);

// Such as "SkylakeX". OPENBLAS_CORETYPE in the environment overrides our choice.
std::string blas_kernel_name();

// The flops a second of this thread, multiplying square matrices for about `duration`. Allocates
// 48 * size^2 bytes: the zgemm limit is defined with 1024, and 192 reads about the same in 1.7 MiB.
double measure_zgemm_rate(Seconds duration, std::uint64_t size = 1024);

}  // namespace harrow
