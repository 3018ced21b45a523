// All the products of one step on a tile or a chunk, for each instruction set.
//
// They read their rows through a table, where the dense kernels would need a copy. They add the
// same terms in the same order as those.
#pragma once

#include "tensor/lift.h"
#include "tensor/sectors/line_requests.h"
#include "tensor/sectors/tables.h"

namespace harrow::sectors {

// The last two are those of tensor/lift.h, and the last needs complex numbers with random phases.
enum class Sums : std::uint8_t { kPlain, kLifted, kTurned };

// For each product in turn: output[g][c] = the sum over k of rows[sources[g][k]] * matrix[c][k].
struct StepCall {
  const Row* rows = nullptr;
  const RowNumber* sources = nullptr;
  std::span<const Product> products;
  const std::byte* elements = nullptr;  // Of the packed operand.
  Row* output = nullptr;
  Role role = Role::kAnswer;  // It decides on the stretches of long sums.
  Lift* lift = nullptr;
  LineRequests* requests = nullptr;
};

// Those of a type multiply by an operand of that type. Each returns the end of what it wrote.
struct StepKernels {
  Row* (*multiply_plainly)(const StepCall& call);
  // As in tensor/lift.h. Null without FMA. The second needs complex numbers with random phases.
  Row* (*multiply_lifted)(const StepCall& call);
  Row* (*multiply_turned)(const StepCall& call);
  // As SimdKernels::weigh.
  WeighedRows (*weigh)(const Row* rows, const RowNumber* sources, std::size_t groups,
                       std::span<const double> weights);
  // As SimdKernels::measure.
  Extent (*measure)(std::span<const Row> rows);
};

const StepKernels& step_kernels(ElementType type);

}  // namespace harrow::sectors
