#include "ledger/archive/snapshot.h"

#include <gmock/gmock.h>

#include <random>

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
  for (const char* prefix : {"archive/", "jobs/id-offset", "users/fence/", "users/storage/"}) {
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

}  // namespace
}  // namespace harrow::archive
