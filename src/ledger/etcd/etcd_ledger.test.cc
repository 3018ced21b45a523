#include "ledger/etcd/etcd_ledger.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/rest.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/etcd/log_summary.h"
#include "ledger/etcd/member_client.h"
#include "ledger/etcd/messages.h"
#include "ledger/etcd/wal.h"
#include "ledger/testing/deaf_port.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"
#include "ledger/voters/health_check.h"
#include "wire/http_client.h"

namespace harrow {
namespace {

class EtcdTest : public testing::Test {
 protected:
  void SetUp() override { start(EtcdLaunch::Mode::kFound); }

  void start(EtcdLaunch::Mode mode) {
    process_.emplace(EtcdLaunch{mode, folder_.path(), node_, {{.node = node_, .tag = 7}}},
                     gateway_.credentials());
    ASSERT_TRUE(eventually([&] { return ledger_.commit({}).committed(); }));
  }

  void pause() {
    kill(process_->pid(), SIGSTOP);
    siginfo_t how;
    waitid(P_PID, process_->pid(), &how, WSTOPPED);
  }

  TemporaryFolder folder_;
  const Path data_ = etcd_data_in(folder_.path());
  const Address node_ = random_loopback_addresses(1)[0];
  const Address nobody_ = random_loopback_addresses(1)[0];
  Gateway gateway_{ledger_credentials("test", node_.ip)};
  std::optional<EtcdProcess> process_;
  EtcdLedger ledger_{gateway_, {nobody_, node_}};
};

TEST_F(EtcdTest, AWriteThatAMemberMayHaveTakenIsUnknownAndOneThatNoneTookIsNot) {
  pause();
  EXPECT_EQ(ledger_.commit({.puts = {{"late"}}}).verdict, Verdict::kUnknown);
  kill(process_->pid(), SIGCONT);
  ASSERT_TRUE(eventually([&] { return ledger_.commit({}).committed(); }));

  // Sent again, this one would be refused, and so seem never to have been sent.
  pause();
  auto dying = std::async([&] { return ledger_.commit({.puts = {{"in flight"}}}); });
  dying.wait_for(Seconds(1));
  process_.reset();
  EXPECT_EQ(dying.get().verdict, Verdict::kUnknown);
  EXPECT_EQ(ledger_.commit({.puts = {{"never"}}}).verdict, Verdict::kNotSent);
}

TEST_F(EtcdTest, ARequestThatIsLeftIsStillServedAndTheNextWaitsForIt) {
  // They pass for reads, so that they are left.
  const auto put = [&](const std::string& key, Seconds timeout) {
    return gateway_.call({.to = client_address(node_),
                          .method = etcd::kTransactionCall,
                          .message = etcd::transaction_request({.puts = {{key}}}),
                          .timeout = timeout});
  };
  ASSERT_TRUE(put("connected", Seconds(30)).ok());
  pause();
  EXPECT_EQ(put("left", Seconds(0.1)).fate, Fate::kUnanswered);
  const RpcReply behind = put("behind", Seconds(0.1));
  EXPECT_EQ(behind.fate, Fate::kNotSent);
  EXPECT_TRUE(behind.timed_out);
  kill(process_->pid(), SIGCONT);

  // It gets its own reply, not the one that was left.
  const RpcReply next = put("next", Seconds(30));
  ASSERT_TRUE(next.ok());
  EXPECT_EQ(etcd::read_outcome(next.message, 0).revision, ledger_.get("next").value().modified);
  EXPECT_TRUE(ledger_.get("left"));
  EXPECT_FALSE(ledger_.get("behind"));
}

TEST_F(EtcdTest, AnEntryThatRotsInARunningMemberIsNeverHandedOut) {
  ledger_.commit({.puts = {{"first", "a rotting value"}, {"a rotting key", "second"}}});
  const Path database = data_ / "member" / "snap" / "db";
  ASSERT_TRUE(
      eventually([&] { return read_file(database).find("a rotting key") != std::string::npos; }));
  const std::string content = read_file(database);
  std::fstream file(database, std::ios::in | std::ios::out | std::ios::binary);
  for (auto at = content.find("rotting"); at != std::string::npos;
       at = content.find("rotting", at + 1)) {
    file.seekp(at).put('R').flush();
  }

  // Until its own sync has ended, etcd still serves them from memory.
  ASSERT_TRUE(eventually([&] {
    const Outcome outcome = ledger_.commit({.puts = {{"other"}}, .reads = {"first"}});
    if (outcome.decided()) {
      EXPECT_EQ(outcome.reads[0]->value, "a rotting value");
    }
    return !outcome.decided() || HasFailure();
  }));
  auto scan = std::async([&] { ledger_.scan("a", [](Entry) {}); });
  EXPECT_THROW(ledger_.get("first"), Unavailable);
  EXPECT_THROW(scan.get(), Unavailable);
}

TEST_F(EtcdTest, ASilentMemberIsGivenTimeUnlessItWasTheLeader) {
  const Members members = MemberClient(gateway_, node_).members();
  HealthCheck after_another(gateway_, nobody_), after_it(gateway_, node_), heard(gateway_, node_);
  ASSERT_TRUE(eventually([&] { return heard.examine(members)[0].health == Health::kSound; }));
  pause();
  EXPECT_EQ(heard.examine(members)[0].health, Health::kDoubtful);
  EXPECT_EQ(after_another.examine(members)[0].health, Health::kDoubtful);
  EXPECT_EQ(after_it.examine(members)[0].health, Health::kLost);
}

TEST_F(EtcdTest, AStrangerGetsNothingAtEitherPort) {
  // The stranger trusts our authority, so it is etcd that ends the talk.
  Credentials forged = ledger_credentials("a guess", node_.ip);
  forged.authority = gateway_.credentials().authority;
  Gateway stranger(forged);
  HttpClient plain({});
  for (const std::string& url : {client_url(node_), peer_url(node_)}) {
    const GatewayRequest request{.url = url + "/version", .timeout = Seconds(30), .method = "GET"};
    EXPECT_TRUE(eventually([&] { return gateway_.send(request).ok(); }));
    EXPECT_NE(stranger.send(request).fate, Fate::kAnswered);
    const Address port = Address::parse(url.substr(url.rfind('/') + 1));
    const auto ask = [&](std::size_t) { return HttpCall{.to = port, .target = "/version"}; };
    EXPECT_FALSE(plain.send_all(1, ask)[0].ok());
  }
  EXPECT_FALSE(MemberClient(stranger, node_).probe().status);
  EXPECT_TRUE(process_->running());
}

TEST_F(EtcdTest, NothingIsSentToAMemberThatOurAuthorityDoesNotVouchFor) {
  Credentials wary = gateway_.credentials();
  wary.authority = ledger_credentials("another secret", node_.ip).authority;
  const RpcRequest status{.to = client_address(node_),
                          .method = etcd::kStatusCall,
                          .timeout = Seconds(30),
                          .connect_timeout = Seconds(30)};
  EXPECT_TRUE(gateway_.call(status).ok());
  EXPECT_EQ(Gateway(wary).call(status).fate, Fate::kNotSent);
}

TEST_F(EtcdTest, ARenewalNeverGetsTheAnswerToAnEarlierOne) {
  const LeaseId live = ledger_.grant_lease(std::chrono::hours{1}), unknown{live.value + 1};
  const auto renew = [&](LeaseId lease, Seconds timeout) {
    return gateway_.call({.to = client_address(node_),
                          .method = etcd::kRenewalCall,
                          .message = etcd::lease_request(lease),
                          .timeout = timeout,
                          .connect_timeout = timeout,
                          .kind = RpcRequest::Kind::kRenewal});
  };
  ASSERT_TRUE(etcd::read_renewal(renew(live, Seconds(30)).message));
  pause();
  EXPECT_EQ(renew(live, Seconds(0.1)).fate, Fate::kUnanswered);
  kill(process_->pid(), SIGCONT);
  const RpcReply next = renew(unknown, Seconds(30));
  ASSERT_TRUE(next.ok());
  EXPECT_FALSE(etcd::read_renewal(next.message));
  EXPECT_TRUE(etcd::read_renewal(renew(live, Seconds(30)).message));
}

TEST_F(EtcdTest, TheLogOnDiskSaysWhatTheMemberDid) {
  MemberClient member(gateway_, node_);
  const Members members = member.add_learner({.node = nobody_, .tag = 8});
  // More than the entries between two snapshots, so the members must be read from one.
  std::vector<std::jthread> threads;
  for (int i = 0; i < 16; ++i) {
    threads.emplace_back([&] {
      Gateway gateway(gateway_.credentials());
      EtcdLedger ledger(gateway, {node_});
      while (files_in(data_ / "member" / "snap", ".snap").empty()) ledger.commit({.puts = {{"k"}}});
    });
  }
  threads.clear();
  ledger_.commit_or_throw({.puts = {{"last"}}});
  const MemberStatus status = member.probe().status.value();
  process_.reset();

  const LogSummary log = summarize_log(data_).value();
  EXPECT_EQ(log.owner, status.id);
  EXPECT_EQ(log.end.index, status.applied);
  EXPECT_EQ(log.settled, members);
  EXPECT_EQ(log.latest, members);

  commit_whole_log(data_);
  EXPECT_EQ(summarize_log(data_)->committed, log.end.index);
  start(EtcdLaunch::Mode::kAlone);
  EXPECT_TRUE(ledger_.get("last"));
}

TEST_F(EtcdTest, ADamagedEntryIsFoundHoweverLongItTakesToReach) {
  Transaction many;
  for (std::size_t i = 0; i < kMaxOperations; ++i) many.puts.push_back({std::to_string(i)});
  ASSERT_TRUE(eventually([&] { return ledger_.commit(many).committed(); }));
  // The key "z", with a value that is not followed by its checksum.
  ASSERT_TRUE(eventually([&] {
    return gateway_
        .send({.url = client_url(node_) + "/v3/kv/put",
               .body = R"({"key":"eg==","value":"MDEyMzQ1Njc4OTAx"})",
               .timeout = kOrderTimeout})
        .ok();
  }));
  auto check = std::async(std::launch::async,
                          [&] { return MemberClient(gateway_, node_).holds_damaged_entry({}); });
  for (int pauses = 0; pauses < 3; ++pauses) {
    pause();
    rest(Seconds(7), {});
    kill(process_->pid(), SIGCONT);
    rest(Seconds(0.02), {});
  }
  EXPECT_TRUE(check.get());
}

// Otherwise every learner of a large ledger would be given up while it receives the database.
TEST_F(EtcdTest, ALearnerIsGivenLongerTheLargerTheDatabaseIs) {
  constexpr Bytes kSize = 30 * MiB;
  MemberClient leader(gateway_, node_);
  ASSERT_TRUE(eventually([&] {
    ledger_.commit({.puts = {{"junk", std::string(2 * MiB, 'x')}}});
    return leader.probe().status.value_or(MemberStatus{}).database_size >= kSize;
  }));
  const DeafPort port(etcd_addresses(nobody_)[0]);
  const Members members = {{{1}, node_}, {.id = {2}, .node = nobody_, .learner = true}};
  HealthCheck check(gateway_, std::nullopt, /*catch_up_allowance=*/Seconds(1.5));
  const auto began = Clock::now();
  EXPECT_TRUE(eventually([&] { return check.examine(members)[1].health == Health::kLost; }));
  EXPECT_GE(Clock::now() - began, Seconds(kSize / kLeastCopiedBytesPerSecond));
}

TEST_F(EtcdTest, ATornEndOfTheLogIsDroppedButOtherDamageIsReported) {
  const std::string value(4 * KiB, 'v');
  ledger_.commit_or_throw({.puts = {{"key", value}}});
  process_.reset();
  const LogIndex end = summarize_log(data_)->end.index;
  const Path wal = files_in(data_ / "member" / "wal", ".wal").at(0);
  const Bytes sector = round_up(read_file(wal).find(value), 512);

  std::fstream(wal).seekp(sector) << 'w';
  EXPECT_THROW(summarize_log(data_), Corrupt);
  std::fstream(wal).seekp(sector) << std::string(512, '\0');
  EXPECT_EQ(summarize_log(data_)->end.index, end - 1);
}

// A file that Harrow has appended to has no reserved space, so a power cut can end it anywhere.
TEST_F(EtcdTest, AMemberResumesFromALogThatEndsInsideARecord) {
  const std::string value(4 * KiB, 'v');
  ledger_.commit_or_throw({.puts = {{"whole"}}});
  ledger_.commit_or_throw({.puts = {{"torn", value}}});
  process_.reset();
  const LogIndex end = summarize_log(data_)->end.index;
  const Path wal = files_in(data_ / "member" / "wal", ".wal").at(0);
  std::filesystem::resize_file(wal, round_up(read_file(wal).find(value), 512));
  EXPECT_EQ(summarize_log(data_)->end.index, end - 1);
  start(EtcdLaunch::Mode::kResume);
  EXPECT_TRUE(ledger_.get("whole"));
}

}  // namespace
}  // namespace harrow
