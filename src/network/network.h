// The structure of a tensor network, without its values.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/element.h"
#include "network/memory_budget.h"

namespace harrow {

// Indices are numbered from 0, and each is on some tensor.
using IndexId = std::uint32_t;
using Indices = std::vector<IndexId>;

// An index may be on any number of tensors, repeated on one, or in the output. One that is not in
// the output is summed over. There is at least one tensor.
struct Network {
  std::vector<Indices> inputs;       // By tensor: the index on each of its axes.
  Indices output;                    // Distinct, and each on some tensor.
  std::vector<std::uint64_t> sizes;  // By index; at least 1.
  std::vector<std::string> labels;   // By index: what the user called it.
  // Doubles, until it is planned in wide numbers. It is real if no value has an imaginary part.
  ElementType element = ElementType::kComplex128;
  // The tensors that came in Fortran order, whose axes are listed here last to first.
  std::vector<std::uint32_t> reversed;
  // Open indices whose values belong to one problem, on however many tensors they lie.
  Indices joint;
  // Its values are samples (samples.h). It is not summed over, though the output may lack it.
  std::optional<IndexId> sample_index;
  // Its writer wants no wide arithmetic, as when its entries were rounded from other numbers.
  bool doubles_only = false;

  static constexpr std::size_t kFirstFields = 6;
};

// Of an array with these axes.
double count_elements(const Network& network, const Indices& axes);

// Leaves are numbered from 0, and each step's result takes the next number.
using SsaPath = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

// Reads {"inputs", "output", "size_dict"}, and "joint", "sample_index" and "doubles_only" if they
// are there. Labels are strings or integers; other keys are ignored. Throws Refused, naming the
// tensor or the index at fault.
Network parse_network(std::string_view json, MemoryBudget budget = MemoryBudget());

}  // namespace harrow
