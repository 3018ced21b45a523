// Any bytes as a capture or as a sum file. Either is found corrupt, or leads to the right answer.
#include "base/fuzz/target.h"
#include "execute/testing/file_checkpoint.h"
#include "execute/testing/problem.h"
#include "plan/testing/examples.h"

namespace harrow::fuzz {
namespace {

// A sliced job with open indices and blocked values, run once with a checkpoint at every chance.
struct Job {
  Job() {
    plan.slices_per_range = plan.slices;
    supervisor.asks = true;
    Executor({plan, problem.leaf_file, nullptr, supervisor}).run({plan.range(0), sum_file});
  }

  const layout::Example example = layout::chain_example(3, 4);
  const Problem problem{example.network};
  Plan plan = lay_out(example.network, example.path, {{0, 2}, {3, 2}},
                      {.nodes = 3, .memory = 64 * MiB}, {.gang_size = 3})
                  .plan.value();
  EagerSupervisor supervisor;
  const Path sum_file = problem.folder.path() / "sum";
};

const Job& job() {
  static const Job kJob;
  return kJob;
}

Path resume(const Position& position, std::string_view capture) {
  FileCheckpoint checkpoint;
  checkpoint.at = position;
  checkpoint.captures = {write_scratch("capture", capture)};
  const RangeTask task{job().plan.range(0), scratch_folder() / "sum", &checkpoint};
  Supervisor unsupervised;
  Executor({job().plan, job().problem.leaf_file, nullptr, unsupervised}).run(task);
  return task.sum_file;
}

}  // namespace

// The first byte numbers the checkpoint. Beyond the last, it stands for the sum file.
std::vector<std::string> seeds() {
  std::vector<std::string> inputs;
  const auto add = [&](const Path& file) {
    inputs.push_back(char(inputs.size()) + read_file(file));
  };
  for (const auto& [position, file] : job().supervisor.captures) add(file);
  HARROW_CHECK(!inputs.empty());
  add(job().sum_file);
  return inputs;
}

bool run(std::string_view input) {
  const auto& captures = job().supervisor.captures;
  const std::size_t number = take_byte(input) % (captures.size() + 1);
  try {
    const Path sum_file = number < captures.size()
                              ? resume(std::next(captures.begin(), number)->first, input)
                              : write_scratch("sum", input);
    const Path result_file = scratch_folder() / "result";
    const auto only_sum = [&](std::uint64_t) { return SumFile{sum_file}; };
    const ResultSummary summary = assemble_result(job().plan, only_sum, result_file);
    HARROW_CHECK(job().problem.error_of(summary, result_file) < 1e-10);
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

}  // namespace harrow::fuzz
