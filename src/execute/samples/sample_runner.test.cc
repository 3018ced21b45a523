#include "execute/samples/sample_runner.h"

#include <gtest/gtest.h>

#include "base/scratch_volume.h"
#include "execute/accuracy/accuracy.h"
#include "plan/samples/schedule.h"

namespace harrow {
namespace {

constexpr std::uint64_t kSamples = 11;

// Samples of a sum of two positive numbers, which lie in memory that a test can spoil.
struct Sums : Supervisor {
  explicit Sums(bool in_lanes) {
    LeafWriter writer(leaves);
    writer.add_lent_tensor({std::bit_cast<std::uint64_t>(terms.data()), terms.size()});
    writer.finish();
    Network network{.inputs = {{0, 1}},
                    .sizes = {kSamples, 2},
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
  std::vector<double> terms = std::vector(2 * kSamples, 1.25);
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

TEST(LentTensors, AFileOnADiskCannotReferToMemory) {
  const Sums sums(true);
  const TemporaryFolder folder;
  File::create(folder.path() / "leaves").write(0, bytes_of(read_file(sums.leaves.path)));
  EXPECT_THROW(LeafReader(folder.path() / "leaves"), Corrupt);
}

}  // namespace
}  // namespace harrow
