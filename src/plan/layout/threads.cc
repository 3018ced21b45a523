#include "plan/layout/threads.h"

#include <algorithm>
#include <cmath>

#include "plan/backward/gradient_shape.h"
#include "plan/backward/tunables.h"
#include "plan/cost/cost_model.h"
#include "plan/geometry.h"
#include "plan/layout/fit.h"
#include "plan/layout/limits.h"
#include "plan/layout/tunables.h"
#include "plan/liveness.h"

namespace harrow::layout {
namespace {

// In elements.
double pool_of_slice(const Program& program, const Problem& problem) {
  return problem.pool * program.threads / problem.profile.threads;
}

Bytes choose_cache_bytes(const Program& program, const Problem& problem) {
  if (program.sliced.empty() && !problem.is_sample) return 0;
  const double share =
      kCachesShareOfPool * pool_of_slice(program, problem) * size_of(program.element);
  const double useful = problem.network.inputs.size() * kMostCacheBytesPerTensor;
  return std::max<Bytes>(kLeastCacheBytes, std::min(share, useful));
}

unsigned choose_blocks_at_once(const Program& program, const Phase& phase, const Problem& problem,
                               Rank gang_size) {
  const std::uint64_t blocks = divide_up(volume(phase.block_modes), gang_size);
  const auto at_once = static_cast<unsigned>(std::min<std::uint64_t>(program.threads, blocks));
  if (at_once == 1) return 1;

  const RunShape shape = run_shape(program, phase);
  const RunCost cost = problem.runs.of(program, phase, 1);
  const double elements = cost.workspace_elements + volume(shape.output);
  if (at_once * elements > kThreadsShareOfPool * pool_of_slice(program, problem)) return 1;

  const GangRates rates(problem.profile, program.element, 1);
  const auto seconds = [&](unsigned threads) {
    return rates.run(cost, phase.steps.size(), threads);
  };
  return divide_up(blocks, at_once) * seconds(1) < blocks * seconds(program.threads) ? at_once : 1;
}

// Threads share a Gradient's short passes badly, so fewer lanes than threads may still be faster.
void choose_lanes(const Program& program, Phase& phase, const Problem& problem, Rank gang_size) {
  const std::uint64_t blocks = divide_up(volume(phase.block_modes), gang_size);
  phase.blocks_at_once = 1;
  if (blocks == 1) return;
  const GangRates rates(problem.profile, program.element, 1);
  const double shared_seconds = blocks * gradient_seconds(program, phase, rates);

  phase.blocks_at_once = 2;
  const double fitting = kThreadsShareOfPool * pool_of_slice(program, problem) /
                         gradient_cost(program, phase).workspace_elements;
  const auto lanes = static_cast<unsigned>(
      std::clamp<double>(fitting, 1, std::min<std::uint64_t>(program.threads, blocks)));
  const double seconds = divide_up(blocks, lanes) * gradient_seconds(program, phase, rates);
  phase.blocks_at_once = seconds < shared_seconds ? lanes : 1;
}

}  // namespace

void assign_threads(Program& program, unsigned threads, const Problem& problem, Rank gang_size) {
  program.threads = threads;
  program.cache_bytes = choose_cache_bytes(program, problem);
  if (threads == 1) return;

  const Lifetimes lifetimes(program);
  for (std::size_t number = 0; number < program.operations.size(); ++number) {
    auto& action = program.operations[number].action;
    // The two sides of a valley run as one, a block at a time, if the blocks are large enough to
    // keep all threads busy.
    if (problem.environments.empty() && restores_slowly(problem) &&
        runs_with_next(program, number, lifetimes)) {
      ++number;
    } else if (auto* phase = std::get_if<Phase>(&action)) {
      phase->blocks_at_once = choose_blocks_at_once(program, *phase, problem, gang_size);
    } else if (auto* gradient = std::get_if<Gradient>(&action)) {
      choose_lanes(program, gradient->phase, problem, gang_size);
    }
  }
}

void fill_with_slices(Program& program, const Problem& problem) {
  unsigned& at_once = program.slices_at_once;
  at_once = std::min<double>(problem.profile.threads / program.threads, problem.table.slices());
  while (at_once > 1 && !fewest_nodes(program, problem.profile, 1))
    at_once -= divide_up(at_once, 8);
}

// Two blocks of workspace, one in transit, and tiles; or else a lane of a Gradient.
bool suits_a_thread(double block, const Problem& problem) {
  const unsigned threads = problem.profile.threads;
  const double blocks = problem.environments.empty() ? 4 : backward::kBlocksInLane;
  return threads == 1 || blocks * block * threads <= kThreadsShareOfPool * problem.pool;
}

std::vector<unsigned> threads_for_small_slices(const Problem& problem) {
  const unsigned all = problem.profile.threads;
  std::vector<unsigned> choices;
  for (unsigned threads = 1; threads < all; ++threads) {
    if (all % threads == 0 && all / threads <= problem.table.slices()) choices.push_back(threads);
  }
  return choices;
}

}  // namespace harrow::layout
