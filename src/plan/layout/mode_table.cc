#include "plan/layout/mode_table.h"

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/layout/tunables.h"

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
  if (largest_prime > 2)
    best = next_smooth(size, product, largest_prime == 3 ? 2 : largest_prime - 2);
  if (product > UINT64_MAX / largest_prime) return best;
  return std::min(best, next_smooth(size, product * largest_prime, largest_prime));
}

}  // namespace

std::uint64_t padded_size(std::uint64_t size) {
  if (is_smooth(size, layout::kLargestPrime)) return size;
  return next_smooth(size, 1, layout::kLargestPaddingPrime);
}

namespace layout {

double elements_of(const Modes& modes) {
  double elements = 1;
  for (Mode mode : modes) elements *= mode.size;
  return elements;
}

ModeTable::ModeTable(const Network& network, const Slicing& slicing) {
  std::vector<std::uint64_t> factors(network.sizes.size(), 1);
  for (const SlicedIndex& sliced : slicing) factors.at(sliced.index) *= sliced.factor;
  for (IndexId index = 0; index < factors.size(); ++index) {
    add_index(index, padded_size(network.sizes[index]), factors[index]);
  }

  sliced_ = sliced_on(network.output);
  open_slices_ = elements_of(sliced_);
  for (const SlicedIndex& sliced : slicing) {
    append(sliced_, spans_[sliced.index].begin, spans_[sliced.index].unsliced);
  }
}

void ModeTable::add_index(IndexId index, std::uint64_t size, std::uint64_t sliced_factor) {
  HARROW_CHECK(sliced_factor > 0 && size % sliced_factor == 0);
  std::uint64_t stride = size;
  const auto add_factors = [&](std::uint64_t number) {
    for (std::uint32_t prime = 2; number > 1; ++prime) {
      HARROW_CHECK(prime <= kLargestPrime);
      for (; number % prime == 0; number /= prime) {
        stride /= prime;
        modes_.push_back({static_cast<std::uint32_t>(modes_.size()), prime});
        origins_.push_back({index, stride});
      }
    }
    return static_cast<std::uint32_t>(modes_.size());
  };
  spans_.push_back({.begin = static_cast<std::uint32_t>(modes_.size()),
                    .unsliced = add_factors(sliced_factor),
                    .end = add_factors(size / sliced_factor)});
}

void ModeTable::append(Modes& modes, std::uint32_t begin, std::uint32_t end) const {
  if (begin == end || contains(modes, modes_[begin])) return;
  modes.insert(modes.end(), modes_.begin() + begin, modes_.begin() + end);
}

Modes ModeTable::modes_on(const Indices& axes) const {
  Modes modes;
  for (IndexId index : axes) append(modes, spans_[index].unsliced, spans_[index].end);
  return modes;
}

Modes ModeTable::sliced_on(const Indices& axes) const {
  Modes modes;
  for (IndexId index : axes) append(modes, spans_[index].begin, spans_[index].unsliced);
  return modes;
}

Program ModeTable::empty_program() const {
  return {.origins = origins_, .modes = modes_, .sliced = sliced_};
}

}  // namespace layout
}  // namespace harrow
