// For tests: gangs that are threads, linked by the real transport and running the real planner's
// programs.
#pragma once

#include <gtest/gtest.h>

#include <future>

#include "execute/dealing/pace_dealer.h"
#include "execute/executor.h"
#include "execute/testing/file_checkpoint.h"
#include "execute/testing/problem.h"
#include "execute/testing/restless_dealer.h"
#include "plan/geometry.h"
#include "plan/memory_bound.h"
#include "wire/gang.h"

namespace harrow {

class ExecutorTest : public testing::Test {
 protected:
  static constexpr Rank kLargestGang = 12;

  struct Host {
    Host() { server.start(); }
    ~Host() { server.stop(); }

    HttpServer server{{.address = {"127.0.0.1", 0}, .cluster_secret = "secret"}};
    // Two machines, so that gangs have both kinds of link.
    static inline unsigned made = 0;
    GangPort port{server, {.host = made++ % 4 < 2 ? "one" : "other"}};
  };

  // Runs the tasks on a new gang. Rethrows the failure that broke it, if any.
  template <std::derived_from<Supervisor> Kind>
  void run_gang(const Problem& problem, const Plan& plan, std::vector<Kind>& supervisors,
                const std::vector<RangeTask>& tasks) {
    GangSpec spec{.job = {"job"}, .epoch = {++epochs_}};
    for (Rank rank = 0; rank < supervisors.size(); ++rank) {
      spec.members.push_back(hosts_[rank].server.address());
    }
    std::vector<std::unique_ptr<Transport>> transports(supervisors.size());
    std::vector<std::future<void>> members;
    for (; spec.rank < supervisors.size(); ++spec.rank) {
      members.push_back(std::async(std::launch::async, [&, spec] {
        std::unique_ptr<Transport>& transport = transports[spec.rank];
        if (supervisors.size() > 1) transport = hosts_[spec.rank].port.form(spec, Seconds(60));
        Kind& supervisor = supervisors[spec.rank];
        const BlockMap first = weights_.empty() ? BlockMap(supervisors.size()) : BlockMap(weights_);
        RestlessDealer dealer(first.block_share(spec.rank), epochs_, [&](const Weights& weights) {
          deals_ += spec.rank == 0;
          if constexpr (std::derived_from<Kind, EagerSupervisor>) supervisor.dealt = weights;
        });
        ExecutorSetup setup{plan,       problem.leaf_file, transport.get(),
                            supervisor, threads_,          weights_};
        if (is_restless_ && transport && can_be_dealt_again(plan.program)) setup.dealer = &dealer;
        Executor executor(setup);
        for (RangeTask task : tasks) {
          task.snapshot_file = snapshot_file(problem, spec.rank);
          executor.run(task);
          std::filesystem::remove(task.snapshot_file);
        }
      }));
    }
    for (auto& member : members) member.wait();
    for (auto& member : members) {
      try {
        member.get();
      } catch (const GangBroken&) {
        // Follows from another member's failure, or else shows as a wrong result.
      }
    }
  }

  void run_gang(const Problem& problem, const Plan& plan, Rank size,
                const std::vector<RangeTask>& tasks) {
    std::vector<EagerSupervisor> supervisors(size);
    run_gang(problem, plan, supervisors, tasks);
  }

  std::vector<FileCheckpoint> take_checkpoints(const Problem& problem, const Plan& plan, Rank size,
                                               const RangeTask& task) {
    supervisors_ = std::vector<EagerSupervisor>(size);
    supervisors_.back().asks = true;
    supervisors_.back().lets_some_pass = is_restless_;
    run_gang(problem, plan, supervisors_, {task});
    std::vector<FileCheckpoint> checkpoints;
    for (const auto& [position, file] : supervisors_.front().captures) {
      FileCheckpoint& checkpoint = checkpoints.emplace_back();
      checkpoint.at = position;
      const Weights& dealt = supervisors_.front().dealt_at.at(position);
      checkpoint.weights = dealt.empty() ? weights_ : dealt;
      for (auto& member : supervisors_) checkpoint.captures.push_back(member.captures.at(position));
    }
    return checkpoints;
  }

  static std::vector<RangeTask> all_ranges(const Problem& problem, const Plan& plan) {
    std::vector<RangeTask> tasks;
    for (std::uint64_t range = 0; range < plan.ranges(); ++range) {
      tasks.push_back({plan.range(range), problem.folder.path() / fmt::format("sum{}", range)});
    }
    return tasks;
  }

  static Path snapshot_file(const Problem& problem, Rank rank) {
    return problem.folder.path() / fmt::format("snapshots{}", rank);
  }

  static void expect_right(const Problem& problem, const Plan& plan,
                           const std::vector<RangeTask>& tasks) {
    const Path file = problem.folder.path() / "result";
    const ResultSummary summary = assemble_result(
        plan, [&](std::uint64_t range) { return SumFile{tasks[range].sum_file}; }, file);
    EXPECT_LT(problem.error_of(summary, file), 1e-10);
  }

  Host hosts_[kLargestGang];
  std::vector<EagerSupervisor> supervisors_;
  std::uint64_t epochs_ = 0;
  std::atomic<unsigned> deals_ = 0;
  // Of the next gangs.
  bool is_restless_ = false;
  Weights weights_;
  unsigned threads_ = 1;
};

// The planner cuts pieces only where they are far larger than any here.
inline Plan with_smaller_pieces(Plan plan, Problem& problem) {
  Program& program = plan.program;
  if (has_multiply(program)) return plan;
  for (const Operation& operation : program.operations) {
    Value& result = program.values[result_of(operation)];
    if (!std::holds_alternative<Phase>(operation.action) || !result.blocked()) continue;
    result.piece_modes += problem.below(result.modes.size() - result.piece_modes + 1);
  }
  program.workspace_elements = needed_workspace(program);
  return decode_plan(encode_plan(plan));
}

// Returns whether any phase now runs several blocks at once.
inline bool give_threads_whole_blocks(Plan& plan, unsigned threads) {
  bool any = false;
  plan.program.threads = threads;
  if (plan.program.environments.empty()) plan.program.slices_at_once = 2;
  for (Operation& operation : plan.program.operations) {
    auto* gradient = std::get_if<Gradient>(&operation.action);
    auto* phase = gradient ? &gradient->phase : std::get_if<Phase>(&operation.action);
    if (!phase) continue;
    phase->blocks_at_once = std::min<std::uint64_t>(threads, volume(phase->block_modes));
    any |= phase->blocks_at_once > 1;
  }
  plan.program.workspace_elements = needed_workspace(plan.program);
  plan = decode_plan(encode_plan(plan));
  return any;
}

}  // namespace harrow
