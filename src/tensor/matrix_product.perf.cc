// The speed of add_product on blocks of several shapes, beside OpenBLAS's zgemm on the same ones.
// Both go round enough memory that no block is still in the L2 cache when its turn comes.
#include <fmt/format.h>

#include "tensor/blas.h"
#include "tensor/matrix_product.h"
#include "tensor/testing/reference.h"

namespace harrow::testing {
namespace {

constexpr std::uint64_t kRegionElements = 1 << 20;

struct Blocks {
  Part left, right, sum;
};

std::vector<Blocks> cut_blocks(const ProductShape& shape, std::span<Complex> memory) {
  const std::uint64_t most =
      std::max({shape.rows * shape.inner, shape.inner * shape.columns, shape.rows * shape.columns});
  std::vector<Blocks> all;
  for (std::uint64_t start = 0; start + most <= kRegionElements; start += most) {
    const auto part = [&](int region) {
      const auto bytes = as_writable_bytes(memory.subspan(region * kRegionElements + start, most));
      return Part{bytes.data(), normalize(shape.element, bytes)};
    };
    all.push_back({part(0), part(1), part(2)});
  }
  return all;
}

template <typename Multiply>
Seconds time_of(Multiply multiply) {
  const auto start = Clock::now();
  multiply();
  return Clock::now() - start;
}

void compare(const ProductShape& shape, std::span<Complex> memory) {
  std::vector<Blocks> all = cut_blocks(shape, memory);
  Workers workers(1);
  Seconds ours = Seconds::max(), blas = Seconds::max();
  std::size_t turn = 0;
  for (const auto end = Clock::now() + Seconds(0.4); Clock::now() < end;) {
    Blocks& mine = all[turn++ % all.size()];
    ours = std::min(ours,
                    time_of([&] { add_product(shape, mine.left, mine.right, mine.sum, workers); }));
    Blocks& theirs = all[turn++ % all.size()];
    blas =
        std::min(blas, time_of([&] {
                   zgemm(1, {theirs.left.as<Complex>(), shape.rows, shape.inner, shape.inner},
                         {theirs.right.as<Complex>(), shape.inner, shape.columns, shape.columns}, 1,
                         {theirs.sum.as<Complex>(), shape.rows, shape.columns, shape.columns});
                 }));
  }
  const double gigaflops = 8e-9 * shape.rows * shape.inner * shape.columns;
  fmt::print("{:>5} x{:>6} x{:>5}: {:5.1f} GFlop/s, zgemm {:5.1f}\n", shape.rows, shape.inner,
             shape.columns, gigaflops / ours.count(), gigaflops / blas.count());
}

}  // namespace
}  // namespace harrow::testing

int main() {
  using namespace harrow;
  testing::Random random(1);
  std::vector<Complex> memory = testing::random_values(3 * testing::kRegionElements, random);
  for (const ProductShape shape : {ProductShape{1, 125, 125, 375},
                                   {1, 375, 125, 125},
                                   {1, 256, 64, 256},
                                   {1, 300, 300, 300},
                                   {1, 1024, 1024, 1024},
                                   {1, 4000, 8, 16},
                                   {1, 16, 4000, 16},
                                   {1, 4, 16000, 2},
                                   {1, 1, 256, 256},
                                   {1, 1, 65536, 1}}) {
    testing::compare(shape, memory);
  }
}
