#include "execute/embedded.h"

#include <atomic>
#include <cmath>
#include <future>

#include "execute/tunables.h"
#include "plan/cost/cost_model.h"
#include "plan/memory_bound.h"

namespace harrow {
namespace {

Plan for_threads(Plan plan, unsigned threads) {
  plan.program.threads = threads;
  plan.program.workspace_elements = needed_workspace(plan.program);
  return plan;
}

// Every executor makes the invariant values for itself.
Seconds predict_time(const Plan& plan, const ClusterProfile& profile, unsigned executors) {
  const ProgramCost cost =
      CostModel(plan.program, profile).program(GangRates(profile, plan.program.element, 1));
  const std::uint64_t slices = divide_up(plan.ranges(), executors) * plan.slices_per_range;
  return (cost.invariant.time + slices * cost.slice.time) *
         std::pow(profile.threads, kSharingLossExponent);
}

// Stops the other executors once one has failed.
struct Teamwork : Supervisor {
  void check_alive() override {
    if (failed) throw GangBroken("another executor has failed");
  }

  std::atomic<bool> failed = false;
};

// Writes each range's sum to its file, with several executors at once.
ExecutionStats run_side_by_side(const Plan& plan, const Path& leaf_file, const SumFiles& sums,
                                unsigned executors, std::uint32_t run) {
  Teamwork team;
  std::atomic<std::uint64_t> next = 0;
  const auto run_ranges = [&]() -> ExecutionStats {
    try {
      Executor executor({plan, leaf_file, nullptr, team, plan.program.threads});
      for (std::uint64_t range = next++; range < plan.ranges(); range = next++) {
        executor.run({.slices = plan.range(range), .sum_file = sums(range), .run = run});
      }
      return executor.stats();
    } catch (...) {
      if (!team.failed.exchange(true)) throw;
      return {};
    }
  };
  std::vector<std::future<ExecutionStats>> running(executors);
  for (auto& executor : running) executor = std::async(std::launch::async, run_ranges);

  ExecutionStats total;
  for (auto& executor : running) {
    const ExecutionStats stats = executor.get();
    total.flops += stats.flops;
    total.computing = std::max(total.computing, stats.computing);
  }
  return total;
}

}  // namespace

unsigned count_executors(const Plan& plan, const ClusterProfile& profile) {
  unsigned best = 1;
  if (plan.ranges() == 1) return best;
  Seconds least = predict_time(plan, profile, 1);
  for (unsigned count = 2; count <= profile.threads && count <= plan.ranges(); ++count) {
    if (profile.threads % count != 0) continue;
    ClusterProfile share = profile;
    share.threads /= count;
    const Plan narrower = for_threads(plan, share.threads);
    if (profile.memory && count * bound_memory(narrower.program, 1).total() > *profile.memory) {
      break;
    }
    if (const Seconds time = predict_time(narrower, share, count); time < least) {
      least = time;
      best = count;
    }
  }
  return best;
}

EmbeddedResult run_embedded(const Plan& plan, const ClusterProfile& profile, const Path& leaf_file,
                            const Path& result_file) {
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  const RunSums sums = [&](std::uint32_t run) -> SumFiles {
    return [&, run](std::uint64_t range) {
      return scratch.path() / std::to_string(run * plan.ranges() + range);
    };
  };
  const unsigned executors = count_executors(plan, profile);
  std::optional<Plan> narrower;
  if (executors > 1) narrower = for_threads(plan, profile.threads / executors);

  ExecutionStats total;
  std::uint32_t runs = 0;
  const auto make_run = [&](std::uint32_t run) {
    const ExecutionStats stats =
        run_side_by_side(narrower ? *narrower : plan, leaf_file, sums(run), executors, run);
    total.flops += stats.flops;
    total.computing += stats.computing;
    ++runs;
  };
  for (std::uint32_t run = 0; run < plan.checks.first_runs; ++run) make_run(run);
  for (std::vector<std::uint32_t> further;;) {
    const auto [summary, verdict] =
        conclude(plan, further, sums, result_file, scratch.path() / "check");
    if (const auto* accuracy = std::get_if<Accuracy>(&verdict))
      return {summary, *accuracy, runs, total};
    make_run(further.emplace_back(std::get<NextRun>(verdict).run));
  }
}

}  // namespace harrow
