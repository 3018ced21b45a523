#include "execute/samples/sample_runner.h"

#include <gtest/gtest.h>

#include "base/scratch_volume.h"
#include "execute/accuracy/accuracy.h"
#include "execute/capture.h"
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
    flops = run(saver, threads, nullptr);
  }

  // Returns the flops. Every run must give the records of the first.
  double run(Supervisor& supervisor, unsigned threads, Checkpoint* checkpoint) {
    RecordFile records(plan, kTask, File::create(folder.path() / "records"));
    SampleRunner runner({plan, leaves, nullptr, supervisor, threads}, folder.path());
    const Checksum found = runner.run(kTask, records, false, checkpoint);
    if (!fingerprint) fingerprint = found;
    EXPECT_EQ(found, fingerprint);
    records.check(found);
    return runner.stats().flops;
  }

  double resume(const Position& position, const Path& capture) {
    FileCheckpoint checkpoint;
    checkpoint.at = position;
    checkpoint.captures = {capture};
    return run(*this, 1, &checkpoint);
  }

  static constexpr SliceRange kAll{0, 100}, kTask{20, 90};
  EagerSupervisor saver;
  std::optional<Checksum> fingerprint;
  double flops = 0;
};

TEST(SampleRunner, GoesOnFromAnyCheckpointToTheSameRecordsWithLessWork) {
  for (const bool in_lanes : {true, false}) {
    for (const unsigned threads : {1, 3}) {
      SavedSums sums(in_lanes, threads);
      ASSERT_GE(sums.saver.captures.size(), 2u);
      for (const auto& [position, capture] : sums.saver.captures)
        EXPECT_LT(sums.resume(position, capture), sums.flops);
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

TEST(LentTensors, AFileOnADiskCannotReferToMemory) {
  const Sums sums(true);
  const TemporaryFolder folder;
  File::create(folder.path() / "leaves").write(0, bytes_of(read_file(sums.leaves.path)));
  EXPECT_THROW(LeafReader(folder.path() / "leaves"), Corrupt);
}

}  // namespace
}  // namespace harrow
