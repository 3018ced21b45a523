#include "node/backup/merging.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"

namespace harrow::backup {
namespace {

JobId job() {
  return {"j2000000000100000000"};
}

Item item_at(archive::Stage stage, const std::string& owner = "ada") {
  Item item{{archive::subject_of(job()), stage}};
  if (stage == archive::kCreated || stage == archive::kEnded) {
    item.snapshot.entries[job_keys::record(job())] = encode(JobRecord{job(), owner});
  }
  if (stage == archive::kCreated) item.snapshot.entries[job_keys::plan_hash(job())] = "first";
  return item;
}

Item ended(const std::optional<JobResult>& result) {
  Item item = item_at(archive::kEnded);
  item.snapshot.entries[job_keys::end(job())] =
      encode(JobEnd{.state = result ? JobState::kDone : JobState::kCancelled, .result = result});
  return item;
}

Item with_a_lost_file(Item item) {
  item.lost.emplace();
  return item;
}

struct Merging : testing::Test {
  const Item unknown = item_at(archive::kUnknown);
  const Item unfinished = item_at(archive::kCreated);
  const Item cancelled = ended(std::nullopt);
  const Item done = ended(JobResult{});
  const Item deleted = item_at(archive::kDeleted);
};

TEST_F(Merging, ARestoreAddsUnknownJobsAndResultsAndNothingElse) {
  for (const Item* saved : {&unfinished, &cancelled, &done, &deleted}) {
    for (const Item* present : {&unknown, &unfinished, &cancelled, &done, &deleted}) {
      EXPECT_EQ(adds_to(*saved, present->snapshot),
                present == &unknown || (saved == &done && present == &unfinished));
    }
  }
  EXPECT_FALSE(adds_to(with_a_lost_file(done), unfinished.snapshot));
}

TEST_F(Merging, AnotherJobOfTheSameIdIsAConflict) {
  EXPECT_NO_THROW(require_no_conflict(unfinished.snapshot, done.snapshot));
  EXPECT_THROW(require_no_conflict(item_at(archive::kCreated, "bob").snapshot, done.snapshot),
               Refused);
}

TEST_F(Merging, ASnapshotCanPutNoKeyButItsOwn) {
  archive::Snapshot snapshot = done.snapshot;
  EXPECT_NO_THROW(archive::check_snapshot(snapshot));
  snapshot.entries["ledger/roster"] = "";
  EXPECT_THROW(archive::check_snapshot(snapshot), Corrupt);
}

TEST_F(Merging, ALaterBackupErasesNothingThatOnlyTheFolderHasUnlessTheJobWasDeleted) {
  const auto stays = [](const Item& earlier, const Item& now) {
    return outlasts(worth_of(earlier), worth_of(now));
  };
  EXPECT_TRUE(stays(done, cancelled));
  EXPECT_TRUE(stays(unfinished, with_a_lost_file(done)));
  EXPECT_FALSE(stays(unfinished, done));
  EXPECT_FALSE(stays(unfinished, cancelled));
  EXPECT_FALSE(stays(done, deleted));
  EXPECT_TRUE(stays(deleted, done));
  EXPECT_TRUE(stays(cancelled, unfinished));
  EXPECT_FALSE(stays(cancelled, done));
  Worth further = worth_of(unfinished);
  further.checkpoint_steps = 1;
  EXPECT_TRUE(outlasts(further, worth_of(unfinished)));
}

// A job of 100 steps, under a plan of its own.
Worth with_plan(std::uint32_t plans, PlanConstraints constraints, double seconds, double steps) {
  Item item = item_at(archive::kCreated);
  JobRecord record{.id = job(), .shape = {.slice_steps = 100, .work = Seconds(seconds)}};
  record.submission = {.plans = plans, .constraints = constraints};
  item.snapshot.entries[job_keys::record(job())] = encode(record);
  item.snapshot.entries[job_keys::plan_hash(job())] = std::to_string(plans);
  Worth worth = worth_of(item);
  worth.checkpoint_steps = steps;
  return worth;
}

TEST_F(Merging, OfTwoPlansTheFolderKeepsOneThatIsFurtherAndHasLessLeft) {
  const Worth advanced = with_plan(1, {}, 100, 41), begun_again = with_plan(3, {}, 100, 0);
  EXPECT_TRUE(outlasts(advanced, begun_again));
  EXPECT_FALSE(outlasts(begun_again, advanced));
  const Worth cheaper = with_plan(2, {}, 10, 0);
  EXPECT_FALSE(outlasts(advanced, cheaper));
  EXPECT_FALSE(outlasts(cheaper, advanced));
}

TEST_F(Merging, EachPlanThatAJobKeepsCountsWithItsOwnWork) {
  constexpr std::uint64_t kFresh = job_keys::kKeyOffsetUnit;
  const Attempt old{.plan = digest(bytes_of("old")), .shape = {.slices = 16, .work = Seconds{100}}};
  const Attempt fresh{.plan = digest(bytes_of("fresh")),
                      .shape = {.slices = 64, .work = Seconds{150}},
                      .following = {.key_offset = kFresh}};
  const auto with = [&](const Attempt& present, std::vector<Attempt> kept,
                        const schedule::TaskSet& done) {
    Item item = item_at(archive::kCreated);
    JobRecord record{.id = job(), .shape = present.shape};
    record.submission = {.following = present.following};
    Progress progress;
    progress.kept = std::move(kept);
    item.snapshot.entries[job_keys::record(job())] = encode(record);
    item.snapshot.entries[job_keys::plan_hash(job())] = present.plan.hex();
    item.snapshot.entries[job_keys::progress(job())] = encode(progress);
    return worths_of(item, done, {});
  };
  const auto early = with(old, {}, {{{0, 7}}});
  const auto both = with(fresh, {old}, {{{0, 12}, {kFresh, kFresh + 50}}});
  const auto just_begun = with(fresh, {old}, {{{0, 12}}});
  const auto overtaken = with(fresh, {}, {{{kFresh, kFresh + 56}}});
  EXPECT_FALSE(outlasts(early, just_begun));
  EXPECT_TRUE(outlasts(just_begun, early));
  EXPECT_FALSE(outlasts(both, overtaken));
  EXPECT_TRUE(outlasts(overtaken, both));
}

TEST_F(Merging, ButFirstOfAllOneThatCanGiveTheAnswer) {
  const Worth in_doubt = with_plan(3, {.unproved = true}, 100, 100);
  const Worth wide = with_plan(2, {.exact = true, .wide = true}, 600, 0);
  EXPECT_TRUE(outlasts(wide, in_doubt));
  EXPECT_FALSE(outlasts(in_doubt, wide));
  EXPECT_FALSE(outlasts(with_plan(1, {}, 100, 100), with_plan(2, {.exact = true}, 100, 0)));
}

TEST_F(Merging, WhichAPlanOfAnOlderReleaseThatWasGivenUpCannot) {
  Worth outdated = worth_of(unfinished);
  outdated.checkpoint_steps = 50;
  Item renewed = unfinished;
  renewed.snapshot.entries[job_keys::progress(job())] =
      encode(Progress{.first_attempt = {.tasks = 2}});
  EXPECT_FALSE(outlasts(outdated, worth_of(renewed)));
}

}  // namespace
}  // namespace harrow::backup
