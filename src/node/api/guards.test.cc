#include "node/api/guards.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "ledger/durable_ledger.h"
#include "ledger/memory_ledger.h"

namespace harrow {
namespace {

class AnAnswer : public testing::Test {
 protected:
  AnAnswer() {
    add_token(ledger_, token_);
    begin_era(1);
    admission_.caller.token_id = token_.id().value;
    admission_.era = 1;
  }

  void begin_era(Era era) { ledger_.commit({.puts = {{kRosterKey, encode(Roster{.era = era})}}}); }

  int given_for(int status) {
    try {
      check_answer(admission_, status, ledger_);
      return status;
    } catch (const Error& error) {
      return status_of(error);
    }
  }

  MemoryLedger ledger_;
  const TokenRecord token_{.digest = digest(bytes_of("token")), .user = "ada"};
  Admission admission_;
};

TEST_F(AnAnswer, TellsARevokedTokenNothing) {
  for (const int status : {200, 400, 404, 409}) EXPECT_EQ(given_for(status), status);
  revoke_token(ledger_, token_.id());
  for (const int status : {200, 400, 404, 409}) EXPECT_EQ(given_for(status), 401);
}

TEST_F(AnAnswer, DoesNotDenyAChangeThatCameBeforeTheRevocation) {
  admission_.may_change = true;
  revoke_token(ledger_, token_.id());
  EXPECT_EQ(given_for(200), 503);
  EXPECT_EQ(given_for(400), 401);
}

TEST_F(AnAnswer, NeverDeniesAValidToken) {
  EXPECT_EQ(given_for(401), 503);
}

TEST_F(AnAnswer, IsNotTakenFromALedgerThatWasRecoveredUnderItsRequest) {
  for (const bool administrator : {false, true}) {
    admission_.caller.administrator = administrator;
    ledger_.commit(
        {.puts = {{kRestoringKey, ""}}, .deletes = {kRosterKey, token_key(token_.id())}});
    for (const int status : {200, 401, 404}) EXPECT_EQ(given_for(status), 503);

    add_token(ledger_, token_);
    begin_era(*admission_.era + 1);
    ledger_.commit({.deletes = {kRestoringKey}});
    for (const int status : {200, 401, 404}) EXPECT_EQ(given_for(status), 503);

    ++*admission_.era;
    for (const int status : {200, 404}) EXPECT_EQ(given_for(status), status);
  }
}

}  // namespace
}  // namespace harrow
