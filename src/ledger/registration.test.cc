#include <gmock/gmock.h>

#include "base/version.h"
#include "ledger/durable_ledger.h"
#include "ledger/etcd/etcd_ledger.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/format_key.h"
#include "ledger/ledger_service.h"
#include "ledger/memory_ledger.h"
#include "ledger/nodes/keys.h"
#include "ledger/roster.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"
#include "wire/call.h"

namespace harrow {
namespace {

// Its node has no route for the call with which a new node begins, and so cannot complain.
TEST(Registration, ANewNodeIsTurnedAwayByAReleaseThatLacksItsFirstCall) {
  const TemporaryFolder folder;
  const std::vector<Address> nodes = random_loopback_addresses(2);
  const Address &old = nodes[0], &fresh = nodes[1];
  std::filesystem::create_directories(folder.path() / "old");
  Gateway gateway{ledger_credentials("test", old.ip)};
  const EtcdProcess etcd{{.folder = folder.path() / "old", .node = old, .members = {{.node = old}}},
                         gateway.credentials()};
  EtcdLedger ledger{gateway, {old}};
  ASSERT_TRUE(eventually([&] {
    return ledger.commit({.puts = {{"ledger/format", encode(Version{4, "old"})}}}).committed();
  }));
  HttpServer old_server({.address = old, .cluster_secret = "test"});
  old_server.start();

  std::atomic<bool> turned_away = false;
  HttpServer server({.address = fresh, .cluster_secret = "test"});
  const LedgerService service({.self = {.id = {"new"}, .host = "host", .address = fresh.text()},
                               .folder = folder.path() / "new",
                               .secret = "test",
                               .founders = {old.text()},
                               .turned_away = [&](const std::string&) { turned_away = true; }},
                              server);
  ASSERT_TRUE(eventually([&] { return turned_away.load(); }));
  EXPECT_THAT(service.trouble(), testing::HasSubstr("install a release of format 4"));
}

TEST(Registration, ANodeOfAnotherFormatThatReachesANewLedgerFirstIsOverruled) {
  MemoryLedger ledger;
  const auto register_stranger = [&](const std::string& name) {
    const LeaseId lease = ledger.grant_lease(kLeaseLifetime);
    ledger.commit_or_throw(
        {.puts = {{kLivePrefix + name, "?", lease}, {kKnownPrefix + name, "?"}}});
    return lease;
  };
  ledger.commit_or_throw({.puts = {{kFormatKey, encode(Version{4, "old"})}}});
  const LeaseId early = register_stranger("early");
  EXPECT_THROW(agree_on_format(ledger), Unavailable);

  FormatClaim claim(Seconds::zero());
  EXPECT_FALSE(claim.settle(ledger));
  EXPECT_FALSE(claim.settle(ledger));
  const LeaseId late = register_stranger("late");
  EXPECT_FALSE(claim.settle(ledger));
  EXPECT_THROW(agree_on_format(ledger), Unavailable);
  EXPECT_TRUE(claim.settle(ledger));
  EXPECT_FALSE(ledger.renew_lease(early) || ledger.renew_lease(late));
  EXPECT_TRUE(read_all_nodes(ledger).empty());

  ledger.commit_or_throw({.puts = {{kRosterKey, encode(Roster{})}}});
  EXPECT_NO_THROW(agree_on_format(ledger));
}

TEST(Registration, TheFormatOfALedgerThatHasARosterIsFinal) {
  MemoryLedger ledger;
  ledger.commit_or_throw({.puts = {{kFormatKey, encode(Version{4, "old"})}, {kRosterKey, "?"}}});
  EXPECT_TRUE(FormatClaim().settle(ledger));
  EXPECT_THROW(agree_on_format(ledger), Incompatible);
}

LiveNode enter(Ledger& ledger, const std::string& name, std::uint32_t format,
               const Transaction& with = {}) {
  return register_node(ledger, {.id = {name}, .format = format}, ledger.grant_lease(kLeaseLifetime),
                       with);
}

TEST(Registration, ALedgerOfFormat6Or7IsTakenOverOnlyOnceItsNodesHaveStopped) {
  for (const std::uint32_t format : {6, 7}) {
    MemoryLedger ledger;
    ledger.commit_or_throw(
        {.puts = {{kFormatKey, encode(Version{format, "old"})}, {kRosterKey, "?"}}});
    const LiveNode old = enter(ledger, "old", format);
    EXPECT_THROW(agree_on_format(ledger), Unavailable);
    EXPECT_EQ(decode<Version>(ledger.get(kFormatKey)->value).format, format);
    evict(ledger, old);
    agree_on_format(ledger);
    EXPECT_EQ(ledger.get(kFormatKey)->value, encode(own_version()));
  }
}

TEST(Registration, TheFormatStaysWhileARecoveredLedgerMayNotKnowAllNodes) {
  MemoryLedger ledger;
  ledger.commit_or_throw({.puts = {{kRestoringKey, ""}}});
  const std::uint32_t before = active_format();
  const Version next{own_version().format + 1, "next"};
  enter(ledger, "new", next.format, agree_on_format(ledger));
  EXPECT_EQ(advance_format(ledger, next), before);
  ledger.commit_or_throw({.deletes = {kRestoringKey}});
  EXPECT_EQ(advance_format(ledger, next), next.format);
}

TEST(Registration, TheFormatRisesWhenNoNodeThatMayComeBackIsOlder) {
  MemoryLedger ledger;
  const std::uint32_t own = own_version().format;
  const Version next{own + 1, "next"};
  const Transaction agreed = agree_on_format(ledger);
  enter(ledger, "new", next.format, agreed);
  const LiveNode old = enter(ledger, "old", own, agreed);
  mark_as_draining(ledger, old.profile.id);
  EXPECT_EQ(advance_format(ledger, next), own);
  evict(ledger, old);
  mark_as_staying(ledger, old.profile.id);
  EXPECT_EQ(advance_format(ledger, next), own);
  mark_as_draining(ledger, old.profile.id);
  EXPECT_EQ(advance_format(ledger, next), next.format);
  EXPECT_THROW(enter(ledger, "late", own, agreed), Unavailable);
}

}  // namespace
}  // namespace harrow
