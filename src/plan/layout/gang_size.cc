#include "plan/layout/gang_size.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "plan/cost/resuming.h"
#include "plan/layout/tunables.h"
#include "plan/memory_bound.h"

namespace harrow::layout {

double count_gangs(const ClusterProfile& profile, Rank gang_size, double slices) {
  const double useful =
      std::min<double>(profile.nodes / gang_size, std::ceil(concurrent_nodes(profile) / gang_size));
  return std::clamp(useful, 1.0, slices);
}

Seconds job_time(const CostModel& model, const ClusterProfile& profile, Rank gang_size,
                 double slices) {
  const double gangs = model.has_chain_of_slices() ? 1 : count_gangs(profile, gang_size, slices);
  const GangRates rates(profile, model.element(), gang_size, gangs);
  const ProgramCost cost = model.program(rates);
  const double at_once = model.slices_at_once(gang_size);
  return Seconds(rates.forming()) + cost.invariant.time +
         std::ceil(slices / gangs / at_once) * at_once * cost.slice.time;
}

Rank best_gang_size(const CostModel& model, const ClusterProfile& profile, Rank least,
                    double slices) {
  std::map<Rank, Seconds> times;
  const auto consider = [&](double size) {
    if (size < least || size > profile.nodes || times.contains(static_cast<Rank>(size))) return;
    times[static_cast<Rank>(size)] = job_time(model, profile, static_cast<Rank>(size), slices);
  };
  consider(least);
  consider(profile.nodes);
  consider(std::floor(profile.nodes / slices));
  consider(std::floor(concurrent_nodes(profile)));
  for (double size = 1; size < profile.nodes; size *= 2) {
    consider(size);
    consider(std::floor(1.5 * size));
  }

  Seconds best = Seconds::max();
  for (const auto& [size, time] : times) best = std::min(best, time);
  for (const auto& [size, time] : times) {
    if (time <= kGangSlack * best) return size;
  }
  return least;
}

Rank nodes_without_spares(const ClusterProfile& profile) {
  const Rank spares = std::max(kSpareNodes, profile.nodes / kNodesPerAbsentOne);
  return profile.nodes - std::min(profile.nodes, spares);
}

void leave_time_to_resume(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                          Rank most) {
  if (profile.embedded) return;
  const ResumeModel resuming(plan.program, model, profile);
  most = std::min(most, nodes_without_spares(profile));
  plan.min_nodes = resuming.fewest_nodes(plan.min_nodes, most).value_or(plan.min_nodes);
}

void predict_times(Plan& plan, const CostModel& model, const ClusterProfile& profile,
                   double slices) {
  const ResumeModel resuming(plan.program, model, profile);
  Prediction& prediction = plan.prediction;
  prediction.slice_time =
      model.program(GangRates(profile, model.element(), plan.gang_size)).slice.time;
  prediction.time = job_time(model, profile, plan.gang_size, slices);
  const ProgramCost on_fewest = model.program(GangRates(profile, model.element(), plan.min_nodes));
  prediction.work = (on_fewest.invariant.time + slices * on_fewest.slice.time) *
                    std::min<double>(plan.min_nodes, concurrent_nodes(profile));
  prediction.restore_time = resuming.restore_time(plan.gang_size);
  prediction.remake_time = resuming.remake_time(plan.gang_size);
  prediction.resume_time = resuming.resume_time(plan.min_nodes);
}

void predict_all(Plan& plan, const CostModel& model, const ClusterProfile& profile) {
  const Program& program = plan.program;
  const GangRates rates(profile, model.element(), plan.gang_size);
  const ResumeModel resuming(program, model, profile);
  const ProgramCost cost = model.program(rates);
  const double gangs = count_gangs(profile, plan.gang_size, plan.slices);
  Prediction& prediction = plan.prediction;
  prediction.exchanges = cost.slice.exchanges;
  prediction.bytes_sent =
      gangs * cost.invariant.bytes_sent + plan.usual_slices() * cost.slice.bytes_sent;
  prediction.peak_node_bytes = bound_memory(program, plan.gang_size).total();
  prediction.checkpoint_bytes = resuming.largest_checkpoint();
  predict_times(plan, model, profile, plan.usual_slices());
}

}  // namespace harrow::layout
