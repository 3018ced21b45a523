// For tests and benchmarks: dense tensors in long double, a naive contraction to compare with, and
// a run with all its memory.
#pragma once

#include <complex>
#include <map>
#include <random>

#include "base/pool.h"
#include "tensor/loops.h"
#include "tensor/run.h"

namespace harrow::testing {

using Precise = std::complex<long double>;
using Random = std::mt19937_64;

struct Reference {
  Modes modes;
  std::vector<Precise> values;
};

// Calls visit(offsets) for each choice of the digits of `modes`, with one offset for each layout.
template <typename Visit>
void for_each_element(const Modes& modes, const std::array<Layout, 3>& layouts, Visit visit) {
  std::vector<Locations> strides;
  for (Mode mode : modes) {
    strides.push_back({layouts[0].stride(mode), layouts[1].stride(mode), layouts[2].stride(mode)});
  }
  const auto descend = [&](auto& self, std::size_t depth, Locations at) -> void {
    if (depth == modes.size()) return visit(at);
    for (std::uint32_t digit = 0; digit < modes[depth].size; ++digit) {
      self(self, depth + 1, at);
      for (int i = 0; i < 3; ++i) at[i] += strides[depth][i];
    }
  };
  descend(descend, 0, {});
}

inline Reference contract(const Reference& left, const Reference& right, const Modes& output) {
  Reference result{output, std::vector<Precise>(volume(output))};
  for_each_element(followed_by(left.modes, without(right.modes, left.modes)),
                   {Layout::dense(left.modes), Layout::dense(right.modes), Layout::dense(output)},
                   [&](const Locations& at) {
                     result.values[at[2]] += left.values[at[0]] * right.values[at[1]];
                   });
  return result;
}

inline std::vector<Complex> random_values(std::uint64_t count, Random& random) {
  std::uniform_real_distribution<double> uniform(-1, 1);
  std::vector<Complex> values(count);
  for (Complex& value : values) value = {uniform(random), uniform(random)};
  return values;
}

inline Precise true_value(const Part& part, std::uint64_t offset) {
  if (part.data[offset] == Complex()) return 0;
  return Precise(part.data[offset]) * std::ldexp(1.0L, part.magnitude.exp2);
}

inline std::vector<Precise> true_values(std::span<const Part> parts, std::uint64_t elements) {
  std::vector<Precise> values;
  for (const Part& part : parts) {
    for (std::uint64_t i = 0; i < elements / parts.size(); ++i) {
      values.push_back(true_value(part, i));
    }
  }
  return values;
}

// The largest difference over the largest expected value. NaN counts as infinite.
inline double difference(const std::vector<Precise>& actual, const std::vector<Precise>& expected) {
  long double error = 0, largest = 0;
  for (std::size_t i = 0; i < expected.size(); ++i) {
    const long double gap = std::abs(actual[i] - expected[i]);
    error = std::isnan(gap) ? INFINITY : std::max(error, gap);
    largest = std::max(largest, std::abs(expected[i]));
  }
  return error == 0 ? 0 : error / largest;
}

inline RunStep dense_step(const Modes& operand, const Modes& summed) {
  return {operand, Layout::dense(operand).strides, summed};
}

// A run whose tensors are each in one part, with the memory to execute it.
class WholeRun {
 public:
  WholeRun(const RunShape& shape, const std::vector<std::vector<Complex>>& tensors,
           unsigned threads = 1)
      : run_(shape, threads),
        workers_(threads),
        pool_(run_cost(shape, threads).workspace_elements, room_for(tensors, shape.output)),
        result_(pool_.allocate(volume(shape.output))) {
    for (const std::vector<Complex>& tensor : tensors) {
      Allocation& place = tensors_.emplace_back(pool_.allocate(tensor.size()));
      place.copy_from(tensor.data());
      parts_.push_back({place.data(), normalize({place.data(), tensor.size()})});
    }
  }

  // The input is the first tensor, and the others are the operands.
  Part execute() {
    Part output{result_.data()};
    run_.execute(std::span(parts_).first(1), std::span(parts_).subspan(1), {&output, 1},
                 pool_.planned(), workers_);
    return output;
  }

 private:
  static std::uint64_t room_for(const std::vector<std::vector<Complex>>& tensors,
                                const Modes& output) {
    std::uint64_t elements = round_up(volume(output), Pool::kGrain);
    for (const auto& tensor : tensors) elements += round_up(tensor.size(), Pool::kGrain);
    return elements;
  }

  Run run_;
  Workers workers_;
  Pool pool_;
  Allocation result_;
  std::vector<Allocation> tensors_;
  std::vector<Part> parts_;
};

}  // namespace harrow::testing
