#include "tensor/guards/audit.h"

#include <bitset>
#include <map>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/scaling.h"
#include "tensor/simd/sweeps.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// The most weights in one table, and the elements that a shadow may take for closed operands.
constexpr std::uint64_t kMostWeights = 512, kMostOperandElements = 8192;
// Other modes are closed in steps of this many terms, which are summed plainly.
constexpr std::uint64_t kClosedAtOnce = kPlainTerms;
constexpr Bytes kBytesOfFolds = 12 * KiB;

constexpr std::size_t kMostReorderedSteps = 256;

constinit Complex one = 1;  // Never written. It begins with the real 1.
const Magnitude kMagnitudeOfOne{.largest = 1, .rms = 1};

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

Modes untouched_by(const RunShape& shape) {
  Modes modes = shared_with(shape.input, shape.output);
  for (const RunStep& step : shape.steps) modes = without(modes, step.operand);
  return modes;
}

// From a scalar to the input's modes.
RunShape transposed(const RunShape& forwards) {
  RunShape backwards{.steps = forwards.steps,
                     .output = forwards.input,
                     .element = forwards.element,
                     .stages_input = false};
  Modes modes = forwards.input;
  for (RunStep& step : backwards.steps) {
    Modes fresh = without(step.operand, modes);
    harrow::apply(step, modes);
    step.summed = std::move(fresh);
  }
  std::ranges::reverse(backwards.steps);
  return backwards;
}

// An axis of a product, in modes that are short where its size allows.
enum Axis : std::uint32_t { kBatch, kRows, kInner, kColumns };

Modes modes_of(const ProductShape& shape, std::initializer_list<Axis> axes) {
  constexpr std::uint32_t kIdsPerAxis = 64, kLongest = 256, kShortest = 16;
  Modes modes;
  for (const Axis axis : axes) {
    std::uint64_t left = std::array{shape.batch, shape.rows, shape.inner, shape.columns}[axis];
    Modes own;
    while (left > 1) {
      std::uint64_t size = left <= 4 * kLongest ? left : kLongest;
      while (left % size != 0) --size;
      if (size < kShortest) size = left;
      own.insert(own.begin(), {static_cast<std::uint32_t>(axis * kIdsPerAxis + own.size()),
                               static_cast<std::uint32_t>(size)});
      left /= size;
    }
    modes = followed_by(std::move(modes), own);
  }
  return modes;
}

Fold fold_of(const ProductShape& shape, std::initializer_list<Axis> layout,
             std::initializer_list<Axis> unwanted) {
  return {shape.element, modes_of(shape, layout), 0, modes_of(shape, unwanted),
          Fold::Keeps::kNoMore};
}

}  // namespace

PassAudit::PassAudit(const RunShape& shape, const TileModes* tiles, unsigned threads)
    : element_(shape.element), input_elements_(volume(shape.input)) {
  Modes kept;
  if (tiles) {
    kept = followed_by(tiles->input.chunks, tiles->input.rows);
  } else {
    untouched_.emplace(element_, shape.input, shape.input_part_modes, untouched_by(shape),
                       Fold::Keeps::kLongRows);
    kept = untouched_->kept();
    rest_.emplace(element_, kept, 0, kept);
  }
  shadow_bytes_ = round_up(volume(kept) * size_of(element_), kRowBytes);

  std::vector<Modes> last_used(shape.steps.size());
  Modes untouched = shape.output;
  for (std::size_t i = shape.steps.size(); i-- > 0;) {
    last_used[i] = shared_with(shape.steps[i].operand, untouched);
    untouched = without(untouched, last_used[i]);
  }

  // This run would take the folded input to the signature. It sums each mode as early as it can.
  RunShape forwards{.input = kept, .element = element_};
  if (const Modes& summed = shape.summed_first; !summed.empty()) {
    forwards.steps.push_back({summed, std::vector<std::uint64_t>(summed.size()), summed});
    operands_.emplace_back();
  }
  close(shared_with(forwards.input, untouched), forwards);
  Modes modes = without(shape.input, shape.summed_first);
  for (const std::size_t i : closing_order(shape.steps, last_used)) {
    const RunStep& step = shape.steps[i];
    const Modes fresh = without(last_used[i], modes);
    const bool is_small =
        volume(last_used[i]) <= kMostWeights &&
        operand_elements_ + volume(step.operand) / volume(fresh) <= kMostOperandElements;
    if (is_small && !last_used[i].empty()) {
      add_step(step, i, last_used[i], fresh, forwards);
    } else {
      forwards.steps.push_back(step);
      operands_.push_back({.step = i});
      close(last_used[i], forwards);
    }
    harrow::apply(step, modes);
  }
  const RunShape backwards = transposed(forwards);
  std::ranges::reverse(operands_);
  const RunCost cost = run_cost(backwards, threads);
  weighted_multiply_adds_ = cost.weighted_multiply_adds;
  room_bytes_ = std::max(cost.workspace_elements * size_of(element_), shadow_bytes_);
  backwards_.emplace(backwards, threads);
}

