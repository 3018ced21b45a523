#include "node/api/callers.h"

#include <gtest/gtest.h>

#include "ledger/archive/keys.h"
#include "ledger/durable_ledger.h"
#include "ledger/memory_ledger.h"
#include "node/api/token_text.h"
#include "node/tunables.h"

namespace harrow {
namespace {

class Watched : public MemoryLedger {
 public:
  Outcome commit(const Transaction& transaction) override {
    ++calls;
    if (down) return {.verdict = Verdict::kNotSent, .reason = "no quorum"};
    Outcome outcome = MemoryLedger::commit(transaction);
    if (after_call) std::exchange(after_call, nullptr)();
    return outcome;
  }

  int calls = 0;
  bool down = false;
  std::function<void()> after_call;
};

class WhoIsAsking : public testing::Test {
 protected:
  WhoIsAsking() { add_token(ledger_, record_); }

  std::string owner(std::string_view token, const Route& route = {}) {
    return callers_.identify(token, route).value_or(Caller{"nobody"}).owner;
  }

  void pass(Seconds time) { now_ += std::chrono::ceil<Clock::duration>(time); }

  Watched ledger_;
  Clock::time_point now_;
  Callers callers_{ledger_, {"the boss's", "secret", [] { return ""; }, [this] { return now_; }}};
  const std::string token_ = make_token("ada.l", "secret");
  const TokenRecord record_{.digest = digest(bytes_of(token_)), .user = "ada.l"};
  const Route metrics_{.tolerates_outage = true};
};

TEST_F(WhoIsAsking, ManyRequestsCostOneRead) {
  ledger_.calls = 0;
  for (int i = 0; i < 100; ++i) EXPECT_EQ(owner(token_), "ada.l");
  EXPECT_EQ(ledger_.calls, 1);
}

TEST_F(WhoIsAsking, AStatusCostsOneReadWhichSeesARevocationAtOnce) {
  create_job(ledger_, {.record = {.id = {"j1"}, .owner = "ada.l"}});
  create_job(ledger_, {.record = {.id = {"j2"}, .owner = "bob"}});
  const Route status{.confirms_token = true};
  ledger_.calls = 0;
  const Caller ada = callers_.identify(token_, status).value();
  EXPECT_TRUE(callers_.read_job_for(ada, {"j1"}, ledger_));
  EXPECT_EQ(ledger_.calls, 1);
  EXPECT_FALSE(callers_.read_job_for(ada, {"j2"}, ledger_));

  const Caller never_issued = callers_.identify(make_token("ada.l", "secret"), status).value();
  EXPECT_THROW(callers_.read_job_for(never_issued, {"j1"}, ledger_), HttpError);
  revoke_token(ledger_, record_.id());
  EXPECT_THROW(callers_.read_job_for(ada, {"j1"}, ledger_), HttpError);
  EXPECT_EQ(owner(token_, status), "nobody");
}

TEST_F(WhoIsAsking, StrangersAndTheAdministratorCostNone) {
  callers_.adopted().read(ledger_);  // As a node does when it has joined.
  ledger_.calls = 0;
  EXPECT_EQ(owner("the boss's"), "admin");
  for (const std::string& guess :
       {std::string("hrw."), std::string("hrw.."), token_ + "0", token_.substr(1),
        "hrw.bob" + token_.substr(7), make_token("ada.l", "another cluster's")}) {
    EXPECT_EQ(owner(guess), "nobody") << guess;
  }
  EXPECT_EQ(ledger_.calls, 0);
}

TEST_F(WhoIsAsking, ANodeThatHasMissedARestoreKnowsItsTokensAllTheSame) {
  const std::string restored = make_token("bob", "another cluster's");
  EXPECT_EQ(owner(restored), "nobody");
  pass(kTokenTrust);
  ledger_.commit({.puts = {{kRestoringKey, ""}}});
  EXPECT_THROW(owner(restored), Unavailable);
  add_token(ledger_, {.digest = digest(bytes_of(restored)), .user = "bob", .adopted = true});
  ledger_.commit({.puts = {{archive::kRestoredKey, ""}}, .deletes = {kRestoringKey}});
  EXPECT_EQ(owner(restored), "bob");
}

TEST_F(WhoIsAsking, ManyGuessesCostOneReadAndNoUsersShare) {
  const std::string guess = make_token("ada.l", "a guess");
  EXPECT_EQ(callers_.recognise(guess).value().owner, "");
  ledger_.calls = 0;
  for (int i = 0; i < 100; ++i) EXPECT_EQ(owner(guess), "nobody");
  EXPECT_EQ(ledger_.calls, 1);
}

TEST_F(WhoIsAsking, ASignatureAloneOpensNothing) {
  EXPECT_EQ(owner(make_token("ada.l", "secret")), "nobody");
}

TEST_F(WhoIsAsking, TrustRunsFromBeforeTheRead) {
  ledger_.after_call = [&] {
    revoke_token(ledger_, record_.id());
    pass(kTokenTrust);
  };
  const Caller waiting = callers_.identify(token_, {}).value();
  EXPECT_EQ(owner(token_), "nobody");
  EXPECT_THROW(callers_.confirm(waiting), HttpError);
}

TEST_F(WhoIsAsking, AnOutageDeniesNobodyAndServesOnlyTolerantRoutesForAWhile) {
  owner(token_);
  ledger_.down = true;
  pass(kTokenTrust);
  EXPECT_THROW(owner(token_), Unavailable);
  EXPECT_EQ(owner(token_, metrics_), "ada.l");
  pass(kTokenTrustInOutage);
  EXPECT_THROW(owner(token_, metrics_), Unavailable);
}

TEST_F(WhoIsAsking, ALedgerThatIsBeingRestoredDeniesNobody) {
  const Caller ada = callers_.identify(token_, {.confirms_token = true}).value();
  ledger_.commit({.puts = {{kRestoringKey, ""}}, .deletes = {token_key(record_.id())}});
  EXPECT_THROW(owner(token_), Unavailable);
  EXPECT_ANY_THROW(callers_.read_job_for(ada, {"j1"}, ledger_));
  add_token(ledger_, record_);
  ledger_.commit({.deletes = {kRestoringKey}});
  EXPECT_EQ(owner(token_), "ada.l");
}

TEST_F(WhoIsAsking, AnOutageRevivesNoRevokedToken) {
  owner(token_);
  revoke_token(ledger_, record_.id());
  pass(kTokenTrust);
  EXPECT_EQ(owner(token_), "nobody");
  ledger_.down = true;
  pass(kTokenTrust);
  EXPECT_EQ(owner(token_, metrics_), "nobody");
}

}  // namespace
}  // namespace harrow
