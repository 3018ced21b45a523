// Recoveries that are disturbed, at nodes that only act the part.
#include "ledger/voters/recovery.h"

#include <gmock/gmock.h>

#include <list>
#include <mutex>

#include "ledger/testing/loopback.h"
#include "ledger/voters/calls.h"

namespace harrow {
namespace {

constexpr char kSecret[] = "test";

// What befalls a node, by the name of the call at which it does.
struct Script {
  std::string hangs_at;
  std::string is_taken_over_at;  // By another recovery, which succeeds.
};

class ActedVoter {
 public:
  ActedVoter(const Member& self, const Members& members, LogIndex end, Script script)
      : script_(std::move(script)),
        report_{.log = LogSummary{self.id, {2, end}, end, members, members}},
        server_({.address = self.node, .cluster_secret = kSecret}) {
    act<AskReport>([this](const AskReport&) { return report_; });
    act<Freeze>([this](const Freeze& order) {
      report_.ballot = order.ballot;
      return report_;
    });
    act<ClaimEra>([this](const ClaimEra& order) {
      report_.claimed_era = order.era;
      return Done{};
    });
    act<StartMember>([this](const StartMember& order) {
      report_.era = report_.claimed_era =
          order.era + (script_.is_taken_over_at == StartMember::kName);
      report_.state = VoterReport::State::kServing;
      report_.roster = {.era = report_.era, .index = 1};
      return Done{};
    });
    act<AskRestored>([](const AskRestored&) { return true; });
    server_.start();
  }

 private:
  template <typename Request, typename Handler>
  void act(Handler handler) {
    serve<Request>(server_, Lane::kQuick, [this, handler](const Request& request) {
      const std::lock_guard lock(mutex_);
      hung_ |= script_.hangs_at == Request::kName;
      if (hung_) throw Unavailable("no answer in time");
      return handler(request);
    });
  }

  const Script script_;
  std::mutex mutex_;
  VoterReport report_;
  bool hung_ = false;
  HttpServer server_;
};

class DisturbedRecovery : public testing::Test {
 protected:
  // The first voter has the newest log.
  std::string recover(const std::vector<Script>& scripts) {
    Members members;
    for (const Address& node : nodes_) members.push_back({{members.size() + 1}, node});
    std::list<ActedVoter> voters;
    for (std::size_t i = 0; i < scripts.size(); ++i) {
      voters.emplace_back(members[i], members, 100 - i, scripts[i]);
    }
    try {
      const HttpClientOptions access{.token = kSecret};
      return force_recovery(plan_recovery({nodes_[0].text()}, access), access);
    } catch (const Error& error) {
      return error.what();
    }
  }

  const std::vector<Address> nodes_ = random_loopback_addresses(5);
};

TEST_F(DisturbedRecovery, GoesOnWithoutNodesWhoseDisksHangMeanwhile) {
  EXPECT_EQ(recover({{}, {.hangs_at = Freeze::kName}, {.hangs_at = ClaimEra::kName}}),
            nodes_[0].text());
}

TEST_F(DisturbedRecovery, ButNotFromAnOlderLogThanTheOperatorHasAgreedTo) {
  EXPECT_THAT(recover({{.hangs_at = ClaimEra::kName}, {}}), testing::HasSubstr("an older log"));
}

TEST_F(DisturbedRecovery, GivesWayToAnotherThatHasTakenOver) {
  EXPECT_THAT(recover({{.is_taken_over_at = StartMember::kName}, {}}),
              testing::HasSubstr("another recovery"));
}

}  // namespace
}  // namespace harrow
