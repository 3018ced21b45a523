#include "tensor/blas.h"

#include <dlfcn.h>

#include <cstdlib>
#include <limits>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "tensor/matrix_product.h"

namespace harrow {
namespace {

// OpenBLAS goes by the processor's model number, and takes one newer than itself for a Pentium 4.
// We tell it before main(), while no other thread can be reading the environment.
[[gnu::constructor]] void choose_kernel() {
#if defined(__x86_64__)
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw")) {
    setenv("OPENBLAS_CORETYPE", "SkylakeX", /*overwrite=*/0);
  } else if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    setenv("OPENBLAS_CORETYPE", __builtin_cpu_is("amd") ? "Zen" : "Haswell", /*overwrite=*/0);
  }
#endif
}

void* library() {
  static void* const handle = [] {
    void* opened = dlopen(HARROW_OPENBLAS, RTLD_LAZY | RTLD_LOCAL);
    if (!opened) throw Error("cannot load OpenBLAS ({}); install libopenblas0-serial", dlerror());
    return opened;
  }();
  return handle;
}

template <typename Function>
Function* find(const char* name) {
  return reinterpret_cast<Function*>(blas_symbol(name));
}

int narrow(std::uint64_t size) {
  HARROW_CHECK(size <= static_cast<std::uint64_t>(std::numeric_limits<int>::max()));
  return static_cast<int>(size);
}

std::mutex buffers_mutex;

}  // namespace

void* blas_symbol(const char* name) {
  void* symbol = dlsym(library(), name);
  if (!symbol) throw Error("{} has no function {}", HARROW_OPENBLAS, name);
  return symbol;
}

// The serial OpenBLAS hands out its packing buffers without a lock, so two threads can be given the
// same one, and both products come out wrong. The program exports these two functions, which take
// the place of the library's own and call them under a lock.
extern "C" void* blas_memory_alloc(int position) {
  static const auto unlocked = find<void*(int)>("blas_memory_alloc");
  const std::lock_guard lock(buffers_mutex);
  return unlocked(position);
}

extern "C" void blas_memory_free(void* buffer) {
  static const auto unlocked = find<void(void*)>("blas_memory_free");
  const std::lock_guard lock(buffers_mutex);
  unlocked(buffer);
}

void zgemm(double scale, const MatrixView& left, const MatrixView& right, double sum_scale,
           const MatrixView& sum) {
  constexpr int kRowMajor = 101, kNotTransposed = 111;
  static const auto cblas_zgemm =
      find<void(int, int, int, int, int, int, const Complex*, const Complex*, int, const Complex*,
                int, const Complex*, Complex*, int)>("cblas_zgemm");
  const Complex alpha = scale, beta = sum_scale;
  cblas_zgemm(kRowMajor, kNotTransposed, kNotTransposed, narrow(sum.rows), narrow(sum.columns),
              narrow(left.columns), &alpha, left.data, narrow(left.row_stride), right.data,
              narrow(right.row_stride), &beta, sum.data, narrow(sum.row_stride));
}

std::string blas_kernel_name() {
  return find<char*()>("openblas_get_corename")();
}

double measure_zgemm_rate(Seconds duration, std::uint64_t size) {
  std::vector<Complex> elements(3 * size * size);
  for (std::size_t i = 0; i < elements.size(); ++i) elements[i] = std::polar(1.0, 0.7 * i);
  const auto matrix = [&](int index) {
    return MatrixView{&elements[index * size * size], size, size, size};
  };
  const auto multiply = [&] { zgemm(1, matrix(0), matrix(1), 0, matrix(2)); };
  multiply();  // Loads the library and touches its buffer.

  const Clock::time_point start = Clock::now();
  double products = 0;
  do {
    multiply();
    ++products;
  } while (Clock::now() - start < duration);
  return kFlopsPerMultiplyAdd * products * size * size * size /
         Seconds(Clock::now() - start).count();
}

}  // namespace harrow
