#include "node/backup/carrying.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "node/care/testing/care.h"
#include "schedule/coordinator/claim.h"

namespace harrow::backup {
namespace {

using Steps = std::map<std::uint64_t, std::uint32_t>;  // Of checkpoints, by place.
constexpr std::uint64_t kInvariants = schedule::kFirstInvariantSlot;

class Carrying : public testing::Test {
 protected:
  Carrying() { folder_.prepare(); }

  Item item_with(std::uint64_t sums, const Steps& checkpoints) const {
    Item item{{archive::subject_of(job_), archive::kCreated}};
    item.snapshot.entries = {{job_keys::plan_hash(job_), "plan"},
                             {job_keys::progress(job_), encode(Progress{})}};
    Work done;
    for (std::uint64_t task = 0; task < sums; ++task) done.sums[task] = {};
    item.work.push_back(folder_.write_records(job_, encode(done)));
    for (const auto& [place, step] : checkpoints) {
      const schedule::Manifest saved{.position = {.operation = step}, .step = step, .slot = place};
      item.work.push_back(folder_.write_records(job_, encode(Work{.checkpoint = saved})));
    }
    return item;
  }

  Steps after_carrying(const Item& earlier, Item now, bool is_sound = true) const {
    carry_over(folder_, earlier, now, [&](const auto&) { return is_sound; });
    Steps steps;
    for (const Piece& piece : now.work) {
      const auto saved = folder_.read<Work>(piece).checkpoint;
      if (saved) steps.emplace(saved->slot, saved->step);
    }
    return steps;
  }

  const JobId job_{"j2000000000100000000"};
  const TemporaryFolder top_;
  const Folder folder_{top_.path() / "backup"};
};

TEST_F(Carrying, ANewSumCostsNoCheckpointOfAnotherTask) {
  const Item earlier = item_with(0, {{0, 9}, {1, 9}, {2, 9}, {3, 9}, {kInvariants, 5}});
  EXPECT_EQ(after_carrying(earlier, item_with(1, {{2, 8}, {3, 10}})),
            (Steps{{1, 9}, {2, 9}, {3, 10}, {kInvariants, 5}}));
}

TEST_F(Carrying, TwoOldCheckpointsOfATaskDoNotOutweighAFreshOne) {
  const Item earlier = item_with(0, {{0, 40}, {schedule::kPlaceStride, 50}});
  EXPECT_EQ(after_carrying(earlier, item_with(0, {{0, 60}})), (Steps{{0, 60}}));
}

TEST_F(Carrying, ACheckpointThatGangsCouldNotReadDisplacesNoSoundOne) {
  Item now = item_with(0, {{0, 10}, {1, 10}});
  const schedule::Manifest damaged{.id = {.number = 7}, .position = {.operation = 50}};
  now.snapshot.entries[job_keys::progress(job_)] =
      encode(Progress{.unreadable = {schedule::mark_of(damaged)}});
  EXPECT_EQ(after_carrying(item_with(0, {{0, 50}}), now), (Steps{{0, 10}, {1, 10}}));
  EXPECT_EQ(after_carrying(item_with(0, {{0, 50}, {1, 15}}), now), (Steps{{0, 10}, {1, 15}}));
}

TEST_F(Carrying, NoCheckpointGoesToAnotherPlanOrRun) {
  Item of_plan = item_with(0, {{1, 9}}), of_run = of_plan;
  of_plan.snapshot.entries[job_keys::plan_hash(job_)] = "other";
  of_run.snapshot.entries[job_keys::progress(job_)] = encode(Progress{.further_runs = {2}});
  EXPECT_EQ(after_carrying(of_plan, item_with(1, {})), Steps{});
  EXPECT_EQ(after_carrying(of_run, item_with(1, {})), Steps{});
}

TEST_F(Carrying, OnlyDamageLetsAFileOfTheFolderGo) {
  namespace fs = std::filesystem;
  const Item earlier = item_with(0, {{0, 9}, {1, 9}}), now = item_with(0, {});
  EXPECT_EQ(after_carrying(earlier, now, false), Steps{});
  const Path file = folder_.path_of(earlier.work.back());
  fs::permissions(file, fs::perms::others_write, fs::perm_options::add);
  EXPECT_THROW(after_carrying(earlier, now), Refused);
  fs::remove(file);
  EXPECT_EQ(after_carrying(earlier, now), (Steps{{0, 9}}));
}

}  // namespace
}  // namespace harrow::backup
