// Gangs here are threads, linked by the real transport and running the real planner's programs.
#include "execute/executor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <map>
#include <random>

#include "execute/sum_file.h"
#include "network/leaf_file.h"
#include "wire/gang.h"

namespace harrow {
namespace {

// A random network small enough to sum over every choice of its indices.
struct Problem {
  explicit Problem(std::uint64_t seed) : random(seed) {
    double terms = 1;
    while (terms < 4000) {
      constexpr std::uint64_t kSizes[] = {1, 2, 2, 2, 3, 3, 4, 4, 5, 6, 7};
      network.sizes.push_back(below(40) == 0 ? 67 : kSizes[below(std::size(kSizes))]);
      network.labels.push_back(std::to_string(network.labels.size()));
      terms *= network.sizes.back();
    }
    network.inputs.resize(1 + below(7));
    for (IndexId index = 0; index < network.sizes.size(); ++index) {
      const std::uint64_t uses = below(4) == 0 ? 1 + below(3) : 2;
      for (std::uint64_t use = 0; use < uses; ++use) place(index);
      if (below(4) == 0) network.output.push_back(index);
    }
    std::ranges::shuffle(network.output, random);
    write_leaves();
  }

  std::uint64_t below(std::uint64_t limit) { return random() % limit; }

  std::uint64_t elements(const Indices& axes) const {
    std::uint64_t count = 1;
    for (IndexId index : axes) count *= network.sizes[index];
    return count;
  }

  void place(IndexId index) {
    Indices& axes = network.inputs[below(network.inputs.size())];
    const bool repeated = std::ranges::count(axes, index) > 0;
    if (repeated && elements(axes) > 500) return;
    axes.insert(axes.begin() + below(axes.size() + 1), index);
  }

  void write_leaves() {
    std::normal_distribution<double> normal;
    LeafWriter writer(leaf_file);
    for (const Indices& axes : network.inputs) {
      std::vector<Complex>& leaf = leaves.emplace_back(elements(axes));
      for (Complex& value : leaf) value = {normal(random), normal(random)};
      writer.append(leaf);
      writer.end_tensor();
    }
    writer.finish();
  }

  std::vector<Complex> reference() const {
    std::vector<Complex> result(elements(network.output));
    std::vector<std::uint64_t> digits(network.sizes.size());
    const auto offset = [&](const Indices& axes) {
      std::uint64_t offset = 0;
      for (IndexId index : axes) offset = offset * network.sizes[index] + digits[index];
      return offset;
    };
    for (std::size_t carried = 0; carried < digits.size();) {
      Complex term = 1;
      for (std::size_t i = 0; i < leaves.size(); ++i) term *= leaves[i][offset(network.inputs[i])];
      result[offset(network.output)] += term;
      for (carried = 0; carried < digits.size(); digits[carried++] = 0) {
        if (++digits[carried] < network.sizes[carried]) break;
      }
    }
    return result;
  }

  Plan plan(Rank gang_size) {
    PlanOptions options{.seed = random(), .min_slices = below(2) == 0 ? 1 + below(12) : 1};
    if (gang_size > 1 || below(2) == 0) options.gang_size = std::max<Rank>(gang_size, 2);
    const ClusterProfile profile{.nodes = std::max<Rank>(gang_size, 2), .memory = 256 * MiB};
    return decode_plan(encode_plan(make_plan(network, profile, options)));
  }

  std::mt19937_64 random;
  Network network;
  std::vector<std::vector<Complex>> leaves;
  TemporaryFolder folder;
  Path leaf_file = folder.path() / "leaves";
};

// A checkpoint whose captures are local files.
struct FileCheckpoint : Checkpoint {
  Position position() const override { return at; }
  Rank gang_size() const override { return captures.size(); }
  void read(Rank rank, Bytes offset, std::span<std::byte> into) override {
    File::open(captures[rank]).read(offset, into);
  }

  Position at;
  std::vector<Path> captures;
};

// Takes a checkpoint at every chance, though only one member asks for it.
struct EagerSupervisor : Supervisor {
  Wish checkpoint_wish(const Position&) override { return asks ? Wish::kDue : Wish::kNone; }
  Path capture_path(const Position&) override {
    return folder.path() / std::to_string(captures.size());
  }
  void captured(const Position& position, const std::optional<Path>& file) override {
    captures[position] = file.value();
  }

  bool asks = false;
  TemporaryFolder folder;
  std::map<Position, Path> captures;
};

class ExecutorTest : public testing::Test {
 protected:
  static constexpr Rank kLargestGang = 12;

  struct Host {
    Host() { server.start(); }
    ~Host() { server.stop(); }

    HttpServer server{{.address = {"127.0.0.1", 0}, .cluster_secret = "secret"}};
    GangPort port{server};
  };

