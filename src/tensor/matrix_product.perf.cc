// The speed of add_product on blocks of several sizes, and the private memory that BLAS takes.
#include <fmt/format.h>

#include <fstream>

#include "tensor/blas.h"
#include "tensor/matrix_product.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

std::int64_t private_kib() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "RssAnon:") continue;
  std::int64_t kib = 0;
  status >> kib;
  return kib;
}

double best_rate(const ProductShape& shape, std::span<Complex> memory) {
  const std::uint64_t third = memory.size() / 3;
  const Part left{&memory[0], normalize(memory.first(third))};
  const Part right{&memory[third], normalize(memory.subspan(third, third))};
  Part sum{&memory[2 * third]};
  Workers workers(1);
  Seconds best = Seconds::max();
  for (const auto end = Clock::now() + Seconds(0.3); Clock::now() < end;) {
    const auto start = Clock::now();
    add_product(shape, left, right, sum, workers);
    best = std::min<Seconds>(best, Clock::now() - start);
  }
  return 8.0 * shape.rows * shape.inner * shape.columns / best.count();
}

}  // namespace
}  // namespace harrow::testing

int main() {
  using namespace harrow;
  testing::Random random(1);
  std::vector<Complex> memory = testing::random_values(3 << 21, random);
  const std::int64_t before = testing::private_kib();
  const std::string kernel = blas_kernel_name();
  fmt::print("{} kernel, {} KiB to load\n", kernel, testing::private_kib() - before);
  for (const ProductShape shape : {ProductShape{1, 100, 100, 100},
                                   {1, 200, 200, 200},
                                   {1, 300, 300, 300},
                                   {1, 1024, 1024, 1024},
                                   {1, 4000, 256, 500},
                                   {1, 500, 256, 4000}}) {
    const double rate = testing::best_rate(shape, memory);
    fmt::print("{:>5} x{:>5} x{:>5}: {:5.1f} GFlop/s, {} KiB so far\n", shape.rows, shape.inner,
               shape.columns, rate / 1e9, testing::private_kib() - before);
  }
}
