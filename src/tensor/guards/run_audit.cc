#include "tensor/guards/run_audit.h"

#include <cmath>

#include "tensor/guards/growth.h"
#include "tensor/scaling.h"

namespace harrow {

RunAudit::RunAudit(const RunShape& shape, std::span<const Run::Stop> stops, unsigned threads)
    : shape_(shape) {
  RunShape pass{.input = shape.input,
                .input_part_modes = shape.input_part_modes,
                .summed_first = shape.summed_first,
                .element = shape.element};
  const Run::Stop start, finish{shape.steps.size(), shape.output};
  for (std::size_t i = 0; i <= stops.size(); ++i) {
    const Run::Stop &from = i == 0 ? start : stops[i - 1],
                    &to = i < stops.size() ? stops[i] : finish;
    const auto steps = std::span(shape.steps).first(to.steps_done).subspan(from.steps_done);
    pass.steps.assign(steps.begin(), steps.end());
    pass.output = to.layout;
    passes_.push_back(
        {PassAudit(pass, from.offset, threads), from.steps_done, steps.size(), volume(pass.input)});
    pass = {.input = to.layout, .element = shape.element};
  }
}

bool RunAudit::fits(Bytes workspace) const {
  return std::ranges::all_of(passes_,
                             [&](const Audited& one) { return one.audit.fits(workspace); });
}

double RunAudit::weighted_multiply_adds() const {
  double work = 0;
  for (const Audited& pass : passes_) work += pass.audit.weighted_multiply_adds();
  return work;
}

Bytes RunAudit::table_bytes() const {
  Bytes bytes = 0;
  for (const Audited& pass : passes_) bytes += pass.audit.table_bytes();
  return bytes;
}

RunAudit::Execution::Execution(const RunAudit& audit, std::span<const Part> input,
                               std::span<const Part> operands, std::span<std::byte> workspace,
                               Workers& workers)
    : audit_(audit), operands_(operands), workspace_(workspace), workers_(workers) {
  const PassAudit::Reading reading = read(0, input);
  seal_of_input = reading.seal;
  input_ = reading.magnitude;
  expected_ = reading.of_output;
}

PassAudit::Reading RunAudit::Execution::read(std::size_t pass, std::span<const Part> input) const {
  const Audited& own = audit_.passes_[pass];
  return own.audit.read(input, operands_.subspan(own.first_step, own.steps), workspace_, workers_);
}

Signature RunAudit::Execution::stop_at(const Part& tensor) {
  const PassAudit::Reading reading = read(pass_ + 1, {&tensor, 1});
  const double elements = audit_.passes_[pass_ + 1].input_elements;
  compare(reading.of_input + Signature::of(0, tensor.magnitude, elements));
  ++pass_;
  input_ = reading.magnitude;
  expected_ = reading.of_output;
  return reading.of_input;
}

AuditOutcome RunAudit::Execution::finish(const Signature& of_output) {
  compare(of_output);
  return outcome_;
}

void RunAudit::Execution::compare(const Signature& found) {
  if (agree(expected_, found)) return;
  const Audited& pass = audit_.passes_[pass_];
  const double growth = growth_log2(
      audit_.shape_.element, std::span(audit_.shape_.steps).subspan(pass.first_step, pass.steps),
      operands_.subspan(pass.first_step, pass.steps));
  const Magnitude grown{.exp2 = input_.exp2 + std::llround(growth), .rms = input_.rms};
  const bool is_explained = agree(expected_, found + Signature::of(0, grown, pass.input_elements));
  outcome_ = std::max(outcome_, is_explained ? AuditOutcome::kDoubtful : AuditOutcome::kFailed);
}

}  // namespace harrow
