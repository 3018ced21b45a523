// Nobody can take what another needs: memory, a place for a connection, or a turn in a lane.
#include "wire/server/budget.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <list>

#include "base/testing/thread_shortage.h"
#include "wire/http_client.h"
#include "wire/http_server.h"
#include "wire/server/expendables.h"
#include "wire/server/thread_lane.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

using namespace std::chrono_literals;

const Party kPeers{Party::kPeers}, kAdministrator{Party::kAdministrator};
const Party kAda{Party::kUser, "ada"}, kBob{Party::kUser, "bob"};

class Shares : public testing::Test {
 protected:
  Bytes take_all(const Party& party) {
    BudgetShare& share = held.emplace_back(budget, party);
    Bytes taken = 0;
    while (share.try_add(KiB)) taken += KiB;
    return taken;
  }

  bool hold_reply(const Party& party) {
    return held.emplace_back(budget, party).try_add_reply(GiB);
  }

  std::shared_ptr<MessageBudget> budget = std::make_shared<MessageBudget>();
  std::list<BudgetShare> held;
};

TEST_F(Shares, OneUserLeavesRoomForTheNext) {
  const Bytes first = take_all(kAda);
  EXPECT_EQ(take_all(kAda), 0);
  EXPECT_GT(take_all(kBob), 256 * KiB);
  held.clear();
  EXPECT_EQ(take_all(kAda), first);
}

TEST_F(Shares, AllUsersTogetherLeaveRoomForPeersAndTheAdministrator) {
  Bytes total = 0;
  for (int user = 0; user < 100; ++user) total += take_all({Party::kUser, std::to_string(user)});
  const Bytes peers = take_all(kPeers), administrator = take_all(kAdministrator);
  EXPECT_GE(peers, kMessageBudget - kClientsBudget);
  EXPECT_GE(administrator, kAdministratorsReserve);
  EXPECT_LE(total + peers + administrator, kMessageBudget);
}

class Recalls : public Shares {
 protected:
  // One request inside TLS. Those that it recalls end afterwards.
  bool ask(const Party& party) {
    const bool fits = held.emplace_back(budget, party).try_add(kTlsSession + kRequestOverhead);
    fits ? void(recalled[&held.back()] = held.back().allow_recall()) : held.pop_back();
    ended +=
        held.remove_if([&](const BudgetShare& one) { return recalled[&one].stop_requested(); });
    return fits;
  }

  void flood(int users) {
    for (int user = 0; user < users; ++user) {
      for (int i = 0; i < 200; ++i) ask({Party::kUser, std::to_string(user)});
    }
  }

  std::map<const BudgetShare*, std::stop_token> recalled;
  std::size_t ended = 0;
};

TEST_F(Recalls, FourUsersWhoConspireLeaveRoomForAFifth) {
  flood(4);
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(ask(kAda));
}

TEST_F(Recalls, SoDoAllTheOthersOfFortyByTheSecondAttempt) {
  flood(39);
  EXPECT_TRUE(ask(kAda) || ask(kAda));
  flood(39);
  EXPECT_TRUE(ask(kAda) || ask(kAda));
}

TEST_F(Recalls, NobodyGivesWayWhileThereIsRoomNorToOneWhoHoldsMore) {
  for (int i = 0; i < 20; ++i) ask(kAda);
  flood(1);
  EXPECT_EQ(ended, 0);
}

TEST_F(Shares, AReplyBeyondTheBudgetIsHeldOneAtATimeAndAtNobodyElsesExpense) {
  EXPECT_TRUE(hold_reply(kAda));
  EXPECT_FALSE(hold_reply(kAda));
  EXPECT_TRUE(hold_reply(kAdministrator));
  EXPECT_EQ(take_all(kPeers), kCallsBudget);
  held.clear();
  EXPECT_TRUE(hold_reply(kAda));
}

TEST(Expendables, AFloodFromOneAddressDisplacesItself) {
  std::array<char, 20> places;
  const auto connection = [&](int i) { return reinterpret_cast<Connection*>(&places[i]); };
  Expendables expendables;
  for (int i = 0; i < 10; ++i) {
    expendables.set_bytes(expendables.add(connection(i), std::to_string(i)), KiB);
  }
  EXPECT_EQ(expendables.first_to_give_up_its_place(), connection(0));
  for (int i = 10; i < 20; ++i) {
    expendables.set_bytes(expendables.add(connection(i), "flood"), i % 2 * KiB);
  }
  EXPECT_EQ(expendables.first_to_give_up_its_place(), connection(10));
  EXPECT_EQ(expendables.first_to_give_up_memory(), connection(11));
}

TEST(ThreadLane, PartiesTakeTurns) {
  std::latch queued{1};
  std::promise<int> served_before_bob;
  int served = 0;
  ThreadLane lane("test", 1);
  lane.post(kAda, [&] { queued.wait(); });
  for (int i = 0; i < 100; ++i) lane.post(kAda, [&] { ++served; });
  lane.post(kBob, [&] { served_before_bob.set_value(served); });
  queued.count_down();
  EXPECT_EQ(served_before_bob.get_future().get(), 0);
}

TEST(ThreadLane, ALoneTaskRunsThoughThereWasNoThreadForItAtFirst) {
  std::promise<void> has_run;
  ThreadLane lane("test", 1);
  {
    const ThreadShortage shortage;
    lane.post([&] { has_run.set_value(); });
  }
  EXPECT_EQ(has_run.get_future().wait_for(Seconds{20}), std::future_status::ready);
}

