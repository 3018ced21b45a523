#include "plan/layout/backward_sweep.h"

#include "plan/backward/differentiate.h"
#include "plan/checkpoint_places.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/layout/placement.h"
#include "plan/layout/threads.h"
#include "plan/memory_bound.h"
#include "plan/tunables.h"

namespace harrow::layout {

// Snapshots fill the gang that they are planned for, so it leaves the cluster its spare nodes.
Program with_backward_sweep(Program merged, const Problem& problem, Rank gang_size) {
  const bool is_dense = merged.sector_phases.empty();
  backward::Factored factored = backward::factor_operands(
      std::move(merged), is_dense ? problem.outer_products : std::vector<std::uint32_t>());
  Program& forward = factored.program;
  const ClusterProfile& profile = problem.profile;
  const bool fits = gang_size <= profile.nodes && !profile.embedded;
  const Rank holders =
      fits ? std::clamp<Rank>(nodes_without_spares(profile), 1, gang_size) : gang_size;
  const GangRates rates(profile, forward.element, holders,
                        count_gangs(profile, holders, problem.table.slices()));
  time_operations(forward, CostModel(forward, profile), rates);
  Program program = backward::differentiate(
      factored, problem.environments,
      {.gang_size = holders,
       .memory = allowance(profile),
       .disk = problem.snapshot_disk,
       .disk_rate = profile.rates.disk_bytes_per_node,
       .remake_time = profile.embedded ? Seconds(INFINITY) : kMostRemakeTime});
  assign_threads(program, forward.threads, problem, gang_size);
  program.workspace_elements = needed_workspace(program, problem.runs);
  place_replicated_values(program);
  return program;
}

}  // namespace harrow::layout
