#include "plan/index_factors.h"

#include <algorithm>

#include "plan/tunables.h"

namespace harrow {
namespace {

bool is_smooth(std::uint64_t number, std::uint64_t largest_prime) {
  for (std::uint64_t factor = 2; factor <= largest_prime && number > 1; ++factor) {
    while (number % factor == 0) number /= factor;
  }
  return number == 1;
}

// The least `product` * m that is at least `size`, where m has no prime above `largest_prime`.
std::uint64_t next_smooth(std::uint64_t size, std::uint64_t product, std::uint64_t largest_prime) {
  if (product >= size) return product;
  std::uint64_t best = UINT64_MAX;
  if (largest_prime > 2) {
    best = next_smooth(size, product, largest_prime == 3 ? 2 : largest_prime - 2);
  }
  if (product > UINT64_MAX / largest_prime) return best;
  return std::min(best, next_smooth(size, product * largest_prime, largest_prime));
}

}  // namespace

std::uint64_t padded_size(std::uint64_t size) {
  if (is_smooth(size, kLargestPrime)) return size;
  return next_smooth(size, 1, kLargestPaddingPrime);
}

}  // namespace harrow
