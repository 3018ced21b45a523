#include "ledger/users/storage.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "ledger/memory_ledger.h"
#include "ledger/users/quotas.h"

namespace harrow {
namespace {

constexpr Bytes kCapacity = 1000 * MiB;

class Storage : public testing::Test {
 protected:
  Storage() { add_token(ledger_, token_); }

  JobId create(std::string owner, Bytes storage, std::string key = "") {
    NewJob job;
    job.record.id = {fmt::format("j{:04}", ++jobs_)};
    job.record.owner = owner;
    job.idempotency_key = key;
    job.storage = storage;
    return create_users_job(ledger_, job, token_.id(), {}, kCapacity).value();
  }

  void finish(const JobId& job, Bytes result) {
    JobEnd end{.state = JobState::kDone};
    end.result.emplace().mantissa.blob = BlobRecord{.size = result};
    ledger_.commit_or_throw(ending(job, end));
  }

  MemoryLedger ledger_;
  const TokenRecord token_{.digest = digest(bytes_of("token"))};
  int jobs_ = 0;
};

TEST_F(Storage, AUsersResultsLeaveHalfOfTheDisksUntilTheyAreDeleted) {
  for (int i = 0; i < 250; ++i) finish(create("ada", 2 * MiB), 2 * MiB);
  EXPECT_THROW(create("ada", 2 * MiB), Refused);
  delete_job(ledger_, {"j0001"});
  EXPECT_NO_THROW(create("ada", 2 * MiB));
}

TEST_F(Storage, EachUserLeavesAsMuchAgainForTheNext) {
  finish(create("ada", 500 * MiB), 500 * MiB);
  create("bob", 200 * MiB);
  EXPECT_THROW(create("bob", 51 * MiB), Refused);
  EXPECT_NO_THROW(create("bob", 50 * MiB));
}

TEST_F(Storage, AJobThatHasEndedHoldsOnlyItsResult) {
  cancel_job(ledger_, create("ada", 400 * MiB));
  const JobId second = create("ada", 400 * MiB);
  EXPECT_THROW(create("ada", 400 * MiB), Refused);
  finish(second, 1 * MiB);
  EXPECT_NO_THROW(create("ada", 400 * MiB));
}

TEST_F(Storage, AnyOneJobIsAllowedAndMayBeRepeated) {
  const JobId job = create("ada", 900 * MiB, "key");
  EXPECT_EQ(create("ada", 900 * MiB, "key"), job);
}

}  // namespace
}  // namespace harrow
