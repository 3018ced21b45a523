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
      return force_recovery(plan_recovery({nodes_[0].text()}, access), access).survivor;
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

class LogsOfARecovery : public testing::Test {
 protected:
  LogsOfARecovery() {
    for (const Address& node : nodes_) all_.push_back({{all_.size() + 1}, node});
    voters_.assign(all_.begin(), all_.begin() + 5);
    for (std::size_t node = 0; node < 3; ++node) {
      report(node).log = LogSummary{all_[node].id, {2, 100 - node}, 90, voters_, voters_};
      report(node).roster = {.index = 50, .members = voters_};
    }
  }

  VoterReport& report(std::size_t node) { return reports_[nodes_[node]]; }
  bool are_whole(std::size_t survivor = 0) { return has_all_changes(nodes_[survivor], reports_); }

  const std::vector<Address> nodes_ = random_loopback_addresses(7);
  Members all_, voters_;
  VoterReports reports_;
};

TEST_F(LogsOfARecovery, ThreeHaveAllChangesButTwoDoNotWhateverOtherNodesAnswer) {
  EXPECT_TRUE(are_whole());
  report(2).log.reset();
  report(5).roster = report(6).roster = report(0).roster;
  EXPECT_FALSE(are_whole());
}

TEST_F(LogsOfARecovery, OneThatIsAheadOfTheSurvivorsDoesNotCount) {
  EXPECT_FALSE(are_whole(1));
}

TEST_F(LogsOfARecovery, NorDoesOneInAFolderThatWasPutBackFromACopy) {
  report(2).copied = true;
  EXPECT_FALSE(are_whole());
}

TEST_F(LogsOfARecovery, NorDoesACopyOfAnotherOrThatOfALearner) {
  report(2).log->owner = all_[1].id;
  EXPECT_FALSE(are_whole());
  report(2).log->owner = all_[2].id;
  report(0).log->latest[2].learner = true;
  EXPECT_FALSE(are_whole());
}

TEST_F(LogsOfARecovery, NorThatOfAVoterWhichTheRosterOrTheNewestLogHasReplaced) {
  Members later = voters_;
  later[2] = all_[5];
  report(0).log->latest = later;
  EXPECT_FALSE(are_whole());
  report(0).log->latest = voters_;
  report(6).roster = {.index = 60, .members = later};
  EXPECT_FALSE(are_whole());
}

TEST_F(LogsOfARecovery, NorThoseFromBeforeTheRosterOrFromBeforeAnotherRecovery) {
  report(6).roster = {.index = 101, .members = voters_};
  EXPECT_FALSE(are_whole());
  report(6).roster = {.era = 1, .index = 1, .members = voters_};
  EXPECT_FALSE(are_whole());
}

}  // namespace
}  // namespace harrow
