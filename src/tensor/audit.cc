#include "tensor/audit.h"

#include <array>
#include <bitset>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/dither.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/scaling.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// Roundings move a signature by about 2^-50 of its tensor's norm, or as the running estimate says.
constexpr double kSlackOfNorm = 0x1p-44, kSlackOfNoise = 16;
// The most weights in one table, and the elements that a shadow may take for closed operands.
constexpr std::uint64_t kMostWeights = 512, kMostOperandElements = 8192;
// Modes that no step touches are closed in steps of this many terms, which are summed plainly.
constexpr std::uint64_t kClosedAtOnce = kPlainTerms;
// A shadow that does not fit beside its run's input may take this much from the heap.
constexpr Bytes kMostOwnWorkspace = 256 * KiB;

constexpr std::size_t kMostReorderedSteps = 256;

// Nearly 1 or -1, so that every element counts about alike.
double weight_of(std::uint64_t mode, std::uint64_t digit) {
  const std::uint64_t bits = Dither().at(mode).at(digit).seed;
  const double size = 1 + static_cast<double>(static_cast<std::int64_t>(bits)) * 0x1p-67;
  return bits % 2 == 0 ? size : -size;
}

double weight_of(const Modes& modes, std::uint64_t element) {
  double weight = 1;
  for (const Mode mode : modes | std::views::reverse) {
    weight *= weight_of(mode.id, element % mode.size);
    element /= mode.size;
  }
  return weight;
}

std::vector<double> weights_of(const Modes& modes) {
  std::vector<double> weights(volume(modes), 1);
  std::size_t filled = 1;
  for (const Mode mode : modes | std::views::reverse) {
    for (std::size_t digit = mode.size; digit-- > 0;) {
      const double weight = weight_of(mode.id, digit);
      for (std::size_t i = 0; i < filled; ++i) weights[digit * filled + i] = weights[i] * weight;
    }
    filled *= mode.size;
  }
  return weights;
}

template <class T>
T weighted_sum(const T* row, std::span<const double> weights) {
  constexpr std::size_t kChains = 8;
  hang_detection::tick();
  std::array<T, kChains> sums{};
  std::size_t i = 0;
  for (; i + kChains <= weights.size(); i += kChains) {
#pragma GCC unroll 8
    for (std::size_t j = 0; j < kChains; ++j) sums[j] += row[i + j] * weights[i + j];
  }
  T total{};
  for (; i < weights.size(); ++i) total += row[i] * weights[i];
  for (const T sum : sums) total += sum;
  return total;
}

// Calls `visit` with a zero of the type, which must be one of doubles.
Complex in_type(ElementType type, auto visit) {
  return is_real(type) ? Complex(visit(0.0)) : visit(Complex());
}

Signature signature_of(Complex sum, const Magnitude& magnitude, std::uint64_t elements) {
  const double each = kSlackOfNorm * magnitude.rms + kSlackOfNoise * magnitude.fresh_noise;
  const double root = std::sqrt(static_cast<double>(elements));
  return {sum, kSlackOfNorm * std::abs(sum) + each * root, magnitude.exp2};
}

// An order of the steps that closes modes early. Steps that share a mode keep their order. Of those
// that close any, it takes next the one that waits for the fewest others.
std::vector<std::size_t> closing_order(std::span<const RunStep> steps,
                                       std::span<const Modes> closed) {
  using Steps = std::bitset<kMostReorderedSteps>;
  std::vector<Steps> needed(steps.size() <= kMostReorderedSteps ? steps.size() : 0);
  std::map<Mode, std::size_t> last_step;
  for (std::size_t i = 0; i < needed.size(); ++i) {
    needed[i].set(i);
    for (const Mode mode : steps[i].operand) {
      needed[i] |= needed[std::exchange(last_step.try_emplace(mode, i).first->second, i)];
    }
  }
  std::vector<std::size_t> order;
  Steps left = Steps().set();
  while (true) {
    Steps next;
    for (std::size_t i = 0; i < needed.size(); ++i) {
      const Steps own = needed[i] & left;
      if (left[i] && !closed[i].empty() && (next.none() || own.count() < next.count())) next = own;
    }
    for (std::size_t i = 0; i < steps.size(); ++i) {
      if (i >= needed.size() || (next.none() ? left : next)[i]) order.push_back(i);
    }
    if (next.none()) return order;
    left &= ~next;
  }
}

