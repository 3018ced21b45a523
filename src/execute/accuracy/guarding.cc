#include "execute/accuracy/guarding.h"

#include <cmath>
#include <map>

#include "execute/accuracy/correcting.h"
#include "execute/accuracy/harmless_underflow.h"
#include "tensor/guards/run_audit.h"

namespace harrow {
namespace {

// Folded factors are kept on the heap for their further products, up to this many elements.
constexpr std::uint64_t kMostFoldedElements = 1 << 14;

Seal imbalance_of(const Context& context, const Part& part, std::uint64_t elements) {
  return part.magnitude.seal - seal_of(part, context.values.bytes(elements));
}

// Without negative numbers nothing can cancel, so there a doubt is a failure.
void settle(const Context& context, AuditOutcome outcome, Magnitude& written) {
  if (outcome == AuditOutcome::kPassed) return;
  if (context.auditing == Auditing::kStrict &&
      (outcome == AuditOutcome::kFailed || context.plan.checks.rounding_bound > 0)) {
    throw Miscalculated("its arithmetic failed a checksum, so its processor may be faulty");
  }
  written.seal += Seal(1);
}

// Empty unless the run in hand is to be proved.
std::span<const double> most_log2_gaps(const Context& context, ValueId result) {
  if (!is_proved(context)) return {};
  return context.plan.norm_proof->log2_gaps.at(result);
}

}  // namespace

void seal_part(const Context& context, Part& part, std::uint64_t elements) {
  if (is_guarded(context)) part.magnitude.seal = seal_of(part, context.values.bytes(elements));
}

Magnitude unify_sealed(const Context& context, std::span<const Part> parts,
                       std::uint64_t elements) {
  const Bytes bytes = context.values.bytes(elements);
  Seal before;
  for (const Part& part : parts) before += is_guarded(context) ? seal_of(part, bytes) : Seal();
  Magnitude whole = unify(context.values.element(), parts, elements);
  // Scaling changes the seal only of a subnormal number, or by a fault. A run that may have no
  // check must take it for a fault, unless it has underflowed and so will have one.
  const bool keeps_seal =
      (is_proved(context) || is_corrected(context)) && !std::isfinite(whole.lost_log2);
  if (is_guarded(context) && !keeps_seal)
    whole.seal += seal_of({parts.front().data, whole}, bytes * parts.size()) - before;
  if (is_corrected(context)) {
    Exposure exposure;
    for (const Part& part : parts) exposure.include(Exposure::of(part.magnitude.amplification));
    whole.amplification = exposure.word();
  }
  return whole;
}

Magnitude magnitude_to_collect(const Context& context, const Part& part, std::uint64_t elements) {
  Magnitude magnitude = part.magnitude;
  magnitude.seal = is_guarded(context) ? imbalance_of(context, part, elements) : Seal();
  return magnitude;
}

struct PhaseGuard::Guards {
  RunShape shape;
  std::vector<std::optional<TileWeights>> watched;  // By pass.
  std::vector<std::size_t> first_steps{0};          // By pass, and then the end.
  std::optional<Fold> output;                       // Unless the last pass is watched.
  std::optional<RunAudit> audit;
  std::optional<PhaseCorrection> correction;  // It serves only the first run.
};

PhaseGuard::PhaseGuard(Context& context, const Phase& phase, const RunShape& shape, const Run& run,
                       std::span<const Run::Stop> stops)
    : context_(context), phase_(phase), guards_(new Guards{shape}) {
  const unsigned threads = context.program.threads_per_run(phase);
  if (!is_audited_by_repeating(phase, shape)) {
    guards_->audit.emplace(guards_->shape, run, stops, threads);
  }
  for (std::size_t pass = 0; pass <= stops.size(); ++pass) {
    guards_->first_steps.push_back(pass < stops.size() ? stops[pass].steps_done
                                                       : shape.steps.size());
    std::optional<TileWeights>& weights = guards_->watched.emplace_back();
    if (const TileModes* modes = run.tile_modes(pass)) weights.emplace(shape.element, *modes);
  }
  const std::optional<Certificate>& certificate = context.plan.certificate;
  if (certificate && certificate->phases.contains(phase.result))
    guards_->correction.emplace(context, phase, guards_->shape, run, stops);
  if (!guards_->watched.back() || (guards_->correction && guards_->correction->replaces_output()))
    guards_->output.emplace(shape.element, shape.output, shape.output_part_modes, shape.output);
}

PhaseGuard::~PhaseGuard() = default;

bool PhaseGuard::repeats_blocks() const {
  return guards_->audit && guards_->correction && guards_->correction->is_repeated() &&
         is_corrected(context_);
}

// Each part of an output has the same share of its seal.
void PhaseGuard::compare(const Magnitude& first, Magnitude& second) const {
  if (first.seal != second.seal || first.exp2 != second.exp2)
    settle(context_, AuditOutcome::kFailed, second);
}

void PhaseGuard::finish() {
  if (guards_->audit) guards_->audit->forget_operands();
}

Bytes PhaseGuard::table_bytes() const {
  constexpr Bytes kPerStep = 256, kPerOutputElement = 16, kMostOfOutput = 6 * KiB;
  const RunShape& shape = guards_->shape;
  Bytes bytes = sizeof(Guards) + kPerStep * (shape.steps.size() + 1);
  if (guards_->output) bytes += std::min(kPerOutputElement * volume(shape.output), kMostOfOutput);
  for (const auto& weights : guards_->watched) bytes += weights ? weights->table_bytes() : 0;
  return bytes + (guards_->audit ? guards_->audit->table_bytes() : 0);
}

// A member's last block takes the imbalances of the replicated values, once it has used them.
Seal PhaseGuard::inherited(std::uint64_t block) const {
  const std::uint64_t blocks = volume(phase_.block_modes);
  Seal all;
  if (blocks > 1 && block + 1 != context_.block_map.owned(context_.rank, blocks).end) return all;
  const auto include = [&](ValueId id) {
    const Value& value = context_.program.values[id];
    if (value.blocked()) return;
    all += imbalance_of(context_, context_.values.replicated(id), volume(value.modes));
  };
  include(phase_.input);
  for (const Absorb& step : phase_.steps) include(step.operand);
  return all;
}

void PhaseGuard::execute(const Run& run, std::span<const Part> input,
                         std::span<const Part> operands, std::span<Part> output,
                         std::span<std::byte> workspace, Workers& workers,
                         const std::function<void()>& before_writing, std::uint64_t block) const {
  const Guards& guards = *guards_;
  const std::uint64_t output_elements = volume(guards.shape.output);
  AuditOutcome outcome = AuditOutcome::kPassed;
  std::optional<RunAudit::Execution> audit;
  std::optional<Seal> of_first_time;
  std::optional<PhaseCorrection::Execution> correction;
  if (guards.audit && guards.audit->fits(workspace.size()))
    audit.emplace(*guards.audit, operands, workspace, workers);
  const std::span gaps = most_log2_gaps(context_, phase_.result);
  if (audit) audit->most_log2_gaps = gaps;
  if (guards.audit && !audit && !gaps.empty()) outcome = AuditOutcome::kDoubtful;
  PassWatch watch;
  std::span<const Part> read;  // By the pass in hand.
  const auto before_pass = [&](std::size_t pass, std::span<const Part> tensor) {
    read = tensor;
    const std::optional<TileWeights>& weights = guards.watched[pass];
    watch = {.weights = weights ? &*weights : nullptr};
    if (pass + 1 == guards.watched.size()) watch.output = {.signs = true, .seals = true};
    if (correction) correction->before_pass(pass, tensor, watch);
    if (audit) audit->before_pass(pass, tensor, watch);
  };
  const auto after_pass = [&](std::size_t pass, std::span<Part> tensor) {
    if (correction) correction->after_pass(pass, tensor);
    if (audit) audit->after_pass(watch);
    if (!is_proved(context_) || !std::isfinite(tensor.front().magnitude.lost_log2)) return;
    UnderflowReach reach(read);
    for (std::size_t i = guards.first_steps[pass]; i < guards.first_steps[pass + 1]; ++i)
      reach.multiply_by(operands[i].magnitude, volume(guards.shape.steps[i].operand));
    for (Part& part : tensor) reach.forgive(part.magnitude);
  };
  const auto at_stop = [&](std::size_t stop, Part& tensor) {
    after_pass(stop, {&tensor, 1});
    before_pass(stop + 1, {&tensor, 1});
  };
  const auto execute_once = [&](const std::function<void()>& when_writing) {
    correction.reset();
    if (guards.correction && is_corrected(context_)) {
      correction.emplace(*guards_->correction, input, block);
      if (audit) audit->on_gap = [&](auto pass, double gap) { correction->note_gap(pass, gap); };
      if (guards.audit && !audit) correction->note_no_audit();
    }
    before_pass(0, input);
    run.execute(input, operands, output, workspace, workers, when_writing, block,
                std::cref(at_stop), &watch);
    after_pass(guards.watched.size() - 1, output);
  };
  if (!guards.audit) {
    execute_once({});
    Seal& seal = of_first_time.emplace();
    for (const Part& part : output)
      seal += seal_of(part, context_.values.bytes(output_elements / output.size()));
  }
  execute_once(before_writing);

  const auto [signature, seal] =
      guards.output ? guards.output->sign(output, workers)
                    : std::pair(watch.output.signature(output.front().magnitude, output_elements),
                                watch.output.seal());
  if (audit) outcome = audit->finish(signature);
  if (of_first_time && *of_first_time != seal) outcome = AuditOutcome::kFailed;

  Magnitude passed_on{.seal = inherited(block)};
  if (context_.program.values[phase_.input].blocked() || (audit && !phase_.block_modes.empty())) {
    for (const Part& part : input) passed_on.seal += part.magnitude.seal;
    if (audit) passed_on.seal = passed_on.seal - audit->seal_of_input;
  }
  settle(context_, outcome, passed_on);
  const Seal share = (passed_on.seal + seal).shared_among(output.size());
  for (Part& part : output) part.magnitude.seal = share;
  if (correction) correction->finish(output);
}

struct ProductGuard::Guards {
  ProductShape shape;
  std::uint64_t end_turn;
  ProductAudit audit{shape};
  std::map<std::uint64_t, Signature> expected;          // By block.
  std::map<std::size_t, ProductAudit::Folded> factors;  // By need.
};

ProductGuard::ProductGuard(Context& context, const MultiplyGeometry& geometry, ValueId result,
                           std::uint64_t end_turn)
    : context_(context), result_(result) {
  ProductShape shape = geometry.product();
  shape.element = context.values.element();
  guards_ = std::make_unique<Guards>(Guards{shape, end_turn});
}

ProductGuard::~ProductGuard() = default;

void ProductGuard::forget_factor(std::size_t need) {
  guards_->factors.erase(need);
}

// Every block of an operand is in as many products, so their imbalances still cancel.
void ProductGuard::add(const Part& left, const Part& right, Part& sum,
                       const Round::Product& product, std::uint64_t turn) {
  auto& [shape, end_turn, audit, expected, factors] = *guards_;
  Workers& workers = context_.workers;
  const std::uint64_t block = product.result_block;
  Magnitude& total = sum.magnitude;
  Seal imbalance;
  if (!expected.contains(block)) {
    const auto [signature, seal] = audit.sign_sum(sum, workers);
    expected[block] = signature;
    imbalance = Seal() - seal;
  }
  const auto [added, of_factors] =
      audit.sign_product(left, right, factors[product.left], factors[product.right], workers);
  if (factors.size() * shape.inner > kMostFoldedElements) factors.clear();
  expected[block] = expected[block] + added;
  imbalance += left.magnitude.seal + right.magnitude.seal - of_factors;
  UnderflowReach reach({&left, 1});
  reach.multiply_by(right.magnitude, shape.inner);
  reach.add_to(total);
  add_product(shape, left, right, sum, workers);
  if (is_proved(context_)) reach.forgive(total);
  total.seal += imbalance;

  if (turn + 1 != end_turn) return;
  const auto [found, seal] = audit.sign_sum(sum, workers);
  total.seal += seal;
  const Signature right_one = expected.extract(block).mapped();
  if (agree(right_one, found)) {
    const std::span gaps = most_log2_gaps(context_, result_);
    if (!gaps.empty() && !(log2_gap(right_one, found) <= gaps[0]))
      settle(context_, AuditOutcome::kDoubtful, total);
    return;
  }
  // The terms are that much larger if all the weight lies on one of them.
  const Signature more{0, right_one.slack * std::sqrt(shape.batch * shape.inner), right_one.exp2};
  const bool is_explained = agree(right_one + more, found);
  settle(context_, is_explained ? AuditOutcome::kDoubtful : AuditOutcome::kFailed, total);
}

}  // namespace harrow
