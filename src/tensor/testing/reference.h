// For tests and benchmarks: dense tensors in long double, a naive contraction to compare with, and
// a run with all its memory.
#pragma once

#include <complex>
#include <map>
#include <random>

#include "tensor/loops.h"
#include "tensor/run.h"
#include "tensor/simd/simd.h"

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

inline constexpr ElementType kAllTypes[] = {ElementType::kComplex128, ElementType::kFloat64};

// Elements of any type, from the start of a cache line. They are NaN until they are given values.
class Elements {
 public:
  Elements(ElementType type, std::uint64_t count)
      : type_(type), count_(count), rows_(divide_up(count * size_of(type), sizeof(Row))) {
    std::ranges::fill(std::as_writable_bytes(std::span(rows_)), std::byte{0xff});
  }

  // A real type takes the real parts.
  Elements(ElementType type, const std::vector<Complex>& values) : Elements(type, values.size()) {
    visit_element(type, [&]<class T>(T) {
      std::ranges::transform(values, reinterpret_cast<T*>(at(0)), cast_element<T, Complex>);
    });
  }

  std::byte* at(std::uint64_t offset) {
    return reinterpret_cast<std::byte*>(rows_.data()) + offset * size_of(type_);
  }
  std::span<std::byte> bytes() { return {at(0), at(count_)}; }
  Part normalized() { return {at(0), normalize(type_, bytes())}; }

 private:
  ElementType type_;
  std::uint64_t count_;
  std::vector<Row> rows_;
};

inline Complex stored_value(ElementType type, const std::byte* data, std::uint64_t offset) {
  return visit_element(
      type, [&]<class T>(T) { return Complex(reinterpret_cast<const T*>(data)[offset]); });
}

inline Precise true_value(const Part& part, std::uint64_t offset,
                          ElementType type = ElementType::kComplex128) {
  const Complex stored = stored_value(type, part.data, offset);
  return stored == Complex() ? 0 : Precise(stored) * std::ldexp(1.0L, part.magnitude.exp2);
}

inline std::vector<Precise> true_values(std::span<const Part> parts, std::uint64_t elements,
                                        ElementType type = ElementType::kComplex128) {
  std::vector<Precise> values;
  for (const Part& part : parts) {
    for (std::uint64_t i = 0; i < elements / parts.size(); ++i) {
      values.push_back(true_value(part, i, type));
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
        workspace_(shape.element, run_cost(shape, threads).workspace_elements),
        result_(shape.element, volume(shape.output)) {
    for (const std::vector<Complex>& tensor : tensors) {
      parts_.push_back(tensors_.emplace_back(shape.element, tensor).normalized());
    }
  }

  // The input is the first tensor, and the others are the operands.
  Part execute() {
    Part output{result_.at(0)};
    run_.execute(std::span(parts_).first(1), std::span(parts_).subspan(1), {&output, 1},
                 workspace_.bytes(), workers_);
    return output;
  }

 private:
  Run run_;
  Workers workers_;
  Elements workspace_, result_;
  std::vector<Elements> tensors_;
  std::vector<Part> parts_;
};

}  // namespace harrow::testing
