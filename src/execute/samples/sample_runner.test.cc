#include "execute/samples/sample_runner.h"

#include <gtest/gtest.h>

#include "base/scratch_volume.h"
#include "execute/accuracy/accuracy.h"
#include "execute/capture.h"
#include "execute/samples/assembly.h"
#include "execute/testing/file_checkpoint.h"
#include "plan/samples/schedule.h"

namespace harrow {
namespace {

constexpr std::uint64_t kSamples = 11;

// Samples of a sum of two positive numbers, which lie in memory that a test can spoil.
struct Sums : Supervisor {
  explicit Sums(bool in_lanes, std::vector<double> pairs = std::vector(2 * kSamples, 1.25))
      : terms(std::move(pairs)) {
    LeafWriter writer(leaves);
    writer.add_lent_tensor({std::bit_cast<std::uint64_t>(terms.data()), terms.size()});
    writer.finish();
    Network network{.inputs = {{0, 1}},
                    .sizes = {terms.size() / 2, 2},
                    .labels = {"sample", "term"},
                    .element = ElementType::kFloat64,
                    .sample_index = 0};
    Samples samples = take_samples(network, {});
    samples.sorted = false;
    plan = make_plan(network, {.embedded = true}, {.samples = kSamples});
    plan.sampling = {.samples = samples, .lane_bytes = in_lanes ? MiB : 0};
    plan.checks = choose_checks(plan, leaves, {});
  }

  // It is asked after each run in lanes, and after each operation of an executor.
  void check_alive() override {
    if (spoilt_term) terms[*spoilt_term] += 0x1p-50;
  }

  double flops_of_run(Repeating repeating) {
    RecordFile records(plan, {0, kSamples}, File::create(folder.path() / "records"));
    SampleRunner runner({plan, leaves, nullptr, *this}, folder.path(), repeating);
    runner.run({0, kSamples}, records);
    return runner.stats().flops;
  }

  const ScratchVolume folder{std::filesystem::temp_directory_path(), 16 * MiB};
  const LeafFile leaves{folder.path() / "leaves"};
  std::vector<double> terms;
  std::optional<std::size_t> spoilt_term;
  Plan plan;
};

TEST(SampleRunner, AFaultInTheLastBitsOfAnyBoundedSampleIsFound) {
  for (const bool in_lanes : {true, false}) {
    Sums sums(in_lanes);
    ASSERT_EQ(sums.plan.checks.assurance, Assurance::kBounded);
    EXPECT_EQ(sums.flops_of_run(Repeating::kBoundedSamples),
              2 * sums.flops_of_run(Repeating::kNothing));
    for (std::size_t term = 0; term < sums.terms.size(); ++term) {
      sums.spoilt_term = term;
      EXPECT_THROW(sums.flops_of_run(Repeating::kBoundedSamples), Miscalculated) << term;
    }
  }
}

// Every seventh underflows, and so is left over by the lanes and finished out of order.
std::vector<double> mixed_pairs(std::uint64_t samples) {
  std::vector<double> terms;
  for (std::uint64_t sample = 0; sample < samples; ++sample)
    terms.insert(terms.end(), {1e200 * (sample + 1.0), sample % 7 == 3 ? -1e-200 : -1e199});
  return terms;
}

struct SavedSums : Sums {
  SavedSums(bool in_lanes, unsigned threads) : Sums(in_lanes, mixed_pairs(kAll.end)) {
    plan.sampling->at_once = threads;
    saver.asks = true;
    all_reports = run(*this, 1, nullptr);
    run(saver, threads, nullptr);
  }

  // Called after each sample, and each run in lanes.
  void reached(const Position&, const ExecutionStats&) override { ++reports; }

  // Returns the number of reports. Every run must give the records of the first.
  int run(Supervisor& supervisor, unsigned threads, Checkpoint* checkpoint) {
    reports = 0;
    RecordFile records(plan, kTask, File::create(folder.path() / "records"));
    SampleRunner runner({plan, leaves, nullptr, supervisor, threads}, folder.path());
    const Checksum found = runner.run(kTask, records, false, checkpoint);
    if (!fingerprint) fingerprint = found;
    EXPECT_EQ(found, fingerprint);
    records.check(found);
    return reports;
  }

  int resume(const Position& position, const Path& capture) {
    FileCheckpoint checkpoint;
    checkpoint.at = position;
    checkpoint.captures = {capture};
    return run(*this, 1, &checkpoint);
  }

  static constexpr SliceRange kAll{0, 100}, kTask{20, 90};
  EagerSupervisor saver;
  std::optional<Checksum> fingerprint;
  int reports = 0, all_reports = 0;
};

TEST(SampleRunner, GoesOnFromAnyCheckpointToTheSameRecordsWithLessWork) {
  for (const bool in_lanes : {true, false}) {
    for (const unsigned threads : {1, 3}) {
      SavedSums sums(in_lanes, threads);
      ASSERT_GE(sums.saver.captures.size(), 2u);
      for (const auto& [position, capture] : sums.saver.captures)
        EXPECT_LT(sums.resume(position, capture), sums.all_reports);
    }
  }
}

TEST(SampleRunner, NoticesAnyChangedByteOfACheckpointAndAWrongPosition) {
  SavedSums sums(true, 1);
  const auto [position, capture] = *sums.saver.captures.begin();
  EXPECT_THROW(sums.resume(sums.saver.captures.rbegin()->first, capture), CheckpointDamaged);
  const std::string good = read_file(capture);
  for (std::size_t byte = 0; byte < good.size(); byte += 7) {
    std::string bad = good;
    bad[byte] ^= 1;
    File::create(capture).write(0, bytes_of(bad));
    EXPECT_THROW(sums.resume(position, capture), CheckpointDamaged) << byte;
  }
}

TEST(SpreadSamples, ARunThatWasSkippedIsAskedForAgainIfItsSampleIsInDoubt) {
  Sums sums(false);
  Plan& plan = sums.plan;
  plan.sampling->spread = true;
  // The first check of this plan decides nothing, so every sample is in doubt.
  plan.checks = {.assurance = Assurance::kMeasured,
                 .runs = {Rounding::kPlain, Rounding::kSingle, Rounding::kPerturbed},
                 .first_runs = 2};
  const TaskSums by_task = [&](std::uint64_t task) -> SumFile {
    const Path file = File::create(sums.folder.path() / "sum").path();
    if (plan.run_of(task) == 2) return {file, 0};
    return {file, Executor({plan, sums.leaves, nullptr, sums})
                      .run({.slices = plan.units_of(task),
                            .sum_file = file,
                            .run = plan.run_of(task),
                            .sample = plan.sample_of(task)})};
  };
  try {
    conclude_samples(
        plan, by_task, [](std::uint32_t) { return true; }, sums.folder.path() / "result");
    FAIL();
  } catch (const RunWasSkipped& skipped) {
    EXPECT_EQ(skipped.tasks, std::vector{plan.task_of(2, 0, 0)});
  }
}

TEST(LentTensors, AFileOnADiskCannotReferToMemory) {
  const Sums sums(true);
  const TemporaryFolder folder;
  File::create(folder.path() / "leaves").write(0, bytes_of(read_file(sums.leaves.path)));
  EXPECT_THROW(LeafReader(folder.path() / "leaves"), Corrupt);
}

}  // namespace
}  // namespace harrow
