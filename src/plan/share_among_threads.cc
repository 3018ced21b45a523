#include "plan/share_among_threads.h"

#include <algorithm>

#include "base/error.h"
#include "plan/geometry.h"
#include "plan/layout/fit.h"
#include "plan/layout/gang_size.h"
#include "plan/memory_bound.h"
#include "plan/samples/schedule.h"

namespace harrow {
namespace {

// Sharing a block is less efficient than taking whole ones, so it must occupy more threads.
bool shares_blocks(const Program& program, const Phase& phase) {
  constexpr double kLeastGain = 1.9;
  const std::uint64_t blocks = volume(phase.block_modes);
  if (blocks >= program.threads) return false;
  return program.sectors_of(phase.result) ||
         busy_threads(run_shape(program, phase), program.threads) > kLeastGain * blocks;
}

// A phase that is not to share its blocks takes at least two at once, even if it has only one.
void give_threads(Program& program, unsigned threads, RunCosts& runs) {
  program.threads = threads;
  program.cut_for_one_thread = true;
  for (Operation& operation : program.operations) {
    if (auto* phase = std::get_if<Phase>(&operation.action)) {
      const std::uint64_t blocks = std::max<std::uint64_t>(volume(phase->block_modes), 2);
      phase->blocks_at_once = std::min<std::uint64_t>(threads, blocks);
      if (shares_blocks(program, *phase)) phase->blocks_at_once = 1;
    }
  }
  program.workspace_elements = needed_workspace(program, runs);
}

// Gives each slice so many threads, and further slices the rest. Returns the time, if it fits.
std::optional<Seconds> divide(Plan& plan, unsigned threads, const ClusterProfile& profile,
                              RunCosts& runs) {
  Program& program = plan.program;
  give_threads(program, threads, runs);
  unsigned& at_once = program.slices_at_once;
  at_once = std::min<std::uint64_t>(profile.threads / threads, plan.slices_per_range);
  if (program.krylov) at_once = 1;
  while (!layout::fewest_nodes(program, profile, 1)) {
    if (at_once == 1) return std::nullopt;
    at_once -= divide_up(at_once, 8);
  }
  return layout::job_time(CostModel(program, profile, runs), profile, 1, plan.slices);
}

}  // namespace

void share_among_threads(Plan& plan, const ClusterProfile& machine) {
  HARROW_CHECK(plan.gang_size == 1);
  HARROW_CHECK(plan.program.environments.empty() || !plan.program.readings.empty() ||
               plan.program.krylov);
  ClusterProfile profile = machine;
  if (plan.sampling) {
    // Threads first take samples of their own. Each of those then has its part of the machine.
    give_threads_to_samples(plan, machine);
    profile.threads /= plan.sampling->at_once;
    if (profile.memory) *profile.memory /= plan.sampling->at_once;
    if (profile.threads == 1 || !layout::fewest_nodes(plan.program, profile, 1)) return;
  }
  RunCosts runs;
  std::pair best(divide(plan, 1, profile, runs).value_or(Seconds::max()), 1u);
  for (unsigned threads = profile.threads; threads > 1; threads /= 2) {
    if (const auto time = divide(plan, threads, profile, runs))
      best = std::min(best, std::pair(*time, threads));
  }
  divide(plan, best.second, profile, runs);
  layout::predict_all(plan, CostModel(plan.program, profile, runs), profile);
  retime(plan, profile);
}

}  // namespace harrow
