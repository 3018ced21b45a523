#include "execute/embedded.h"

namespace harrow {

EmbeddedResult run_embedded(const Plan& plan, const Path& leaf_file, const Path& result_file,
                            unsigned threads, Rounding rounding) {
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  const Path sum_file = scratch.path() / "sum";
  Supervisor unsupervised;
  std::optional<Executor> executor;
  executor.emplace(ExecutorSetup{plan, leaf_file, nullptr, unsupervised, threads});

  EmbeddedResult result;
  const SumFiles run_range = [&](std::uint64_t range) {
    executor->run({.slices = plan.range(range), .sum_file = sum_file, .rounding = rounding});
    result.stats = executor->stats();
    if (range + 1 == plan.ranges()) executor.reset();  // Writing the result needs memory too.
    return sum_file;
  };
  result.summary = assemble_result(plan, run_range, result_file);
  return result;
}

}  // namespace harrow