// Of the `closed` modes, the `fresh` ones are summed within the operand, and the others by the
// step.
void PassAudit::add_step(const RunStep& step, std::optional<std::size_t> number,
                         const Modes& closed, const Modes& fresh, RunShape& forwards) {
  const Layout source{step.operand, step.strides}, table = Layout::dense(closed);
  const Layout target = Layout::dense(without(step.operand, fresh));
  operands_.push_back({number, loops_over(step.operand, {&source, &target, &table}),
                       weights_of(closed), volume(target.modes)});
  operand_elements_ += operands_.back().elements;
  forwards.steps.push_back(
      {target.modes, target.strides, followed_by(step.summed, without(closed, fresh))});
}

void PassAudit::close(Modes modes, RunShape& forwards) {
  while (!modes.empty()) {
    Modes some;
    for (const Mode mode : modes) {
      if (some.empty() || volume(some) * mode.size <= kClosedAtOnce) some.push_back(mode);
    }
    add_step({some, std::vector<std::uint64_t>(some.size())}, std::nullopt, some, {}, forwards);
    modes = without(modes, some);
  }
}

// `free` is filled with zeros.
std::vector<Part> PassAudit::weigh_operands(std::span<const Part> operands, std::byte* free) const {
  std::vector<Part> parts;
  for (const Operand& operand : operands_) {
    const Part source = operand.step ? operands[*operand.step]
                                     : Part{reinterpret_cast<std::byte*>(&one), kMagnitudeOfOne};
    Part& part = parts.emplace_back(source);
    if (operand.weights.empty()) continue;
    part.data = std::exchange(free, free + operand.elements * size_of(element_));
    visit_element(element_, [&]<class T>(T) {
      Odometer at(operand.loops);
      for (std::uint64_t left = iterations(operand.loops); left > 0; --left, at.advance()) {
        hang_detection::tick();
        part.as<T>()[at[1]] += source.as<T>()[at[0]] * RealOf<T>(operand.weights[at[2]]);
      }
    });
    part.magnitude = normalize(element_, {part.data, free});
    part.magnitude.exp2 += source.magnitude.exp2;
  }
  return parts;
}

void PassAudit::cast_shadow(std::span<const Part> operands, Part& shadow, std::span<std::byte> room,
                            Workers& workers) const {
  const DitherScope plainly{Dither()};
  std::vector<std::byte> weighed(operand_elements_ * size_of(element_));
  const Part start{reinterpret_cast<std::byte*>(&one), kMagnitudeOfOne};
  backwards_.value().execute({&start, 1}, weigh_operands(operands, weighed.data()), {&shadow, 1},
                             room, workers);
}

