#include "execute/accuracy/auditing.h"

#include "base/pool.h"
#include "execute/accuracy/tunables.h"
#include "plan/geometry.h"
#include "tensor/guards/run_audit.h"

namespace harrow {

void fail_repetition() {
  throw Miscalculated("the same arithmetic gave it two results, so its processor may be faulty");
}

void fail_memory() {
  throw Miscalculated("a number changed while it was being added up, so its memory may be faulty");
}

bool is_auditable(const Program& program) {
  return program.environments.empty() && program.sector_phases.empty() && !is_wide(program.element);
}

bool audits_further_runs(const Plan& plan) {
  return (plan.checks.audited || plan.prediction.flops >= kLeastFlopsToFindFaults) &&
         !is_wide(plan.program.element) &&
         std::ranges::count(plan.checks.runs, Rounding::kPerturbed) >= 3;
}

bool is_audited(const Plan& plan, std::uint32_t run) {
  const Rounding rounding = plan.checks.runs[run];
  if (run == 0) return plan.checks.audited && rounding == Rounding::kPlain;
  return run >= plan.checks.first_runs &&
         (rounding == Rounding::kPlain || rounding == Rounding::kPerturbed ||
          rounding == Rounding::kLoud) &&
         audits_further_runs(plan);
}

bool is_audited_by_repeating(const Phase& phase, const RunShape& shape) {
  return phase.block_modes.empty() && volume(shape.input) <= kMostRepeatedMultiplyAdds &&
         run_cost(shape, 1).multiply_adds <= kMostRepeatedMultiplyAdds;
}

double work_of_audits(const Program& program) {
  double seconds = 0, of_shadows = 0;
  for (const Operation& operation : program.operations) {
    seconds += operation.seconds;
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    const RunShape shape = run_shape(program, *phase);
    if (is_audited_by_repeating(*phase, shape)) {
      of_shadows += operation.seconds;
      continue;
    }
    const unsigned threads = program.threads_per_run(*phase);
    std::vector<Run::Stop> stops;
    const Run run(shape, threads, &stops);
    const RunAudit audit(shape, run, stops, threads);
    const Bytes workspace = program.workspace_elements * size_of(program.element);
    if (!audit.fits(workspace / phase->blocks_at_once / Pool::kGrain * Pool::kGrain))
      return INFINITY;
    of_shadows += operation.seconds * audit.weighted_multiply_adds() /
                  run_cost(shape, threads).weighted_multiply_adds;
  }
  return seconds == 0 ? 0 : of_shadows / seconds;
}

}  // namespace harrow
