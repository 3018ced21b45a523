#include "prepare/going_on.h"

#include <cmath>

#include "base/error.h"
#include "execute/accuracy/accuracy.h"
#include "execute/accuracy/auditing.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/seed.h"
#include "prepare/certified_circuits.h"

namespace harrow {
namespace {

Plan without_certificate(Plan plan) {
  plan.certificate.reset();
  plan.program.correction_bytes = {};
  return plan;
}

}  // namespace

GoingOn::GoingOn(const Plan& old, const std::optional<LeafFile>& leaves)
    : old_(old), leaves_(leaves), relayout_(old) {
  if (old.certificate && leaves) order_ = time_order_of(old, *leaves);
}

bool GoingOn::keep(const Position& position) {
  if (position.within.begun() || !relayout_.keep(position.operation)) return false;
  kept_.push_back(position.operation);
  return true;
}

double GoingOn::share_done(const Position& position) const {
  return std::lerp(relayout_.share_before(position.operation),
                   relayout_.share_before(position.operation + 1), position.within.share());
}

double GoingOn::share_kept(const Position& position) const {
  return position.within.begun() ? 0 : relayout_.share_kept(position.operation);
}

// A plan that has lost its certificate still begins with one run, whose verdict asks for the check.
Plan GoingOn::lay_out(const ClusterProfile& profile, const Deadline& deadline) const {
  const auto plainly = [&] { return without_certificate(relayout_.lay_out(profile, deadline)); };
  if (!order_) return plainly();
  ClusterProfile left = profile;
  if (left.memory) *left.memory -= std::min(room_for_corrections(old_.program), *left.memory / 2);
  try {
    Plan plan = relayout_.lay_out(left, deadline);
    if (certify_again(plan, old_, *order_, profile) && pass_noise_on(plan)) return plan;
    return without_certificate(std::move(plan));
  } catch (const Refused&) {
    return plainly();  // It may fit without that room.
  }
}

// The run may go on from any checkpoint, or have ended. False if one holds a tensor that was not
// corrected, and that the new plan would not make again from the leaves.
bool GoingOn::pass_noise_on(Plan& fresh) const {
  const Certificate& before = *old_.certificate;
  Certificate& certificate = *fresh.certificate;
  NoiseSums most;
  const auto include = [&](std::size_t old_operation, std::size_t operation) {
    const NoiseSums had = noise_before(before, old_.program, old_operation);
    const NoiseSums own = noise_before(certificate, fresh.program, operation);
    most = {std::max(most.sampled, had.sampled - own.sampled),
            std::max(most.rounded, had.rounded - own.rounded), std::max(most.jump, had.jump)};
  };
  include(old_.program.operations.size(), fresh.program.operations.size());
  for (const std::uint32_t operation : kept_) {
    const Relayout::Place place = relayout_.place_in(fresh, operation);
    include(operation, place.operation);
    for (const auto& [value, heir] : place.heirs) {
      if (certificate.phases.contains(heir) && !before.phases.contains(value)) return false;
    }
  }
  certificate.inherited = most;
  return true;
}

Plan GoingOn::plan_for(const ClusterProfile& profile, const Deadline& deadline) const {
  Plan plan = lay_out(profile, deadline);
  plan.norm_proof.reset();  // Until prove_again(). Without it, a second run checks the first.
  Checks& checks = plan.checks;
  if (checks.rounding_bound > 0) {
    // A run may meet roundings of both programs. Each bound is n u / (1 - 2 n u).
    const double before = checks.rounding_bound, own = rounding_bound(plan);
    const double roundings = before / (1 + 2 * before) + own / (1 + 2 * own);
    const double bound = roundings / (1 - 2 * roundings);
    if (2 * roundings < 1 && bound <= checks.goal.tolerance) {
      checks.rounding_bound = bound;
    } else {
      give_up_bound(plan);
    }
  }
  if (checks.audited && !std::isfinite(work_of_audits(plan.program))) {
    if (checks.rounding_bound > 0) give_up_bound(plan);
    checks.audited = false;
    return without_certificate(std::move(plan));
  }
  return plan;
}

// Like a plan that has lost its proof, it keeps its first runs, whose verdict asks for the check.
void GoingOn::give_up_bound(Plan& fresh) const {
  Checks& checks = fresh.checks;
  if (checks.assurance == Assurance::kMeasured) {
    checks.rounding_bound = 0;
  } else if (!keeps_runs_) {  // Otherwise it is being enclosed, and the bound plays no part.
    AccuracyGoal measuring = checks.goal;
    measuring.verify = true;
    Checks measured = choose_checks(fresh, leaves_, measuring);
    measured.goal = checks.goal;
    measured.first_runs = checks.first_runs;
    measured.problem_axes = checks.problem_axes;
    if (leaves_) measured.seed = seed_of_leaves(*leaves_);
    checks = std::move(measured);
  }
}

Bequest GoingOn::pass_on(const Bequest& checkpoint, const Plan& fresh) const {
  const Position& position = checkpoint.position;
  Inheritance inheritance{position, old_.program.is_mirrored()};
  for (const ValueId id : relayout_.lineage().live(position.operation))
    inheritance.values.push_back({id, old_.program.values[id], id});
  if (checkpoint.inheritance) inheritance = *checkpoint.inheritance;

  const Relayout::Place place = relayout_.place_in(fresh, position.operation);
  std::size_t passed = 0;
  for (Inheritance::Stored& stored : inheritance.values) {
    const auto found = stored.heir ? place.heirs.find(*stored.heir) : place.heirs.end();
    stored.heir = found == place.heirs.end() ? std::nullopt : std::optional(found->second);
    passed += stored.heir.has_value();
  }
  HARROW_CHECK(passed == place.heirs.size());
  return {{position.slice, place.operation}, std::move(inheritance)};
}

}  // namespace harrow