TEST(ThreadLane, AndSoDoesAPartys) {
  HttpServer server({.address = {"127.0.0.1", 0}});
  server.start();
  std::promise<void> has_run;
  ThreadLane lane("test", 1);
  {
    const ThreadShortage shortage(/*until_destroyed=*/true);
    lane.post(kAda, [&] { has_run.set_value(); });
  }
  EXPECT_EQ(has_run.get_future().wait_for(Seconds{20}), std::future_status::ready);
}

TEST(ThreadLane, LongTasksOfUsersLeaveAThreadToTheOthers) {
  std::latch released{1}, finished{30};
  ThreadLane lane("test", 4, 1);
  const auto occupy = [&](const Party& party) {
    for (int i = 0; i < 10; ++i) {
      lane.post(party, [&] {
        released.wait();
        finished.count_down();
      });
    }
  };
  const auto is_served = [&](const Party& party) {
    const auto served = std::make_shared<std::promise<void>>();
    lane.post(party, [served] { served->set_value(); });
    return served->get_future().wait_for(60s) == std::future_status::ready;
  };
  occupy(kAda);
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(is_served(kBob));
  occupy(kBob);
  occupy({Party::kUser, "cyd"});
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(is_served(i % 2 ? kPeers : kAdministrator));
  released.count_down();
  finished.wait();
}

TEST(Hoarders, UnreadRepliesOfAStrangerAndAUserLeaveRoomForPeers) {
  const auto know_ada = [](std::string_view, const Route&) { return Caller{"ada"}; };
  HttpServer server({{"127.0.0.1", 0}, "secret", know_ada});
  const auto large = [](const HttpRequest&) {
    return HttpResponse{.body = std::string(16 * MiB, 'x')};
  };
  server.route({"GET", "/public", Access::kPublic}, large);
  server.route({"GET", "/private", Access::kUser}, large);
  server.route({"POST", "/call"}, [](const HttpRequest&) { return HttpResponse{}; });
  server.start();

  std::vector<Socket> hoarders;
  HttpClient peer({.token = "secret"});
  for (const char* path : {"/public", "/private", "/public", "/private"}) {
    Socket& socket = hoarders.emplace_back(Socket::connect("127.0.0.1", server.address()));
    socket.wait(Direction::kOut, 30s);
    socket.write(bytes_of(fmt::format("GET {} HTTP/1.1\r\nAuthorization: Bearer a\r\n\r\n", path)));
    ASSERT_TRUE(socket.wait(Direction::kIn, 30s));
    EXPECT_EQ(
        peer.send({.to = server.address(), .method = "POST", .target = "/call", .timeout = 60s})
            .status,
        200);
  }
}

// A server that has closed a silent user's connection, and has no thread free to drop its request.
class BusyServer {
 public:
  BusyServer() {
    const auto answer = [](const HttpRequest&) { return HttpResponse{}; };
    const auto open_slowly = [this](const HttpRequest&) -> File {
      occupied_.count_down();
      released_.wait();
      throw Unavailable("the disk is slow");
    };
    server_.route({"POST", "/file", Access::kCluster, Lane::kDisk, MiB, open_slowly}, answer);
    server_.route({"POST", "/body", Access::kUser, Lane::kQuick, 2 * MiB}, answer);
    server_.start();
    announce("/body", "ada", MiB);
    EXPECT_EQ(next_byte(sockets_.front()), 'H');
    for (unsigned i = 0; i < kTransferThreads; ++i) announce("/file", "secret", 1);
    occupied_.wait();
  }

  void recall_the_closed_request() {
    EXPECT_THROW(while (true) next_byte(sockets_.front()), Unavailable);
    EXPECT_EQ(next_byte(announce("/body", "bob", 700 * KiB)), 'H');
    EXPECT_EQ(next_byte(announce("/body", "cyd", 1)), 'H');
    released_.count_down();
  }

 private:
  Socket& announce(std::string_view path, std::string_view token, Bytes size) {
    Socket& socket = sockets_.emplace_back(Socket::connect("127.0.0.1", server_.address()));
    socket.wait(Direction::kOut, 30s);
    socket.write(bytes_of(
        fmt::format("POST {} HTTP/1.1\r\nAuthorization: Bearer {}\r\nExpect: 100-continue\r\n"
                    "Content-Length: {}\r\n\r\n",
                    path, token, size)));
    return socket;
  }

  static char next_byte(Socket& socket) {
    std::byte byte{};
    while (socket.read({&byte, 1}) == 0) socket.wait(Direction::kIn, 30s);
    return static_cast<char>(byte);
  }

  std::latch occupied_{kTransferThreads}, released_{1};
  std::list<Socket> sockets_;
  HttpServer server_{{{"127.0.0.1", 0}, "secret", [](std::string_view token, const Route&) {
                        return Caller{std::string(token)};
                      }}};
};

TEST(Hoarders, AClosedRequestThatIsRecalledIsNotDroppedByTwoThreadsAtOnce) {
#ifndef __SANITIZE_THREAD__
  GTEST_SKIP() << "it waits out kSilenceLimit for a race that only the thread sanitizer shows";
#endif
  std::list<BusyServer> servers(40);
  for (BusyServer& server : servers) server.recall_the_closed_request();
}

}  // namespace
}  // namespace harrow::wire