std::vector<double> column_weights(const ProductShape& shape) {
  return weights_of({{0, static_cast<std::uint32_t>(shape.columns)}});
}

double row_weight(std::uint64_t row) {
  return weight_of(1, row);
}

}  // namespace

Signature operator+(const Signature& first, const Signature& second) {
  if (first.slack == 0) return second;
  if (second.slack == 0) return first;
  const std::int64_t exp2 =
      std::max(first.exp2 + exponent_of(first.slack), second.exp2 + exponent_of(second.slack));
  const double one = power_of_two(first.exp2 - exp2), other = power_of_two(second.exp2 - exp2);
  return {first.sum * one + second.sum * other, first.slack * one + second.slack * other, exp2};
}

Signature operator-(const Signature& first, const Signature& second) {
  return first + Signature{-second.sum, second.slack, second.exp2};
}

bool agree(const Signature& first, const Signature& second) {
  const Signature difference = first - second;
  return std::abs(difference.sum) <= difference.slack && std::isfinite(difference.slack);
}

RunAudit::RunAudit(const RunShape& shape, unsigned threads)
    : element_(shape.element),
      input_bytes_(round_up(volume(shape.input) * size_of(element_), kRowBytes)),
      outer_(shape.output) {
  std::vector<Modes> last_used(shape.steps.size());
  Modes untouched = shape.output;
  for (std::size_t i = shape.steps.size(); i-- > 0;) {
    last_used[i] = shared_with(shape.steps[i].operand, untouched);
    untouched = without(untouched, last_used[i]);
  }

  RunShape shadow{.input = shape.input,
                  .input_part_modes = shape.input_part_modes,
                  .summed_first = shape.summed_first,
                  .element = element_,
                  .stages_input = false};
  close(shared_with(shape.input, untouched), shadow);
  Modes modes = without(shape.input, shape.summed_first);
  for (const std::size_t i : closing_order(shape.steps, last_used)) {
    const RunStep& step = shape.steps[i];
    const Modes fresh = without(last_used[i], modes);
    const bool is_small =
        volume(last_used[i]) <= kMostWeights &&
        operand_elements_ + volume(step.operand) / volume(fresh) <= kMostOperandElements;
    if (is_small && !last_used[i].empty()) {
      add_step(step, i, last_used[i], fresh, shadow);
    } else {
      shadow.steps.push_back(step);
      operands_.push_back({.step = i});
      close(last_used[i], shadow);
    }
    apply(step, modes);
  }
  const RunCost cost = run_cost(shadow, threads);
  weighted_multiply_adds_ = cost.weighted_multiply_adds;
  workspace_bytes_ = cost.workspace_elements * size_of(element_);
  shadow_.emplace(shadow, threads);

  Modes row;
  for (;
       outer_.size() > shape.output_part_modes && volume(row) * outer_.back().size <= kMostWeights;
       outer_.pop_back()) {
    row.insert(row.begin(), outer_.back());
  }
  row_weights_ = weights_of(row);
}

// Of the `closed` modes, the `fresh` ones are summed within the operand, and the others by the
// step.
void RunAudit::add_step(const RunStep& step, std::optional<std::size_t> number, const Modes& closed,
                        const Modes& fresh, RunShape& shadow) {
  const Layout source{step.operand, step.strides}, table = Layout::dense(closed);
  const Layout target = Layout::dense(without(step.operand, fresh));
  operands_.push_back({number, loops_over(step.operand, {&source, &target, &table}),
                       weights_of(closed), volume(target.modes)});
  operand_elements_ += operands_.back().elements;
  shadow.steps.push_back(
      {target.modes, target.strides, followed_by(step.summed, without(closed, fresh))});
}

void RunAudit::close(Modes modes, RunShape& shadow) {
  while (!modes.empty()) {
    Modes some;
    for (const Mode mode : modes) {
      if (some.empty() || volume(some) * mode.size <= kClosedAtOnce) some.push_back(mode);
    }
    add_step({some, std::vector<std::uint64_t>(some.size())}, std::nullopt, some, {}, shadow);
    modes = without(modes, some);
  }
}

