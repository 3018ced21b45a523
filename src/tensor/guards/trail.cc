#include "tensor/guards/trail.h"

#include <cmath>
#include <numbers>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/guards/growth.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/scaling.h"
#include "tensor/simd/sweeps.h"

namespace harrow {
namespace {

// The floor is as wide as two last places of an entry of the usual size: about a step's roundings.
constexpr std::int64_t kFloorLog2 = -22;
// A leg is tame if nothing can outgrow the tensor's norm in it by more than this. Hiding an error
// takes 2^11 to make it and 2^24 for each time that it is shrunk, so there is room for only one.
constexpr double kTameGrowthLog2 = 44;
// A leg goes on to the next stop if it has fewer steps. A run of twice as many is one leg.
constexpr std::size_t kLegSteps = 8;
constexpr Bytes kBytesPerDither = 256 * KiB;

// The steps after which a run in the other precision has a stop.
std::vector<std::size_t> stops_of_twin(RunShape shape, unsigned threads) {
  shape.element = is_single(shape.element) ? in_double(shape.element) : in_single(shape.element);
  const RunPlan plan = RunPlan::of(shape, threads);
  std::vector<std::size_t> stops{0};
  for (const PassPlan& pass : plan.passes()) {
    if (pass.has_operands) stops.push_back(stops.back() + pass.steps.size());
  }
  return stops;
}

// Reads only as many of the operands as it must, the small ones first.
bool is_tame(ElementType element, std::span<const RunStep> steps, std::span<const Part> operands,
             double gain_log2) {
  double excess = rough_growth_log2(steps, operands) - gain_log2 - kTameGrowthLog2;
  for (const bool small : {true, false}) {
    for (std::size_t i = 0; i < steps.size() && excess > 0; ++i) {
      if ((volume(steps[i].operand) <= 64) != small) continue;
      excess += growth_log2(element, steps.subspan(i, 1), operands.subspan(i, 1)) -
                rough_growth_log2(steps.subspan(i, 1), operands.subspan(i, 1));
    }
  }
  return excess <= 0;
}

}  // namespace

double mark_of(const Magnitude& magnitude, std::uint64_t elements, const Signature& signature,
               std::uint64_t place) {
  if (magnitude.rms == 0) return 0;
  const double angle = static_cast<double>(Dither().at(place).seed) * 0x1p-63 * std::numbers::pi;
  const double size = norm_log2(magnitude, elements);
  const Complex relative = signature.sum * std::exp2(static_cast<double>(signature.exp2) - size);
  return std::sin(angle + size + relative.real() + relative.imag());
}

void add_probe_floor(ElementType element, std::span<Part> parts, std::uint64_t elements,
                     Workers& workers) {
  // A power of two, since the last digits of an rms depend on the threads.
  const double width = power_of_two(exponent_of(parts.front().magnitude.rms) + kFloorLog2);
  const Bytes bytes = elements * size_of(element);
  const std::uint64_t in_part = divide_up(bytes, kBytesPerDither), all = in_part * parts.size();
  const std::uint64_t tasks =
      std::clamp<std::uint64_t>(bytes * parts.size() / kBytesPerDither / 2, 1, workers.threads());
  const Dither dither = thread_dither();
  const auto roughen = [&, kernel = sweeps(element).roughen](std::uint64_t task) {
    for (std::uint64_t i = all * task / tasks; i < all * (task + 1) / tasks; ++i) {
      hang_detection::tick();
      const Bytes first = i % in_part * kBytesPerDither;
      kernel({parts[i / in_part].data + first, std::min(kBytesPerDither, bytes - first)},
             static_cast<float>(width), dither.at(~i));
    }
  };
  tasks == 1 ? roughen(0) : workers.for_each(tasks, std::cref(roughen));
  for (Part& part : parts) part.magnitude.largest += width;
}

RunTrail::RunTrail(const RunShape& shape, std::span<const Run::Stop> stops, unsigned threads)
    : shape_(shape) {
  if (shape.steps.size() > 2 * kLegSteps && !stops.empty()) {
    const std::vector<std::size_t> of_twin = stops_of_twin(shape, threads);
    for (std::size_t i = 0, start = 0; i < stops.size(); ++i) {
      const std::size_t done = stops[i].steps_done;
      if (done < start + kLegSteps || !std::ranges::binary_search(of_twin, done)) continue;
      legs_.push_back({i, done, volume(stops[i].layout)});
      if (is_single(shape.element))
        legs_.back().signer.emplace(shape.element, stops[i].layout, 0, stops[i].layout);
      start = done;
    }
  }
  legs_.push_back({stops.size(), shape.steps.size(), volume(shape.output)});
}

RunTrail::Execution::Execution(const RunTrail& trail, std::span<const Part> input,
                               std::span<const Part> operands, Workers& workers,
                               std::uint64_t place)
    : trail_(trail), operands_(operands), workers_(workers), place_(place) {
  if (is_single(trail.shape_.element)) {
    norm_log2_ = norm_log2(whole_of(input), volume(trail.shape_.input));
  }
}

void RunTrail::Execution::stop_at(std::size_t stop, Part& tensor, Signature signature) {
  const LegEnd& end = trail_.legs_[leg_];
  if (stop != end.stop) return;
  if (end.signer) signature = end.signer->sign({&tensor, 1}, workers_).first;
  end_leg({&tensor, 1}, signature);
}

double RunTrail::Execution::finish(std::span<Part> output, const Signature& signature) {
  end_leg(output, signature);
  return marks_;
}

void RunTrail::Execution::end_leg(std::span<Part> parts, const Signature& signature) {
  const RunShape& shape = trail_.shape_;
  const std::size_t first = leg_ == 0 ? 0 : trail_.legs_[leg_ - 1].steps_done;
  const LegEnd& end = trail_.legs_[leg_++];
  const Magnitude& magnitude = parts.front().magnitude;
  marks_ += mark_of(magnitude, end.elements, signature, place_ + leg_);
  if (!is_single(shape.element)) return;

  const double before = std::exchange(norm_log2_, norm_log2(magnitude, end.elements));
  // Only factors that are zero give zeros, and those hide nothing.
  if (magnitude.rms != 0 &&
      !is_tame(shape.element, std::span(shape.steps).first(end.steps_done).subspan(first),
               operands_.subspan(first), norm_log2_ - before)) {
    marks_ = INFINITY;
  }
  add_probe_floor(shape.element, parts, end.elements / parts.size(), workers_);
}

}  // namespace harrow
