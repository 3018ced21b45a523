#include "ledger/voters/membership_manager.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>

#include "ledger/testing/eventually.h"
#include "ledger/testing/test_cluster.h"

namespace harrow {
namespace {

// In place, so that the running member sees it.
void damage(const Path& database, const std::string& text) {
  const std::string bytes = read_file(database);
  for (auto at = bytes.find(text); at != bytes.npos; at = bytes.find(text, at + text.size())) {
    std::fstream(database).seekp(at) << '!';
  }
}

TEST(MembershipManager, FindsOutADamagedMemberOfAnIdleLedger) {
  TestCluster cluster(std::vector<std::string>(5, "host"));
  cluster.start(cluster.all());
  const TestCluster::Nodes voters = cluster.settle();
  const Address &leader = cluster.address(voters[0]), &damaged = cluster.address(voters[1]);
  // Its mark as a voter is the last thing that a node writes.
  ASSERT_TRUE(eventually([&] {
    return std::ranges::count(read_all_nodes(cluster.ledger()), true, &NodeStatus::voter) == 5;
  }));
  const std::string truth(100, 't');
  const Revision last = cluster.ledger().commit_or_throw({.puts = {{"audited", truth}}}).revision;

  // As etcd does by itself, after a minute or two without a write.
  Gateway gateway(ledger_credentials(kTestSecret, "127.0.0.1"));
  ASSERT_TRUE(eventually([&] {
    const GatewayReply reply = gateway.send({.url = client_url(leader) + "/v3/kv/compaction",
                                             .body = fmt::format(R"({{"revision":{}}})", last),
                                             .timeout = kOrderTimeout});
    return reply.ok() || reply.body.find("has been compacted") != std::string::npos;
  }));
  const Path database = cluster.etcd_data(voters[1]) / "member" / "snap" / "db";
  ASSERT_TRUE(eventually([&] { return read_file(database).find(truth) != std::string::npos; }));
  const MemberId member = MemberClient(gateway, damaged).probe().status.value().id;
  const Members before = MemberClient(gateway, leader).members();
  damage(database, truth);

  HttpClient client({.token = kTestSecret});
  call(client, leader, AskAudit{});
  EXPECT_TRUE(eventually([&] {
    return !find_member(MemberClient(gateway, leader).members(), member);
  })) << cluster.logs();
  const Members after = MemberClient(gateway, leader).members();
  for (const Member& other : before)
    EXPECT_TRUE(other.id == member || find_member(after, other.id));
}

}  // namespace
}  // namespace harrow
