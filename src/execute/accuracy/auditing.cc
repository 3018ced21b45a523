#include "execute/accuracy/auditing.h"

#include "base/pool.h"
#include "execute/accuracy/tunables.h"
#include "plan/geometry.h"

namespace harrow {

bool is_auditable(const Program& program) {
  return program.environments.empty() && program.sector_phases.empty();
}

bool audits_further_runs(const Plan& plan) {
  return is_auditable(plan.program) && plan.prediction.flops >= kLeastFlopsToAudit &&
         std::ranges::count(plan.checks.runs, Rounding::kPerturbed) >= 3;
}

bool is_audited(const Plan& plan, std::uint32_t run) {
  if (run == 0) return plan.checks.audited;
  return run >= plan.checks.first_runs && plan.checks.runs[run] == Rounding::kPerturbed &&
         audits_further_runs(plan);
}

double work_of_audits(const Program& program) {
  double seconds = 0, of_shadows = 0;
  for (const Operation& operation : program.operations) {
    seconds += operation.seconds;
    const auto* phase = std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    const RunShape shape = run_shape(program, *phase);
    const unsigned threads = program.threads_per_run(*phase);
    const RunAudit audit(shape, threads);
    const Bytes workspace = program.workspace_elements * size_of(program.element);
    if (!audit.fits(workspace / phase->blocks_at_once / Pool::kGrain * Pool::kGrain))
      return INFINITY;
    of_shadows += operation.seconds * audit.weighted_multiply_adds() /
                  run_cost(shape, threads).weighted_multiply_adds;
  }
  return seconds == 0 ? 0 : of_shadows / seconds;
}

void settle_audit(Auditing auditing, const std::optional<Signature>& expected,
                  const Signature& found, std::span<Part> written) {
  if (expected && agree(*expected, found)) return;
  if (expected && auditing == Auditing::kStrict) {
    throw Miscalculated("its arithmetic failed a checksum, so its processor may be faulty");
  }
  constexpr float kLog2OfNoRealLoss = -1e9;
  for (Part& part : written) {
    part.magnitude.lost_log2 = std::max(part.magnitude.lost_log2, kLog2OfNoRealLoss);
  }
}

}  // namespace harrow