std::optional<Signature> RunAudit::expect(std::span<const Part> input,
                                          std::span<const Part> operands,
                                          std::span<std::byte> workspace, Workers& workers) const {
  const bool is_beside = input_bytes_ + workspace_bytes_ <= workspace.size();
  if (!shadow_ || !fits(workspace.size())) return std::nullopt;
  std::vector<std::byte> own_workspace(is_beside ? 0 : workspace_bytes_);

  const DitherScope plainly{Dither()};
  std::vector<std::byte> elements(operand_elements_ * size_of(element_));
  std::vector<Part> parts;
  std::byte* free = elements.data();
  for (const Operand& operand : operands_) {
    Complex one = 1;
    const Part source =
        operand.step ? operands[*operand.step] : Part{reinterpret_cast<std::byte*>(&one)};
    Part& part = parts.emplace_back(source);
    if (operand.weights.empty()) continue;
    part.data = std::exchange(free, free + operand.elements * size_of(element_));
    in_type(element_, [&]<class T>(T zero) {
      Odometer at(operand.loops);
      for (std::uint64_t left = iterations(operand.loops); left > 0; --left, at.advance()) {
        hang_detection::tick();
        part.as<T>()[at[1]] += source.as<T>()[at[0]] * operand.weights[at[2]];
      }
      return zero;
    });
    part.magnitude = normalize(element_, {part.data, free});
    part.magnitude.exp2 += source.magnitude.exp2;
  }
  Complex sum;
  Part result{reinterpret_cast<std::byte*>(&sum)};
  shadow_->execute(input, parts, {&result, 1},
                   is_beside ? workspace.subspan(input_bytes_) : std::span(own_workspace), workers);
  return signature_of(sum, result.magnitude, 1);
}

Signature RunAudit::sign(std::span<const Part> output) const {
  const std::uint64_t rows = volume(outer_), in_part = rows / output.size();
  const Complex sum = in_type(element_, [&]<class T>(T total) {
    for (std::uint64_t row = 0; row < rows; ++row) {
      const T* const start = output[row / in_part].as<T>() + row % in_part * row_weights_.size();
      total += weight_of(outer_, row) * weighted_sum(start, row_weights_);
    }
    return total;
  });
  return signature_of(sum, output.front().magnitude, rows * row_weights_.size());
}

bool RunAudit::fits(Bytes workspace) const {
  return input_bytes_ + workspace_bytes_ <= workspace || workspace_bytes_ <= kMostOwnWorkspace;
}

Bytes RunAudit::table_bytes() const {
  Bytes bytes = sizeof(*this) + (shadow_ ? shadow_->table_bytes() : 0);
  for (const Operand& one : operands_) bytes += sizeof(one) + std::span(one.weights).size_bytes();
  return bytes + std::span(row_weights_).size_bytes();
}

Signature sign_sum(const ProductShape& shape, const Part& sum) {
  if (sum.magnitude.largest == 0) return {};
  const std::vector<double> weights = column_weights(shape);
  const std::uint64_t rows = shape.batch * shape.rows;
  const Complex weighted = in_type(shape.element, [&]<class T>(T total) {
    for (std::uint64_t row = 0; row < rows; ++row) {
      total += row_weight(row) * weighted_sum(sum.as<T>() + row * shape.columns, weights);
    }
    return total;
  });
  return signature_of(weighted, sum.magnitude, rows * shape.columns);
}

Signature sign_product(const ProductShape& shape, const Part& left, const Part& right) {
  const std::vector<double> weights = column_weights(shape);
  const Complex weighted = in_type(shape.element, [&]<class T>(T total) {
    std::vector<T> of_left(shape.inner);
    for (std::uint64_t batch = 0; batch < shape.batch; ++batch) {
      std::ranges::fill(of_left, T());
      for (std::uint64_t row = batch * shape.rows; row < (batch + 1) * shape.rows; ++row) {
        hang_detection::tick();
        const double weight = row_weight(row);
        const T* const terms = left.as<T>() + row * shape.inner;
        for (std::size_t k = 0; k < of_left.size(); ++k) of_left[k] += terms[k] * weight;
      }
      const T* const matrix = right.as<T>() + batch * shape.inner * shape.columns;
      for (std::uint64_t k = 0; k < shape.inner; ++k) {
        total += of_left[k] * weighted_sum(matrix + k * shape.columns, weights);
      }
    }
    return total;
  });
  const Magnitude of_terms{.exp2 = left.magnitude.exp2 + right.magnitude.exp2,
                           .rms = left.magnitude.rms * right.magnitude.rms};
  return signature_of(weighted, of_terms, static_cast<std::uint64_t>(shape.multiply_adds()));
}

}  // namespace harrow
