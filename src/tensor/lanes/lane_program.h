// A whole contraction of a small network, for several samples at once: one in each lane of a SIMD
// vector. No lane ever sees another, so a sample's bits depend neither on its neighbours nor on the
// vector's width.
//
// Memory is counted in *rows*, of one real number for each lane. A complex element takes two. Each
// tensor is preceded by kLaneHeadRows, which hold the exponent of each lane.
#pragma once

#include <cstdint>
#include <vector>

#include "base/element.h"

namespace harrow {

inline constexpr std::uint32_t kSamplesPerVector = 8;
inline constexpr std::uint32_t kLaneHeadRows = 2;

// In a step's two operands and its result.
struct LaneOffsets {
  std::uint32_t left = 0, right = 0, result = 0;

  LaneOffsets plus(const LaneOffsets& other, std::uint32_t times = 1) const {
    return {left + times * other.left, right + times * other.right, result + times * other.result};
  }
};

struct LaneLoop {
  std::uint32_t size = 1;
  LaneOffsets stride;
};

// result[batch, rows, columns] = the sum over terms of left[batch, rows, terms] times
// right[batch, terms, columns], within one tile.
struct LaneStep {
  LaneOffsets start;
  std::vector<LaneLoop> batch, rows, columns, terms;
  std::vector<LaneLoop> tiles;  // Of the same sizes in all steps of a pass.
};

struct LaneTensor {
  std::uint32_t start = 0;
  std::uint32_t rows = 0;
};

// Steps that each take the last one's result as their left operand, tile by tile. If there are
// several, all their right operands are levelled.
struct LanePass {
  std::vector<LaneStep> steps;
  LaneTensor result;
  bool levels = false;  // Scales the result's largest element to about 1 at once, and not on use.
  bool clears = false;  // The steps write only a diagonal of the result.
};

struct LaneProgram {
  ElementType element = ElementType::kFloat64;
  std::uint32_t rows = 0;
  std::vector<LaneTensor> leaves;  // Row-major. No pass overwrites them.
  LaneTensor one;                  // The scalar 1.
  std::vector<LanePass> passes;
  std::vector<LaneTensor> outputs;  // Row-major.
};

}  // namespace harrow
