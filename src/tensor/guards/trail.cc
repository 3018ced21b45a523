#include "tensor/guards/trail.h"

#include <cmath>
#include <numbers>
#include <utility>

#include "base/hang_detection/tick.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/scaling.h"
#include "tensor/simd/sweeps.h"
#include "tensor/tunables.h"

namespace harrow {
namespace {

// The floor is as wide as two last places of an entry of the usual size: about a step's roundings.
constexpr std::int64_t kFloorLog2 = -22;
// It may be this much smaller than the worst that it stands for, which leaves a margin of 32.
constexpr double kFloorBelowWorst = 64;
// A leg goes on to the next stop if it has fewer steps. A run of twice as many is one leg. But a
// large operand has a leg of its own.
constexpr std::size_t kLegSteps = 4;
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

}  // namespace

double mark_of(const Magnitude& magnitude, std::uint64_t elements, const Signature& signature,
               std::uint64_t place) {
  if (magnitude.rms == 0) return 0;
  const double angle = static_cast<double>(Dither().at(place).seed) * 0x1p-63 * std::numbers::pi;
  const double size = norm_log2(magnitude, elements);
  const Complex relative = signature.sum * std::exp2(static_cast<double>(signature.exp2) - size);
  return std::sin(angle + size + relative.real() + relative.imag());
}

// It is a power of two, since the last digits of an rms depend on the threads.
double probe_floor(const Magnitude& magnitude, double reach_log2) {
  const double unseen = kFarthestTrail / kFloorBelowWorst *
                        std::exp2(reach_log2 - static_cast<double>(magnitude.exp2));
  const double size = unseen > magnitude.rms ? unseen : magnitude.rms;
  return power_of_two(exponent_of(size) + kFloorLog2);
}

double reach_log2(const Magnitude& left, double left_elements, const Magnitude& right,
                  double right_elements) {
  return std::max(norm_log2(left, left_elements) + largest_log2(right),
                  norm_log2(right, right_elements) + largest_log2(left));
}

bool add_probe_floor(ElementType element, std::span<Part> parts, std::uint64_t elements,
                     double floor, Workers& workers) {
  const double largest = parts.front().magnitude.largest;
  if (!(floor < largest)) return largest == 0;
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
             static_cast<float>(floor), dither.at(~i));
    }
  };
  tasks == 1 ? roughen(0) : workers.for_each(tasks, std::cref(roughen));
  for (Part& part : parts) part.magnitude.largest += floor;
  return true;
}

RunTrail::RunTrail(const RunShape& shape, std::span<const Run::Stop> stops, unsigned threads,
                   double copies)
    : shape_(shape), copies_(copies) {
  const auto is_large = [](const RunStep& step) {
    return volume(step.operand) > kTileOperandElements;
  };
  if (!stops.empty() &&
      (shape.steps.size() > 2 * kLegSteps || std::ranges::any_of(shape.steps, is_large))) {
    const std::vector<std::size_t> of_twin = stops_of_twin(shape, threads);
    for (std::size_t i = 0, start = 0; i < stops.size(); ++i) {
      const std::size_t done = stops[i].steps_done;
      if (done == start || !std::ranges::binary_search(of_twin, done)) continue;
      if (done < start + kLegSteps && !is_large(shape.steps[done - 1]) &&
          !is_large(shape.steps[done]))
        continue;
      legs_.push_back({i, done, volume(stops[i].layout)});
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
  if (is_single(trail.shape_.element)) start_ = whole_of(input);
}

void RunTrail::Execution::stop_at(std::size_t stop, Part& tensor,
                                  const std::optional<Signature>& signature) {
  const LegEnd& end = trail_.legs_[leg_];
  if (stop != end.stop || !end.signer) return;
  end_leg({&tensor, 1}, signature ? *signature : end.signer->sign({&tensor, 1}, workers_).first);
}

double RunTrail::Execution::finish(std::span<Part> output, const Signature& signature) {
  end_leg(output, signature);
  return marks_;
}

double RunTrail::Execution::floor_of_leg(const Magnitude& end) const {
  const RunShape& shape = trail_.shape_;
  const std::size_t first = leg_ == 0 ? 0 : trail_.legs_[leg_ - 1].steps_done;
  const std::size_t last = trail_.legs_[leg_].steps_done;
  const double elements =
      trail_.copies_ * (leg_ == 0 ? volume(shape.input) : trail_.legs_[leg_ - 1].elements);
  const double summed_log2 = leg_ == 0 ? std::log2(volume(shape.summed_first)) / 2 : 0;
  if (last == first + 1 && summed_log2 == 0) {
    return probe_floor(end, reach_log2(start_, elements, operands_[first].magnitude,
                                       trail_.copies_ * volume(shape.steps[first].operand)));
  }
  const double norm = norm_log2(start_, elements) + summed_log2,
               least = probe_floor(end, -INFINITY);
  if (probe_floor(end, norm + trail_.growth_.rough_log2(first, last, operands_)) == least)
    return least;
  return probe_floor(end, norm + trail_.growth_.log2(first, last, operands_));
}

void RunTrail::Execution::end_leg(std::span<Part> parts, const Signature& signature) {
  const ElementType element = trail_.shape_.element;
  const std::uint64_t elements = trail_.legs_[leg_].elements;
  const Magnitude& magnitude = parts.front().magnitude;
  marks_ += mark_of(magnitude, elements, signature, place_ + leg_);
  if (is_single(element) && !add_probe_floor(element, parts, elements / parts.size(),
                                             floor_of_leg(magnitude), workers_)) {
    marks_ = INFINITY;
  }
  start_ = magnitude;
  ++leg_;
}

}  // namespace harrow
