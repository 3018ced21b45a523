#include "execute/accuracy/correcting.h"

#include "base/hang_detection/tick.h"
#include "execute/accuracy/exact_values.h"
#include "execute/accuracy/tunables.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {
namespace {

// Other coins for other entries and for each plan of a job, and no kernel but the plain ones, which
// lemma 2 is about.
Dither coins_of(const Context& context) {
  Dither dither =
      thread_dither().at(context.plan.checks.seed).at(context.plan.certificate->earlier_plans);
  dither.small_terms = SmallTerms::kIgnored;
  return dither;
}

}  // namespace

PhaseCorrection::PhaseCorrection(Context& context, const Phase& phase, const RunShape& shape,
                                 const Run& run, std::span<const Run::Stop> stops)
    : context_(context),
      phase_(phase),
      certificate_(context.plan.certificate.value()),
      certified_(certificate_.phases.at(phase.result)),
      is_first_(!certificate_.phases.contains(phase.input)) {
  for (const auto& [value, one] : certificate_.phases) all_steps_ += one.steps.size();
  if (!phase.summed_first.empty()) steps_.emplace_back().operand.starts = {0};
  const std::size_t first_sums = steps_.size();
  for (std::size_t i = 0; i < phase.steps.size(); ++i) {
    const Modes& whole = context.program.values[phase.steps[i].operand].modes;
    const Modes views = shared_with(whole, phase.block_modes);
    Step& step = steps_.emplace_back();
    step.shape = &shape.steps[i];
    step.value = phase.steps[i].operand;
    step.start = Projection(phase.block_modes, whole);
    const Projection start_of_view(views, whole);
    for (std::uint64_t view = 0; view < volume(views); ++view)
      step.operand.starts.push_back(start_of_view(view));
  }

  for (std::size_t i = 0; i <= stops.size(); ++i) {
    const bool is_last = i == stops.size();
    Pass pass{.first_step = i == 0 ? 0 : passes_.back().end_step,
              .end_step = first_sums + (is_last ? shape.steps.size() : stops[i].steps_done),
              .input = i == 0 ? Layout::dense(shape.input, shape.input_part_modes)
                              : passes_.back().output,
              .output = is_last ? Layout::dense(shape.output, shape.output_part_modes)
                                : Layout::dense(stops[i].layout)};
    // A pass without steps only permutes, which is exact.
    pass.is_wide = pass.first_step < pass.end_step &&
                   (pass.first_step < certified_.head_steps || !run.tile_modes(i));
    passes_.push_back(std::move(pass));
  }
  const auto is_sampled = [](const Pass& pass) {
    return !pass.is_wide && pass.first_step < pass.end_step;
  };
  if (certified_.head_steps > 0)
    head_passes_ = std::ranges::find_if(passes_, is_sampled) - passes_.begin();
  // The first input may take seconds, for which no other thread should be seen to wait.
  if (is_corrected(context)) make_operands();
}

void PhaseCorrection::make_operands() {
  std::call_once(made_operands_, [&] {
    const Complex one = 1;
    if (is_first_) first_input_ = make(phase_.input);
    for (Step& step : steps_)
      step.operand.exact = step.shape ? make(step.value) : WideTensor::of({}, std::span(&one, 1));
  });
}

// Elsewhere a wrong operand shows in the checksums, which come from the plain one.
WideTensor PhaseCorrection::make(ValueId value) {
  WideTensor made = context_.exact_values->make(value);
  if (head_passes_ > 0 || is_repeated())
    operands_differed_ |= !made.is_same_as(context_.exact_values->make(value));
  return made;
}

void PhaseCorrection::apply_step(std::size_t number, const WideTensor& operand, std::uint64_t block,
                                 WideTensor& tensor) const {
  hang_detection::tick();
  const Step& step = steps_[number];
  tensor = step.shape ? tensor.absorbing(operand, *step.shape, step.start(block))
                      : tensor.summed_over(phase_.summed_first);
}

bool PhaseCorrection::is_discarded(std::size_t pass) const {
  const auto next = std::find_if(passes_.begin() + pass + 1, passes_.end(),
                                 [](const Pass& one) { return one.first_step < one.end_step; });
  return passes_[pass].is_wide && next != passes_.end() && next->is_wide;
}

PhaseCorrection::Execution::Execution(PhaseCorrection& phase, std::span<const Part> input,
                                      std::uint64_t block)
    : phase_(phase), block_(block), coins_(coins_of(phase.context_)) {
  phase.make_operands();
  if (phase.operands_differed_) exposure_.fault = INFINITY;
  if (phase.is_first_) return;
  for (const Part& part : input) exposure_.include(Exposure::of(part.magnitude.amplification));
  if (!phase.context_.program.values[phase.phase_.input].blocked())
    exposure_ = exposure_.shared_among(volume(phase.phase_.block_modes));
}