PassAudit::Reading PassAudit::read(std::span<const Part> input, const Part& shadow,
                                   std::span<std::byte> room, Workers& workers) const {
  const DitherScope plainly{Dither()};
  Reading reading{whole_of(input)};
  const Part folded{room.data(), reading.magnitude};
  reading.seal = untouched_.value().apply(input, folded.magnitude.exp2, folded.data, workers);
  reading.of_input = Signature::of(rest_.value().sign({&folded, 1}, workers).first.sum,
                                   reading.magnitude, input_elements_);
  const Bytes bytes = rest_.value().elements() * size_of(element_);
  Complex sum;
  hang_detection::in_portions(bytes, [&](Bytes first, Bytes count) {
    sum += sweeps(element_).inner_product({folded.data + first, count}, shadow.data + first);
  });
  reading.of_output = expected(sum, reading.magnitude, shadow.magnitude);
  return reading;
}

PassAudit::Reading PassAudit::read(const PassWatch& watch, const Magnitude& shadow) const {
  const Magnitude& input = watch.magnitude_of_input;
  return {input, watch.input.seal(), watch.input.signature(input, input_elements_),
          expected(Complex(watch.input.seen.shadowed), input, shadow)};
}

Signature PassAudit::expected(Complex sum, const Magnitude& input, const Magnitude& shadow) const {
  return Signature::of(sum, {.exp2 = input.exp2 + shadow.exp2, .rms = input.rms * shadow.rms},
                       input_elements_);
}

Bytes PassAudit::table_bytes() const {
  Bytes bytes = sizeof(*this) + (untouched_ ? kBytesOfFolds : 0) +
                (backwards_ ? backwards_->table_bytes() : 0);
  for (const Operand& each : operands_)
    bytes += sizeof(each) + std::span(each.weights).size_bytes();
  return bytes;
}

ProductAudit::ProductAudit(const ProductShape& shape)
    : shape_(shape),
      left_(fold_of(shape, {kRows, kInner}, {kRows})),
      right_(fold_of(shape, {kInner, kColumns}, {kColumns})),
      sum_(fold_of(shape, {kBatch, kRows, kColumns}, {kBatch, kRows, kColumns})) {}

std::pair<Signature, Seal> ProductAudit::sign_sum(const Part& sum, Workers& workers) const {
  if (sum.magnitude.largest == 0) return {};
  return sum_.sign({&sum, 1}, workers);
}

std::pair<Signature, Seal> ProductAudit::sign_product(const Part& left, const Part& right,
                                                      Folded& of_left, Folded& of_right,
                                                      Workers& workers) const {
  const Modes batch_modes = modes_of(shape_, {kBatch});
  Seal seal;
  const auto weighted_sum = [&]<class T>(T total) {
    const auto fold = [&](const Fold& how, Part matrix, std::uint64_t first, Folded& to) {
      if (to.memory.empty() || shape_.batch > 1) {
        to.memory.resize(divide_up(shape_.inner * sizeof(T), sizeof(Complex)));
        matrix.data += first * shape_.inner * sizeof(T);
        to.seal = how.apply({&matrix, 1}, matrix.magnitude.exp2,
                            reinterpret_cast<std::byte*>(to.memory.data()), workers);
      }
      seal += to.seal;
      return reinterpret_cast<const T*>(to.memory.data());
    };
    for (std::uint64_t batch = 0; batch < shape_.batch; ++batch) {
      const T* const row = fold(left_, left, batch * shape_.rows, of_left);
      const T* const column = fold(right_, right, batch * shape_.columns, of_right);
      T sum{};
      for (std::uint64_t k = 0; k < shape_.inner; ++k) sum += row[k] * column[k];
      total += sum * weight_of(batch_modes, batch);
    }
    return Complex(total);
  };
  const Complex sum = is_real(shape_.element) ? weighted_sum(0.0) : weighted_sum(Complex());
  const Magnitude of_terms{.exp2 = left.magnitude.exp2 + right.magnitude.exp2,
                           .rms = left.magnitude.rms * right.magnitude.rms};
  return {Signature::of(sum, of_terms, shape_.multiply_adds()), seal};
}

}  // namespace harrow
