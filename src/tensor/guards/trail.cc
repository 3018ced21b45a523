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
// A tile pass adds its floor before the usual size is known. That floor is never below the one for
// the worst, and at most so many times above it. If the usual size calls for this many times more,
// a sweep follows.
constexpr double kMostGuessOverWorst = 16, kMostShortfallOfGuess = 8;
// A block is void if it is so far below the usual size, after steps that can enlarge nothing by
// more than the second figure above it.
constexpr double kVoidLog2 = -13, kMostGrowthOfIsometriesLog2 = 10;
constexpr double kDeepestVoid = 0x1p200, kMostNoiseOfVoid = 0x1p-40;
// A leg goes on to the next stop if it has fewer steps. A run of twice as many is one leg. But a
// large operand has a leg of its own.
constexpr std::size_t kLegSteps = 4;
constexpr Bytes kBytesPerDither = 256 * KiB;

// The size of an entry whose roundings stand for those of all that the trails cannot see.
double unseen_log2(double reach_log2) {
  return reach_log2 + std::log2(kFarthestTrail / kFloorBelowWorst);
}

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
  const double unseen = std::exp2(unseen_log2(reach_log2) - static_cast<double>(magnitude.exp2));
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

RunTrail::RunTrail(const RunShape& shape, const Run& run, std::span<const Run::Stop> stops,
                   unsigned threads, double blocks, double slices)
    : shape_(shape), has_blocks_(blocks > 1), copies_(blocks * slices) {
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
      if (!run.tile_modes(i))
        legs_.back().signer.emplace(shape.element, stops[i].layout, 0, stops[i].layout);
      start = done;
    }
  }
  legs_.push_back({stops.size(), shape.steps.size(), volume(shape.output)});
}

RunTrail::Execution::Execution(const RunTrail& trail, std::span<const Part> input,
                               std::span<const Part> operands, Workers& workers,
                               std::uint64_t place)
    : trail_(trail),
      operands_(operands),
      workers_(workers),
      place_(place),
      start_(whole_of(input)) {}

void RunTrail::Execution::before_pass(std::size_t pass, PassWatch& watch) {
  if (pass != trail_.legs_[leg_].stop) return;
  watch.output.signs = true;
  if (!is_single(trail_.shape_.element)) return;
  const double usual_log2 = usual_size_log2();
  reach_log2_ = reach_of_leg_log2(usual_log2);
  if (watch.weights && std::isfinite(reach_log2_)) {
    const double least = unseen_log2(reach_log2_);
    const double size = std::clamp(usual_log2, least, least + std::log2(kMostGuessOverWorst));
    watch.floor_log2 = static_cast<std::int64_t>(std::floor(size)) + kFloorLog2;
  }
  added_floor_log2_ = watch.floor_log2;
}

void RunTrail::Execution::stop_at(std::size_t stop, Part& tensor, const PassWatch& watch) {
  const LegEnd& end = trail_.legs_[leg_];
  if (stop != end.stop) return;
  end_leg({&tensor, 1}, end.signer ? end.signer->sign({&tensor, 1}, workers_).first
                                   : watch.output.signature(tensor.magnitude, end.elements));
}

double RunTrail::Execution::finish(std::span<Part> output, const Signature& signature) {
  end_leg(output, signature);
  if (is_void_) hand_on_void(output);
  return marks_;
}

std::pair<std::size_t, std::size_t> RunTrail::Execution::steps_of_leg() const {
  return {leg_ == 0 ? 0 : trail_.legs_[leg_ - 1].steps_done, trail_.legs_[leg_].steps_done};
}

// At the leg's end, if its steps treat the tensor as they would white noise.
double RunTrail::Execution::usual_size_log2() const {
  double size = norm_log2(start_, 1);
  for (auto [step, end] = steps_of_leg(); step < end; ++step)
    size += norm_log2(operands_[step].magnitude, volume(trail_.shape_.steps[step].summed));
  return size;
}

// Steps that are nearly isometries do not shrink a block, so it was noise before them. After other
// steps it may be small by its nature, and a floor for the usual size would bury it.
bool RunTrail::Execution::is_void(const Magnitude& end) const {
  const double usual = usual_size_log2();
  if (!trail_.has_blocks_ || !(norm_log2(end, 1) < usual + kVoidLog2)) return false;
  const auto [first, last] = steps_of_leg();
  return norm_log2(start_, 1) + trail_.growth_.log2(first, last, operands_) <
         usual + kMostGrowthOfIsometriesLog2;
}

// A rough bound will do if its floor is below that of the usual size.
double RunTrail::Execution::reach_of_leg_log2(double usual_log2) const {
  const RunShape& shape = trail_.shape_;
  const auto [first, last] = steps_of_leg();
  const double elements =
      trail_.copies_ * (leg_ == 0 ? volume(shape.input) : trail_.legs_[leg_ - 1].elements);
  const double summed_log2 = leg_ == 0 ? std::log2(volume(shape.summed_first)) / 2 : 0;
  if (last == first + 1 && summed_log2 == 0) {
    return reach_log2(start_, elements, operands_[first].magnitude,
                      trail_.copies_ * volume(shape.steps[first].operand));
  }
  const double norm = norm_log2(start_, elements) + summed_log2;
  const double rough = norm + trail_.growth_.rough_log2(first, last, operands_);
  return unseen_log2(rough) <= usual_log2 ? rough
                                          : norm + trail_.growth_.log2(first, last, operands_);
}

// Returns false if the floor buries a block that is not void.
bool RunTrail::Execution::complete_floor(std::span<Part> parts) const {
  const Magnitude& magnitude = parts.front().magnitude;
  const double floor = probe_floor(magnitude, reach_log2_);
  const double added = added_floor_log2_ ? power_of_two(*added_floor_log2_ - magnitude.exp2) : 0;
  const double size =
      is_void_ ? std::exp2(norm_log2(start_, 1) - magnitude.exp2) : magnitude.largest;
  if (added > 0 && floor <= kMostShortfallOfGuess * added) return added < size || size == 0;
  const std::uint64_t elements = trail_.legs_[leg_].elements / parts.size();
  return add_probe_floor(trail_.shape_.element, parts, elements, floor, workers_);
}

void RunTrail::Execution::end_leg(std::span<Part> parts, const Signature& signature) {
  const Magnitude& magnitude = parts.front().magnitude;
  is_void_ = is_void(magnitude);
  if (is_void_) {
    const double usual = usual_size_log2(), rms = std::exp2(usual - std::floor(usual));
    start_ = {.exp2 = static_cast<std::int64_t>(std::floor(usual)), .largest = rms, .rms = rms};
  } else {
    marks_ += mark_of(magnitude, trail_.legs_[leg_].elements, signature, place_ + leg_);
  }
  if (is_single(trail_.shape_.element) && !complete_floor(parts)) marks_ = INFINITY;
  if (!is_void_) start_ = magnitude;
  ++leg_;
}

// The next phase must make its floor for the usual size too. So, like a piece of any block, it gets
// the rms of more than itself. The ratio of its noise to that stays, so one whose running estimate
// shows a cancellation must keep its own.
void RunTrail::Execution::hand_on_void(std::span<Part> output) const {
  const Magnitude own = output.front().magnitude;
  const double factor = std::exp2(norm_log2(start_, 1) - norm_log2(own, 1));
  if (!(factor < kDeepestVoid) || own.noise > kMostNoiseOfVoid * own.rms) return;
  for (Part& part : output) {
    part.magnitude.rms *= factor;
    part.magnitude.noise *= factor;
    part.magnitude.fresh_noise *= factor;
  }
}

}  // namespace harrow