void PhaseCorrection::Execution::before_pass(std::size_t number, std::span<const Part> input,
                                             PassWatch& watch) {
  const Pass& pass = phase_.passes_[number];
  if (pass.is_wide) {
    if (exact_) return;
    const auto start = [&] {
      if (!phase_.is_first_ || pass.first_step > 0) return WideTensor::of(pass.input, input);
      const WideTensor& whole = phase_.first_input_;
      return whole.laid_out(pass.input.modes,
                            Projection(phase_.phase_.block_modes, whole.modes)(block_));
    };
    exact_ = start();
    if (number < phase_.head_passes_) twin_ = start();
    return;
  }
  sampled_.steps.clear();
  for (std::size_t i = pass.first_step; i < pass.end_step; ++i) {
    const auto [log2_environment, noise, least_weight, rounding] = phase_.certified_.steps[i];
    sampled_.steps.push_back(
        {.operand = &phase_.steps_[i].operand,
         .start = phase_.steps_[i].start(block_),
         .log2_noise = std::log2(noise) + phase_.certificate_.log2_unit - log2_environment,
         .least_weight = least_weight});
  }
  if (!sampled_.steps.empty()) watch.correction = &sampled_;
}

void PhaseCorrection::Execution::after_pass(std::size_t number, std::span<Part> output) {
  const Pass& pass = phase_.passes_[number];
  if (!pass.is_wide) {
    for (std::size_t i = 0; i < sampled_.steps.size(); ++i) {
      const StepCorrection& step = sampled_.steps[i];
      // A step that was sampled has some bias to report, even if its input is zero.
      HARROW_CHECK(step.log2_bias != StepCorrection::kNothing);
      expose(pass.first_step + i, step.log2_rounding, step.log2_bias);
    }
    return;
  }
  WideTensor& tensor = exact_.value();
  for (std::size_t i = pass.first_step; i < pass.end_step; ++i) {
    phase_.apply_step(i, phase_.steps_[i].operand.exact, block_, tensor);
    if (twin_) phase_.apply_step(i, phase_.steps_[i].operand.exact, block_, *twin_);
  }
  if (phase_.is_discarded(number)) return;
  if (twin_ && !twin_->is_same_as(tensor)) exposure_.fault = INFINITY;
  twin_.reset();
  // No pass has the place of these coins.
  const Dither coins = Dither{.seed = ~thread_dither().seed}.at(number);
  const double log2_rounding = tensor.round_into(pass.output, output, coins);
  expose(
      pass.end_step - 1, log2_rounding,
      std::log2(tensor.error + wide_error(1) * tensor.norm()) + static_cast<double>(tensor.exp2));
  exact_.reset();
}

void PhaseCorrection::Execution::expose(std::size_t step, double log2_rounding, double log2_bias) {
  const StepAllowance& allowance = phase_.certified_.steps[step];
  const double log2_reach = allowance.log2_environment - phase_.certificate_.log2_unit;
  const double excess =
      std::exp2(2 * (log2_rounding + log2_reach)) - allowance.rounding * allowance.rounding;
  exposure_.variance += (excess < 0 ? 0 : excess) + std::exp2(2 * (log2_bias + log2_reach)) *
                                                        phase_.all_steps_ * kDeviationsOfBias *
                                                        kDeviationsOfBias;
}

void PhaseCorrection::Execution::note_gap(std::size_t number, double log2_gap) {
  const Pass& pass = phase_.passes_[number];
  if (phase_.is_discarded(number) || number < phase_.head_passes_ || phase_.is_repeated()) return;
  // A permutation moves no checksum unless it breaks a seal too.
  if (pass.first_step == pass.end_step) return;
  const auto elements = static_cast<double>(volume(pass.output.modes));
  const double fault =
      std::exp2(log2_gap + phase_.certified_.steps[pass.end_step - 1].log2_environment -
                phase_.certificate_.log2_unit) *
      std::sqrt(std::min(kRarityOfExposedPlaces / elements, 1.0));
  exposure_.fault = std::isnan(fault) ? INFINITY : std::max(exposure_.fault, fault);
}

void PhaseCorrection::Execution::finish(std::span<Part> output) const {
  const std::uint32_t word = exposure_.shared_among(output.size()).word();
  for (Part& part : output) part.magnitude.amplification = word;
}

}  // namespace harrow
