#include "execute/accuracy/correcting.h"

#include "execute/accuracy/exact_values.h"
#include "execute/accuracy/tunables.h"
#include "tensor/passes/pass_plan.h"

namespace harrow {
namespace {

// Other coins for other entries, and no kernel but the plain ones, which lemma 2 is about.
Dither coins_of(const Context& context) {
  Dither dither = thread_dither().at(context.plan.checks.seed);
  dither.small_terms = SmallTerms::kIgnored;
  return dither;
}

}  // namespace

PhaseCorrection::PhaseCorrection(Context& context, const Phase& phase, const RunShape& shape,
                                 const Run& run, std::span<const Run::Stop> stops)
    : context_(context),
      phase_(phase),
      certificate_(context.plan.certificate.value()),
      allowances_(certificate_.phases.at(phase.result)) {
  for (const auto& [value, steps] : certificate_.phases) all_steps_ += steps.size();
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

  Modes modes = without(shape.input, shape.summed_first);
  for (std::size_t i = 0; i <= stops.size(); ++i) {
    const bool is_last = i == stops.size();
    Pass pass{.first_step = i == 0 ? 0 : passes_.back().end_step,
              .end_step = first_sums + (is_last ? shape.steps.size() : stops[i].steps_done),
              .input = i == 0 ? Layout::dense(shape.input, shape.input_part_modes)
                              : passes_.back().output,
              .output = is_last ? Layout::dense(shape.output, shape.output_part_modes)
                                : Layout::dense(stops[i].layout)};
    std::uint64_t most_elements = volume(pass.input.modes);
    for (std::size_t step = std::max(pass.first_step, first_sums); step < pass.end_step; ++step) {
      apply(*steps_[step].shape, modes);
      most_elements = std::max(most_elements, volume(modes));
    }
    const bool is_small = phase.block_modes.empty() && most_elements <= kMostElementsKeptWide;
    // A pass without steps only permutes, which is exact.
    pass.is_wide = pass.first_step < pass.end_step && (is_small || !run.tile_modes(i));
    passes_.push_back(std::move(pass));
  }
  if (phase.block_modes.empty() && context.exact_values->is_leaf(phase.input))
    repeated_passes_ = std::ranges::find(passes_, false, &Pass::is_wide) - passes_.begin();
}

WideTensor PhaseCorrection::make_operand(std::size_t step) const {
  const Complex one = 1;
  return steps_[step].shape ? context_.exact_values->make(steps_[step].value)
                            : WideTensor::of({}, std::span(&one, 1));
}

void PhaseCorrection::apply_step(std::size_t number, const WideTensor& operand, std::uint64_t block,
                                 WideTensor& tensor) const {
  const Step& step = steps_[number];
  tensor = step.shape ? tensor.absorbing(operand, *step.shape, step.start(block))
                      : tensor.summed_over(phase_.summed_first);
}

bool PhaseCorrection::is_discarded(std::size_t pass) const {
  return passes_[pass].is_wide && pass + 1 < passes_.size() && passes_[pass + 1].is_wide;
}

PhaseCorrection::Execution::Execution(PhaseCorrection& phase, std::span<const Part> input,
                                      std::uint64_t block)
    : phase_(phase), block_(block), coins_(coins_of(phase.context_)) {
  std::call_once(phase.made_operands_, [&] {
    for (std::size_t i = 0; i < phase.steps_.size(); ++i)
      phase.steps_[i].operand.exact = phase.make_operand(i);
  });
  const ValueId source = phase.phase_.input;
  if (phase.context_.exact_values->is_leaf(source)) return;
  for (const Part& part : input) exposure_.include(Exposure::of(part.magnitude.amplification));
  if (!phase.context_.program.values[source].blocked())
    exposure_ = exposure_.shared_among(volume(phase.phase_.block_modes));
}

void PhaseCorrection::Execution::before_pass(std::size_t number, std::span<const Part> input,
                                             PassWatch& watch) {
  const Pass& pass = phase_.passes_[number];
  if (pass.is_wide) {
    if (!exact_) exact_ = WideTensor::of(pass.input, input);
    if (number == 0 && phase_.repeated_passes_ > 0) twin_ = WideTensor::of(pass.input, input);
    return;
  }
  sampled_.steps.clear();
  for (std::size_t i = pass.first_step; i < pass.end_step; ++i) {
    const auto [log2_environment, noise, least_weight] = phase_.allowances_[i];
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
      const bool is_allowed = step.log2_rounding <= step.log2_noise + std::log2(kAllowedRounding);
      expose(pass.first_step + i, is_allowed ? StepCorrection::kNothing : step.log2_rounding,
             step.log2_bias);
    }
    return;
  }
  WideTensor& tensor = exact_.value();
  for (std::size_t i = pass.first_step; i < pass.end_step; ++i) {
    phase_.apply_step(i, phase_.steps_[i].operand.exact, block_, tensor);
    if (twin_) phase_.apply_step(i, phase_.make_operand(i), block_, *twin_);
  }
  if (phase_.is_discarded(number)) return;
  if (twin_ && (twin_->numbers != tensor.numbers || twin_->exp2 != tensor.exp2))
    exposure_.fault = INFINITY;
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
  const double log2_reach =
      phase_.allowances_[step].log2_environment - phase_.certificate_.log2_unit;
  exposure_.variance += std::exp2(2 * (log2_rounding + log2_reach)) +
                        std::exp2(2 * (log2_bias + log2_reach)) * phase_.all_steps_ *
                            kDeviationsOfBias * kDeviationsOfBias;
}

void PhaseCorrection::Execution::note_gap(std::size_t number, double log2_gap) {
  const Pass& pass = phase_.passes_[number];
  if (phase_.is_discarded(number) || number < phase_.repeated_passes_) return;
  // A permutation moves no checksum unless it breaks a seal too.
  if (pass.first_step == pass.end_step) return;
  const auto elements = static_cast<double>(volume(pass.output.modes));
  const double fault = std::exp2(log2_gap + phase_.allowances_[pass.end_step - 1].log2_environment -
                                 phase_.certificate_.log2_unit) *
                       std::sqrt(std::min(kRarityOfExposedPlaces / elements, 1.0));
  exposure_.fault = std::isnan(fault) ? INFINITY : std::max(exposure_.fault, fault);
}

void PhaseCorrection::Execution::finish(std::span<Part> output) const {
  const std::uint32_t word = exposure_.shared_among(output.size()).word();
  for (Part& part : output) part.magnitude.amplification = word;
}

}  // namespace harrow
