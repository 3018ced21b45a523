#include "ledger/cluster_stamp.h"

#include <gmock/gmock.h>

#include "ledger/memory_ledger.h"
#include "ledger/nodes/membership.h"
#include "ledger/testing/test_cluster.h"

namespace harrow {
namespace {

using testing::HasSubstr;

constexpr ClusterId kOurs{1}, kTheirs{2};

std::vector<Address> nodes(std::initializer_list<std::uint16_t> ports) {
  std::vector<Address> addresses;
  for (const std::uint16_t port : ports) addresses.push_back({"127.0.0.1", port});
  return addresses;
}

TEST(ClusterStamp, IsSetOnceAndOutlastsItsNode) {
  const TemporaryFolder folder;
  ClusterStamp(folder.path() / "cluster").set(kOurs);
  ClusterStamp stamp(folder.path() / "cluster");
  stamp.set(kTheirs);
  EXPECT_EQ(stamp.get(), kOurs);
}

TEST(ClusterStamp, TurnsAwayNodesWithAnotherOrNoneButNotTheOperator) {
  const TemporaryFolder folder;
  ClusterStamp ours(folder.path() / "a"), theirs(folder.path() / "b");
  ours.set(kOurs);
  EXPECT_THROW(ours.check_caller({.headers = theirs.headers()}), Unavailable);
  EXPECT_NO_THROW(theirs.check_caller({.headers = ours.headers()}));
  theirs.set(kTheirs);
  EXPECT_THROW(ours.check_caller({.headers = theirs.headers()}), Unavailable);
  EXPECT_NO_THROW(ours.check_caller({.headers = ours.headers()}));
  EXPECT_NO_THROW(ours.check_caller({}));
}

TEST(ClusterStamp, ANewNodeDoesNotFollowAFounderThatHasGoneOnToAnotherCluster) {
  const std::vector<Address> founders = nodes({1, 2, 3, 4, 5});
  const ClusterReply ours{kOurs, founders}, theirs{kTheirs, nodes({1, 12, 13, 14, 15})};
  std::map<Address, ClusterReply> replies{{founders[0], theirs}, {founders[1], theirs}};
  EXPECT_EQ(choose_cluster(replies, founders, {}), std::nullopt);
  EXPECT_EQ(choose_cluster(replies, founders, {founders[0]}), kTheirs);
  replies[founders[2]] = theirs;
  EXPECT_EQ(choose_cluster(replies, founders, {}), kTheirs) << "it was told the present voters";
  replies[founders[3]] = ours;
  EXPECT_EQ(choose_cluster(replies, founders, {}), kOurs);
}

TEST(ClusterStamp, AMemberOfAnotherLedgerIsNeitherBelievedNorWrittenTo) {
  TestCluster cluster({"a", "b", "c", "d", "e"});
  cluster.start(cluster.all());
  const Address leader = cluster.address(cluster.settle().front());
  std::uint64_t id = ClusterStamp(cluster.folder(cluster.settle().front()) / "cluster").get().value;
  Gateway gateway{ledger_credentials(kTestSecret, "127.0.0.1")};
  EXPECT_NO_THROW(EtcdLedger(gateway, {leader}, [&] { return id; }).get("key"));

  EtcdLedger foreign(gateway, {leader}, [&] { return id + 1; });
  const Outcome outcome = foreign.commit({.puts = {{"key", "value"}}});
  EXPECT_EQ(outcome.verdict, Verdict::kNotSent);
  EXPECT_THAT(outcome.reason, HasSubstr("it belongs to cluster"));
  EXPECT_THROW(foreign.get("key"), Unavailable);
  EXPECT_FALSE(cluster.ledger().get("key"));
}

TEST(Registering, ANodeDoesNotEvictOneOfItsNameAtAnotherAddress) {
  MemoryLedger ledger;
  const auto join_at = [&](std::string address) {
    return register_node(ledger, {.id = {"twin"}, .address = address},
                         ledger.grant_lease(std::chrono::seconds{600}));
  };
  const LiveNode first = join_at("here");
  EXPECT_THROW(join_at("there"), NameTaken);
  EXPECT_EQ(find_live_node(ledger, {"twin"}), first);
  evict(ledger, join_at("here"));
  EXPECT_NO_THROW(join_at("there"));
}

}  // namespace
}  // namespace harrow
