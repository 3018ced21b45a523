#include "base/machine/machine.h"
#include "cli/arguments/flags.h"
#include "cli/arguments/subcommands.h"
#include "cli/embedded/embedded_commands.h"

namespace harrow {
namespace {

void add_search(CLI::App& flags, SearchResources& search) {
  add_positive(flags, "--search-threads", search.threads, "Threads to plan with");
  add_size(flags, "--search-memory", search.memory, "Memory to plan in");
}

void add_parent(CLI::App& flags, std::optional<pid_t>& parent) {
  add_positive(flags, "--parent", parent, "Give up when this process ends");
}

void add_run(CLI::App& app, ExitCode& exit_code) {
  auto [flags, run] = add_command<RunCommand>(app, "run", "Contract a network here", exit_code);
  run.threads = usable_cores();
  add_network(flags, run.network, "An .npz file");
  add_size(flags, "--memory", run.memory, "The memory cap; by default most of what is free");
  add_positive(flags, "--threads", run.threads, "Compute threads; by default one for each core");
  add_accuracy(flags, run.submission);
  add_plan_request(flags, run.submission.plan);
  add_search(flags, run.search);
  add_output(flags, run.output);
  add_parent(flags, run.parent);
}

void add_plan(CLI::App& app, ExitCode& exit_code) {
  auto [flags, plan] = add_command<PlanCommand>(
      app, "plan", "Predict a network's cost, memory and time, without running it", exit_code);
  add_network(flags, plan.network, "An .npz file, or its JSON alone");
  flags.add_flag("--real", plan.real, "The tensors are real; an .npz file shows that by itself");
  add_positive(flags, "--nodes", plan.described.nodes, "Nodes in the cluster");
  add_size(flags, "--memory", plan.described.memory, "A node's memory cap; by default none");
  add_positive(flags, "--threads", plan.described.threads, "A node's compute threads");
  add_positive(flags, "--cores", plan.described.cores, "Cores in all, if nodes share them");
  add_size(flags, "--disk", plan.disk, "A node's free disk, to see whether checkpoints fit");
  add_rates(flags, plan.pinned);
  add_access(flags, plan.access);
  // A plan is either for a cluster that these flags describe, or for a running one.
  for (const char* name : {"--nodes", "--memory", "--threads", "--cores"}) {
    flags.get_option(name)
        ->excludes("--dir", "--address", "--config")
        ->each([&described = plan.is_described](const std::string&) { described = true; });
  }
  flags.add_option("--picture", plan.picture,
                   "Draw the tree and memory over time in this SVG file");
  add_verify(flags, plan.submission.accuracy);
  add_whole_tensors(flags, plan.submission);
  add_plan_request(flags, plan.submission.plan);
  add_search(flags, plan.search);
  add_format(flags, plan.format);
  add_parent(flags, plan.parent);
}

void add_limit(CLI::App& app, ExitCode& exit_code) {
  auto [flags, limit] = add_command<LimitCommand>(
      app, "limit", "Measure this machine's zgemm limit, summed over its cores", exit_code);
  limit.cores = usable_cores();
  add_positive(flags, "--seconds", limit.seconds, "How long to measure");
  add_positive(flags, "--cores", limit.cores, "How many cores; by default all");
  add_format(flags, limit.format);
}

}  // namespace

void add_embedded_commands(CLI::App& app, ExitCode& exit_code) {
  add_run(app, exit_code);
  add_plan(app, exit_code);
  add_limit(app, exit_code);
}

}  // namespace harrow
