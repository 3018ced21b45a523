#include "tensor/correction/wide_tensor.h"

#include <cmath>

#include "tensor/correction/operator_norm.h"
#include "tensor/correction/sampling.h"
#include "tensor/noise.h"
#include "tensor/passes/pass.h"
#include "tensor/wide/product.h"

namespace harrow {
namespace {

constexpr double kUp = 1 + 0x1p-20;  // Covers the roundings of a norm or a limit.
constexpr std::uint64_t kMostEntriesOfGram = 1024;

void bring_to_one(WideTensor& tensor) {
  double largest = 0;
  for (const wide::Number number : tensor.numbers)
    largest = std::max(largest, std::abs(number.high));
  const int shift = largest == 0 ? 0 : std::ilogb(largest);
  if (shift == 0) return;
  const Scale scale = Scale<>::of_log2(-shift);
  const UnderflowWatch watch;
  for (auto& [high, low] : tensor.numbers) {
    high = high * scale.excess * scale.most;
    low = low * scale.excess * scale.most;
  }
  tensor.error = watch.underflowed() ? INFINITY : tensor.error * scale.excess * scale.most;
  tensor.exp2 += shift;
}

// The most that the step can enlarge a norm by, with the operand as it is stored.
double gain_of(const WideTensor& operand, const Layout& view, std::uint64_t start,
               const StepModes& modes) {
  const double whole = operand.norm();
  const Modes within = followed_by(modes.fresh, modes.summed);
  if (volume(within) > kMostEntriesOfGram) return whole;
  const Loops matrices = loops_over(modes.batch, {&view}), entries = loops_over(within, {&view});
  std::vector<Complex> matrix(volume(within));
  double most = 0;
  Odometer first(matrices), entry(entries);
  for (std::uint64_t left = iterations(matrices); left > 0; --left, first.advance()) {
    for (Complex& element : matrix) {
      const wide::Number* const parts = &operand.numbers[2 * (start + first[0] + entry[0])];
      element = {parts[0].high, parts[1].high};
      entry.advance();
    }
    most = std::max(most, operator_norm_bound(matrix, volume(modes.summed)));
  }
  return most + 0x1p-52 * whole;
}

}  // namespace

WideTensor WideTensor::of(Modes modes, std::span<const Complex> elements) {
  WideTensor tensor{std::move(modes)};
  tensor.numbers.reserve(2 * elements.size());
  for (const Complex element : elements)
    tensor.numbers.insert(tensor.numbers.end(), {{element.real()}, {element.imag()}});
  bring_to_one(tensor);
  return tensor;
}

WideTensor WideTensor::of(const Layout& layout, std::span<const Part> parts) {
  std::vector<Complex> elements(volume(layout.modes));
  const Source source{parts, whole_of(parts).exp2};
  const Loops loops = loops_over(layout.modes, {&layout});
  const UnderflowWatch watch;
  Odometer at(loops);
  for (Complex& element : elements) {
    element = source.at<Complex>(at[0]);
    at.advance();
  }
  const bool underflowed = watch.underflowed();
  WideTensor tensor = of(layout.modes, elements);
  tensor.exp2 += source.exp2;
  if (underflowed) tensor.error = INFINITY;
  return tensor;
}

WideTensor WideTensor::absorbing(const WideTensor& operand, const RunStep& step,
                                 std::uint64_t start) const {
  const StepModes kinds(modes, step.operand, step.summed);
  WideTensor result{followed_by(followed_by(kinds.batch, kinds.rest), kinds.fresh)};
  result.numbers.resize(2 * volume(result.modes));
  result.exp2 = exp2 + operand.exp2;
  const Layout own = Layout::dense(modes), view{step.operand, step.strides},
               output = Layout::dense(result.modes);
  const auto over = [&](const Modes& some) { return loops_over(some, {&own, &view, &output}); };
  const wide::Product product(ElementType::kComplex128, over(kinds.batch), over(kinds.rest),
                              over(kinds.summed), over(kinds.fresh));
  const auto scratch =
      std::make_unique_for_overwrite<wide::Row[]>(wide::Product::scratch_rows(product.shape()));
  // A product only reads its factors.
  const wide::Stored tensors[] = {{const_cast<wide::Number*>(numbers.data())},
                                  {const_cast<wide::Number*>(&operand.numbers[2 * start])},
                                  {result.numbers.data()}};
  bool underflowed = false;
  {
    const UnderflowWatch watch;
    underflowed =
        product.compute({{&tensors[0], 1}, {&tensors[1], 1}, {&tensors[2], 1}}, 0, 1, scratch.get())
            .underflowed;
    underflowed |= watch.underflowed();
  }
  const double inherited =
      error == 0 ? 0 : error * (gain_of(operand, view, start, kinds) + operand.error);
  const double added = norm() * (operand.error + wide_error(volume(kinds.summed)) * operand.norm());
  result.error = underflowed ? INFINITY : (inherited + added) * kUp;
  bring_to_one(result);
  return result;
}

WideTensor WideTensor::summed_over(const Modes& summed) const {
  if (summed.empty()) return *this;
  const std::vector<Complex> ones(volume(summed), 1);
  return absorbing(of(summed, ones), {summed, Layout::dense(summed).strides, summed});
}

WideTensor WideTensor::laid_out(const Modes& layout, std::uint64_t start) const {
  WideTensor result{layout, std::vector<wide::Number>(2 * volume(layout)), exp2, error};
  const Layout own = Layout::dense(modes);
  const Loops loops = loops_over(layout, {&own});
  Odometer at(loops);
  for (std::size_t i = 0; i < result.numbers.size(); i += 2, at.advance())
    std::copy_n(&numbers[2 * (start + at[0])], 2, &result.numbers[i]);
  if (result.numbers.size() < numbers.size()) bring_to_one(result);
  return result;
}

double WideTensor::round_into(const Layout& layout, std::span<Part> parts,
                              const Dither& coins) const {
  constexpr std::size_t kLanes = wide::kLanes;
  std::vector<wide::Row> rows(divide_up(numbers.size(), kLanes));
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    rows[i / kLanes].high[i % kLanes] = numbers[i].high;
    rows[i / kLanes].low[i % kLanes] = numbers[i].low;
  }
  const double largest = sampling_kernels().round_at_random(rows, coins.seed);
  const Loops loops = loops_over(modes, {&layout});
  Extent extent;
  Odometer at(loops);
  for (std::size_t i = 0; i < numbers.size(); i += 2, at.advance()) {
    const double* const pair = &rows[i / kLanes].high[i % kLanes];
    const Complex element(pair[0], pair[1]);
    parts[part_of(at[0])].as<Complex>()[offset_of(at[0])] = element;
    extent.include(Extent::of(element));
  }
  Magnitude magnitude = parts.front().magnitude;
  if (largest > 0) magnitude = with_exponent(magnitude, exp2);
  set_extent(magnitude, extent, volume(modes));
  for (Part& part : parts) part.magnitude = magnitude;
  return std::log2(largest) - 53 + static_cast<double>(exp2);
}

double WideTensor::norm() const {
  double squares = 0;
  for (const wide::Number number : numbers) squares += square_of(number.high);
  return std::sqrt(squares) * kUp;
}

}  // namespace harrow
