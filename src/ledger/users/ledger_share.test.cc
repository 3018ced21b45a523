#include "ledger/users/ledger_share.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

constexpr Bytes kLimit = 4 * MiB;

class LedgerShare : public testing::Test {
 protected:
  // As the membership manager would, if `bytes` more were in use.
  void grow(Bytes bytes) {
    if (const auto share = share_of_ledger(in_use_ += bytes, kLimit)) {
      ledger_.commit_or_throw({.puts = {{kLedgerShareKey, encode(share)}}});
    }
  }

  JobId submit(const std::string& user) {
    require_share_for_job(ledger_, user);
    NewJob job;
    job.record.id = {fmt::format("j{:04}", ++jobs_)};
    job.record.owner = user;
    cancel_job(ledger_, create_job(ledger_, job, {}));
    grow(4 * KiB);
    return job.record.id;
  }

  void repeat(const std::string& user) {
    require_share_for_call(ledger_, user);
    note_call(ledger_, user, std::to_string(++calls_), {"j0001"});
    grow(200);
  }

  template <typename Act>
  void until_refused(Act act) {
    EXPECT_THROW(while (in_use_ < kLimit) act(), Refused);
  }

  MemoryLedger ledger_;
  Bytes in_use_ = 0;
  int jobs_ = 0, calls_ = 0;
};

TEST_F(LedgerShare, OneUsersJobsAndRepeatsLeaveRoomForOthers) {
  until_refused([&] { submit("ada"); });
  EXPECT_GT(in_use_, kLimit / 2);
  until_refused([&] { repeat("ada"); });
  EXPECT_LT(in_use_, kLimit * 3 / 4);
  EXPECT_NO_THROW(submit("ad"));
  EXPECT_NO_THROW(repeat("ad"));
}

TEST_F(LedgerShare, DeletedJobsDoNotCount) {
  grow(kLimit * 3 / 4);
  until_refused([&] { submit("ada"); });
  for (int job = 1; job <= jobs_; ++job) delete_job(ledger_, {fmt::format("j{:04}", job)});
  EXPECT_NO_THROW(submit("ada"));
}

TEST_F(LedgerShare, AFullLedgerStillAnswersARepeat) {
  for (int job = 0; job < 100; ++job) submit("ada");
  grow(kLimit);
  EXPECT_NO_THROW(repeat("ada"));
}

}  // namespace
}  // namespace harrow