  // Runs the tasks on a new gang. Rethrows the failure that broke it, if any.
  void run_gang(const Problem& problem, const Plan& plan, std::span<EagerSupervisor> supervisors,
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
        Executor executor({plan, problem.leaf_file, transport.get(), supervisors[spec.rank]});
        for (const RangeTask& task : tasks) executor.run(task);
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
    run_gang(problem, plan, supervisors_, {task});
    std::vector<FileCheckpoint> checkpoints;
    for (const auto& [position, file] : supervisors_.front().captures) {
      FileCheckpoint& checkpoint = checkpoints.emplace_back();
      checkpoint.at = position;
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

  static void expect_right(const Problem& problem, const Plan& plan,
                           const std::vector<RangeTask>& tasks) {
    const Path file = problem.folder.path() / "result";
    const ResultSummary summary = assemble_result(
        plan, [&](std::uint64_t range) { return tasks[range].sum_file; }, file);
    const std::vector<Complex> reference = problem.reference();
    std::vector<Complex> mantissa(reference.size());
    File::open(file).read(0, std::as_writable_bytes(std::span(mantissa)));
    double largest = 0, error = 0;
    for (std::size_t i = 0; i < reference.size(); ++i) {
      largest = std::max(largest, std::abs(reference[i]));
      error += std::abs(mantissa[i] * std::ldexp(1.0, summary.exp2) - reference[i]);
    }
    EXPECT_LT(error, 1e-10 * largest);
  }

  Host hosts_[kLargestGang];
  std::vector<EagerSupervisor> supervisors_;
  std::uint64_t epochs_ = 0;
};

TEST_F(ExecutorTest, MatchesTheSumOverAllIndicesOnGangsOfAnySize) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    constexpr Rank kSizes[] = {1, 2, 3, 5, 7, kLargestGang};
    const Rank size = kSizes[seed % std::size(kSizes)];
    Problem problem(seed);
    const Plan plan = problem.plan(size);
    const std::vector<RangeTask> tasks = all_ranges(problem, plan);
    run_gang(problem, plan, size, tasks);
    expect_right(problem, plan, tasks);
  }
}

TEST_F(ExecutorTest, ResumesFromAnyCheckpointOnAGangOfAnotherSize) {
  std::size_t resumed = 0;
  for (std::uint64_t seed = 1000; seed < 1100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Rank size = 1 + problem.below(5);
    Plan plan = problem.plan(size);
    plan.slices_per_range = plan.slices;
    std::vector<RangeTask> tasks = all_ranges(problem, plan);
    std::vector<FileCheckpoint> checkpoints = take_checkpoints(problem, plan, size, tasks[0]);
    std::ranges::shuffle(checkpoints, problem.random);
    for (FileCheckpoint& checkpoint :
         std::span(checkpoints).first(std::min(3ul, checkpoints.size()))) {
      std::filesystem::remove(tasks[0].sum_file);
      tasks[0].resume_from = &checkpoint;
      run_gang(problem, plan, 1 + problem.below(7), tasks);
      expect_right(problem, plan, tasks);
      ++resumed;
    }
  }
  EXPECT_GT(resumed, 100u);
}

TEST_F(ExecutorTest, NeverResumesFromADamagedCapture) {
  for (std::uint64_t seed = 2000; seed < 2030; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem(seed);
    const Plan plan = problem.plan(3);
    RangeTask task = all_ranges(problem, plan)[0];
    for (FileCheckpoint& checkpoint : take_checkpoints(problem, plan, 3, task)) {
      std::string bytes = read_file(checkpoint.captures[0]);
      if (bytes.empty()) continue;
      bytes[problem.below(bytes.size())] ^= 0x10;
      File::create(checkpoint.captures[0]).write(0, bytes_of(bytes));
      task.resume_from = &checkpoint;
      EXPECT_THROW(run_gang(problem, plan, 1, {task}), Corrupt);
    }
  }
}

TEST_F(ExecutorTest, PerturbedRoundingChangesOnlyTheLastDigits) {
  Problem problem(3000);
  const Plan plan = problem.plan(3);
  std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 3, tasks);
  const std::string plain = read_file(tasks[0].sum_file);
  for (RangeTask& task : tasks) task.rounding = Rounding::kPerturbed;
  run_gang(problem, plan, 3, tasks);
  EXPECT_NE(read_file(tasks[0].sum_file), plain);
  expect_right(problem, plan, tasks);
}

TEST_F(ExecutorTest, NeverTakesOneRangesSumForAnothers) {
  Problem problem(3001);
  Plan plan = make_plan(problem.network, {}, {.min_slices = 4});
  plan.slices_per_range = 1;
  const std::vector<RangeTask> tasks = all_ranges(problem, plan);
  run_gang(problem, plan, 1, tasks);
  const auto first_twice = [&](std::uint64_t range) { return tasks[range / 2].sum_file; };
  EXPECT_THROW(assemble_result(plan, first_twice, problem.folder.path() / "result"), Corrupt);
}

}  // namespace
}  // namespace harrow
