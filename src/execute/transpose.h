// Copies an array of doubles into another order of its axes.
#pragma once

#include <cstdint>
#include <vector>

#include "tensor/workers.h"

namespace harrow {

struct Transposition {
  struct Axis {
    std::uint64_t size = 1, from_stride = 0, to_stride = 0;  // In elements.
  };

  std::vector<Axis> axes;
  // The doubles of an element. An imaginary part is dropped, or is made as zero.
  std::uint32_t from_parts = 1, to_parts = 1;
};

void transpose(Transposition shape, const double* from, double* to, Workers& workers);

}  // namespace harrow
