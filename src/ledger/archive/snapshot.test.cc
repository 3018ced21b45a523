#include "ledger/archive/snapshot.h"

#include <gmock/gmock.h>

#include <random>

#include "base/version.h"
#include "ledger/calls.h"
#include "ledger/jobs/blobs.h"
#include "ledger/jobs/keys.h"
#include "ledger/memory_ledger.h"
#include "ledger/users/quotas.h"

namespace harrow::archive {
namespace {

JobId accept(Ledger& ledger, const std::string& key = {}) {
  NewJob job{.record = {.id = new_job_id(ledger), .owner = "ann"}, .idempotency_key = key};
  job.fallback = StoredPlan{.record = job.record, .plan = {.digest = digest(bytes_of("second"))}};
  return create_job(ledger, job);
}

// Without the bookkeeping, which depends on the way that the ledger has come.
std::map<std::string, std::string> content_of(Ledger& ledger) {
  std::map<std::string, std::string> content;
  ledger.scan("", [&](const Entry& entry) { content[entry.key] = entry.value; });
  for (const char* prefix :
       {"archive/", "jobs/id-offset", "jobs/key-freed/", "users/fence/", "users/storage/"}) {
    std::erase_if(content, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }
  return content;
}

// Makes random changes, and keeps a snapshot of whatever each marks as due.
struct History {
  void step() {
    const auto any = [&](const auto& list) { return list[random() % list.size()]; };
    const unsigned kind = jobs.empty() ? 0 : tokens.empty() ? 1 : random() % 7;
    const JobResult result{.mantissa = {.blob = BlobRecord{.size = random()}}};
    if (kind == 0) jobs.push_back(accept(ledger, std::to_string(random() % 5)));
    if (kind == 1) {
      const TokenRecord token{digest(bytes_of(std::to_string(random()))), "ann"};
      add_token(ledger, token);
      tokens.push_back(token.id());
    }
    if (kind == 2) ledger.commit(ending(any(jobs), {.state = JobState::kDone, .result = result}));
    if (kind == 3) cancel_job(ledger, any(jobs));
    if (kind == 4) delete_job(ledger, any(jobs));
    if (kind == 5) revoke_token(ledger, any(tokens));
    if (kind == 6) change_quota(ledger, "ann", [&](Quota& quota) { quota.jobs = random(); });
    for (const Standing& standing : read_standings(ledger, list_subjects(ledger, "", 1000))) {
      if (standing.due != 0) snapshots.push_back(standing.snapshot);
    }
    ledger.commit({.prefix_deletes = {kDue}});
  }

  std::mt19937 random;
  MemoryLedger ledger;
  std::vector<JobId> jobs;
  std::vector<TokenId> tokens;
  std::vector<Snapshot> snapshots;
};

TEST(Snapshots, InAnyOrderTheyBringAnEmptyOrAnOldLedgerToThePresent) {
  constexpr unsigned kSteps = 80;
  for (unsigned seed = 0; seed < 60; ++seed) {
    History history{std::mt19937(seed)};
    MemoryLedger restored;
    const unsigned backup_at = seed % 2 * (history.random() % kSteps);
    for (unsigned step = 0; step < kSteps; ++step) {
      if (step == backup_at) {
        for (const auto& [key, value] : content_of(history.ledger)) {
          restored.commit({.puts = {{key, value}}});
        }
      }
      history.step();
    }
    std::ranges::shuffle(history.snapshots, history.random);
    for (const Snapshot& snapshot : history.snapshots) put_back(restored, snapshot);
    ASSERT_EQ(content_of(restored), content_of(history.ledger)) << "seed " << seed;
    for (const Snapshot& snapshot : history.snapshots) ASSERT_FALSE(put_back(restored, snapshot));
    EXPECT_TRUE(backup_at > 0 || new_job_id(restored) > std::ranges::max(history.jobs));
  }
}

TEST(Snapshots, AJobKeepsItsInputsUntilItsEndIsArchived) {
  MemoryLedger ledger;
  const JobId job = accept(ledger);
  cancel_job(ledger, job);
  EXPECT_TRUE(read_blob_needs(ledger, {job}).front().all);
  ledger.commit({.prefix_deletes = {kDue}});
  EXPECT_FALSE(read_blob_needs(ledger, {job}).front().all);
}

Snapshot snapshot_of(Ledger& ledger, const Subject& subject) {
  return read_standings(ledger, {subject}).front().snapshot;
}

struct OvertakenLedger : MemoryLedger {
  Outcome commit(const Transaction& transaction) override {
    if (!transaction.only_reads() && before_next_change) std::exchange(before_next_change, {})();
    return MemoryLedger::commit(transaction);
  }

  std::function<void()> before_next_change;
};

TEST(Snapshots, AKeyReturnsToItsLastHolderThoughThatDrewItsIdFirst) {
  OvertakenLedger ledger;
  const NewJob slow{.record = {.id = new_job_id(ledger), .owner = "ann"}, .idempotency_key = "key"};
  std::vector<Snapshot> snapshots;
  ledger.before_next_change = [&] {
    accept(ledger);
    const JobId quick = accept(ledger, "key");
    snapshots.push_back(snapshot_of(ledger, subject_of(quick)));
    cancel_job(ledger, quick);
    delete_job(ledger, quick);
    snapshots.push_back(snapshot_of(ledger, subject_of(quick)));
  };
  ASSERT_EQ(create_job(ledger, slow), slow.record.id);
  snapshots.push_back(snapshot_of(ledger, subject_of(slow.record.id)));
  std::array order{0, 1, 2};
  do {
    MemoryLedger restored;
    for (const int next : order) put_back(restored, snapshots.at(next));
    EXPECT_EQ(find_job_by_key(restored, "ann", "key"), slow.record.id);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Snapshots, ALateCallNeitherMakesADeletedJobAgainNorUndoesAQuota) {
  raise_active_format(own_version().format);
  MemoryLedger ledger, restored;
  const auto submit = [](Ledger& to, const std::string& call) {
    return create_job(to, {.record = {.id = new_job_id(to), .owner = "ann"}, .call = call});
  };
  const auto set_quota = [](Ledger& in, unsigned jobs) {
    return change_quota(
        in, "ann", [&](Quota& quota) { quota.jobs = jobs; }, std::to_string(jobs));
  };
  const JobId job = submit(ledger, "first");
  for (std::size_t i = 0; i <= kArchivedClaims; ++i)
    note_call(ledger, "ann", std::to_string(i), job);
  cancel_job(ledger, job);
  delete_job(ledger, job);
  set_quota(ledger, 3);
  set_quota(ledger, 7);
  for (const Subject& subject : list_subjects(ledger, "", 10)) {
    check_snapshot(snapshot_of(ledger, subject));
    put_back(restored, snapshot_of(ledger, subject));
  }
  EXPECT_EQ(submit(restored, "first"), job);
  EXPECT_EQ(submit(restored, std::to_string(kArchivedClaims)), job);
  EXPECT_EQ(set_quota(restored, 3).jobs, 7);
}

TEST(Snapshots, AJobThatEndsAgainInALedgerThatHasGoneBackGetsItsFirstEnd) {
  using enum JobState;
  const auto end = [](JobState state, double time) {
    JobEnd end{.state = state, .ended_at = WallTime{time}};
    if (state == kDone) end.result.emplace().mantissa.blob.emplace();
    return end;
  };
  for (const auto& [first, second] :
       {std::pair(kCancelled, kDone), {kDone, kCancelled}, {kDone, kFailed}}) {
    MemoryLedger ledger, old;
    const JobId job = accept(ledger);
    put_back(old, snapshot_of(ledger, subject_of(job)));
    ledger.commit(ending(job, end(first, 1)));
    old.commit(ending(job, end(second, 2)));
    const Snapshot confirmed = snapshot_of(ledger, subject_of(job));
    const Snapshot later = snapshot_of(old, subject_of(job));
    EXPECT_TRUE(put_back(old, confirmed));
    EXPECT_FALSE(put_back(old, later));
    EXPECT_EQ(snapshot_of(old, subject_of(job)).entries, confirmed.entries);
  }
}

}  // namespace
}  // namespace harrow::archive
