// The sums and the result of a job that gives environments (docs/formats/environments.md).
//
// Such a job has many *outputs*: the value, and then one for each leaf, shaped like that leaf.
// Every range's sum holds all of them whole, each row-major and starting in a chunk of its own.
// A sweep (plan/sweep/readings.h) has outputs too: its last reading, and then the others in order.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "execute/array_map.h"
#include "execute/range_sum.h"
#include "execute/sum_file.h"

namespace harrow {

// Output 0 is the value, and output k + 1 the environment of leaf k.
const Indices& axes_of_output(const Plan& plan, std::size_t output);

// Adds what one slice gives to one output. Each part is one block of `value`, or the whole of it.
// The output is zero off any diagonal of its leaf, and constant along the modes that `value` lacks.
class OutputAdder {
 public:
  OutputAdder(const Plan& plan, const ModesByIndex& modes_by_index, const SumLayout& layout,
              std::size_t output, const Value& value, std::uint64_t slice);

  // Real numbers for a complex sum are its real parts, unless they are said to be `imaginary`.
  void add(std::uint64_t block, ElementType type, const Part& part, RangeSum& sum,
           bool imaginary = false) const;

 private:
  const SumLayout& layout_;
  std::uint64_t first_chunk_;
  ArrayMap map_;
  Modes inner_;  // The output's modes that neither the slice nor the block fixes, in its order.
  ArrayMap::Place slice_start_;
  ArrayMap::Locator block_start_;
  ArrayMap::Locator target_;
  Projection source_;
};

// Writes the outputs one after the other, each with an exponent of its own.
ResultSummary write_outputs(const Plan& plan, const SumLayout& layout, RangeSum& total,
                            File& result);

// Ends their file with a table by which a client can tell them apart, and notes it in `summary`.
// In a sweep, each reading's verdict comes before that table.
void append_output_table(const Path& result_file, std::span<const Accuracy> accuracies,
                         ResultSummary& summary);

}  // namespace harrow
