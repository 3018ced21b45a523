#include "plan/layout/mode_table.h"

#include "base/confinement.h"
#include "base/error.h"
#include "plan/geometry.h"
#include "plan/tunables.h"

namespace harrow::layout {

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
  heed_confinement();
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

}  // namespace harrow::layout
