#include "prepare/going_on.h"

#include <cmath>

#include "base/error.h"
#include "execute/accuracy/auditing.h"
#include "execute/accuracy/bound.h"

namespace harrow {

GoingOn::Fate GoingOn::keep(const Position& position) {
  if (!position.within.begun() && relayout_.keep(position.operation)) return Fate::kKept;
  const bool is_early = relayout_.is_early(position.operation + position.within.begun());
  return is_early ? Fate::kNotMissed : Fate::kUnusable;
}

Plan GoingOn::plan_for(const ClusterProfile& profile, const Deadline& deadline) const {
  Plan plan = relayout_.lay_out(profile, deadline);
  plan.norm_proof.reset();  // Its one run is then checked by a second.
  Checks& checks = plan.checks;
  if (checks.rounding_bound > 0) {
    // A run may meet roundings of both programs. Each bound is n u / (1 - 2 n u).
    const double before = checks.rounding_bound, own = rounding_bound(plan);
    const double roundings = before / (1 + 2 * before) + own / (1 + 2 * own);
    checks.rounding_bound = roundings / (1 - 2 * roundings);
    if (!(2 * roundings < 1 && checks.rounding_bound <= checks.goal.tolerance))
      throw Refused("the bound on its rounding error would exceed its tolerance");
  }
  if (checks.audited && !std::isfinite(work_of_audits(plan.program)))
    throw Refused("its audits would not fit");
  return plan;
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
