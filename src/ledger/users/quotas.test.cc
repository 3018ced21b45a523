#include "ledger/users/quotas.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

// Lets a rival act between a submission's last look and its commit.
class Interrupted : public MemoryLedger {
 public:
  Outcome commit(const Transaction& transaction) override {
    if (!transaction.only_reads() && before_write) std::exchange(before_write, nullptr)();
    return MemoryLedger::commit(transaction);
  }

  std::function<void()> before_write;
};

class Quotas : public testing::Test {
 protected:
  Quotas() {
    add_token(ledger_, token_);
    allow(1);
  }

  void allow(std::uint64_t jobs) {
    change_quota(ledger_, "ada", [&](Quota& quota) { quota.jobs = jobs; });
  }

  std::optional<JobId> create(std::string id, std::string key = "", Transaction with = {}) {
    NewJob job;
    job.idempotency_key = key;
    job.record.id = {id};
    job.record.owner = "ada";
    return create_users_job(ledger_, job, token_.id(), with);
  }

  Interrupted ledger_;
  const TokenRecord token_{.digest = digest(bytes_of("ada's")), .user = "ada"};
};

TEST_F(Quotas, AnAttemptThatIsPausedBeforeItsWriteUndoesNoLaterChange) {
  const auto raise = [&] {
    return change_quota(
        ledger_, "ada", [](Quota& quota) { quota.jobs = 1000; }, "one call");
  };
  ledger_.before_write = [&] {
    EXPECT_EQ(raise().jobs, 1000u);
    allow(0);
  };
  EXPECT_EQ(raise().jobs, 0u);
  EXPECT_EQ(read_quota(ledger_, "ada").jobs, 0u);
}

TEST_F(Quotas, OnlyTheUsersOwnUnfinishedJobsCount) {
  create_job(ledger_, {.record = {.id = {"j0"}, .owner = "bob"}});
  EXPECT_EQ(create("j1"), JobId{"j1"});
  EXPECT_THROW(create("j2"), Refused);
  cancel_job(ledger_, {"j1"});
  EXPECT_EQ(create("j2"), JobId{"j2"});
}

TEST_F(Quotas, GreedyUsersNeverKeepANewcomerOutOfTheQueue) {
  constexpr std::size_t kLimit = 32;
  const auto take_all = [&](const std::string& user) {
    for (int taken = 0;; ++taken) {
      try {
        require_room_in_queue(ledger_, kLimit, user);
      } catch (const NoRoomYet&) {
        return taken;
      }
      NewJob job;
      job.record.id = {user + std::to_string(taken)};
      job.record.owner = user;
      create_job(ledger_, job);
    }
  };
  std::vector<int> taken;
  for (const char* user : {"a", "b", "c", "d", "e", "f", "g", "a"}) taken.push_back(take_all(user));
  EXPECT_EQ(taken, (std::vector{16, 8, 4, 2, 1, 1, 1, 0}));
  EXPECT_THROW(require_room_in_queue(ledger_, kLimit, std::nullopt), NoRoomYet);
}

TEST_F(Quotas, OfTwoThatSawTheLastPlaceOneGetsIt) {
  ledger_.before_write = [&] { create("rival"); };
  EXPECT_THROW(create("j1"), Refused);
  EXPECT_EQ(count_unfinished_jobs_of(ledger_, "ada"), 1);
}

TEST_F(Quotas, ALostRaceIsRunAgainWhileThereIsRoom) {
  allow(2);
  ledger_.before_write = [&] { create("rival"); };
  EXPECT_EQ(create("j1"), JobId{"j1"});
}

TEST_F(Quotas, ARepeatedSubmissionNeedsNoRoom) {
  ledger_.before_write = [&] { create("first", "key"); };
  EXPECT_EQ(create("second", "key"), JobId{"first"});
  EXPECT_EQ(create("third", "key"), JobId{"first"});
}

TEST_F(Quotas, AQuotaLoweredAtTheLastMomentHolds) {
  ledger_.before_write = [&] { allow(0); };
  EXPECT_THROW(create("j1"), Refused);
}

TEST_F(Quotas, ATokenRevokedAtTheLastMomentMakesNoJob) {
  ledger_.before_write = [&] { revoke_token(ledger_, token_.id()); };
  EXPECT_EQ(create("j1"), std::nullopt);
  EXPECT_EQ(count_unfinished_jobs_of(ledger_, "ada"), 0);
}

TEST_F(Quotas, TheCallersOwnConditionIsNotTriedForEver) {
  EXPECT_THROW(create("j1", "", {.conditions = {value_is("mark", "")}}), Unavailable);
}

}  // namespace
}  // namespace harrow
