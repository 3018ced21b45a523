#include "cli/client/cluster_client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <list>

#include "wire/http_server.h"
#include "wire/socket.h"

namespace harrow {
namespace {

TEST(ClusterClient, ListsTheNodesEachMinuteHoweverPatientItIs) {
  EXPECT_EQ(node_list_period(Seconds{3600}), Seconds{60});
  EXPECT_EQ(node_list_period(Seconds{1}), Seconds{1});
}

// As through a tunnel, with the other nodes behind a firewall.
TEST(ClusterClient, ReturnsToTheNodeThatRepliedBeforeItHasTriedAllSilentOnes) {
  const std::string token(64, 'a');
  HttpServer server({.address = {"127.0.0.1", 0},
                     .cluster_secret = "secret",
                     .authenticate = [](auto, auto&) { return std::optional(Caller{"ada"}); },
                     .tokens_named = [&](auto) { return std::vector{token}; }});
  std::vector<Socket> silent;
  nlohmann::json nodes;
  for (int i = 0; i < 12; ++i) {
    silent.push_back(Socket::listen({"127.0.0.1", 0}));
    const Address address{"127.0.0.1", silent.back().local_port()};
    nodes["nodes"].push_back({{"address", address.text()}, {"alive", true}});
  }
  std::atomic<int> asked = 0;
  server.route({"GET", "/v1/health", Access::kUser}, [](auto&) { return HttpResponse{}; });
  server.route({"GET", "/v1/nodes", Access::kUser},
               [&](auto&) { return HttpResponse{.body = nodes.dump()}; });
  server.route({"GET", "/work", Access::kUser}, [&](auto&) {
    return ++asked == 1 ? HttpResponse::error(429, "busy") : HttpResponse{.body = "7"};
  });
  server.start();

  const TemporaryFolder folder;
  write_file_durably(folder.path() / "token", token);
  ClusterClient client(
      {.addresses = {server.address().text()}, .token_file = folder.path() / "token"});
  client.discover_nodes();
  EXPECT_EQ(client.request("GET", "/work"), 7);
}

// Whichever of the other two comes first, the silent one leaves time for one more attempt.
TEST(ClusterClient, TriesAThirdNodeBeforeItReturnsToOneThatHasFallenSilent) {
  const std::string token(64, 'a');
  const HttpServerOptions options{
      .address = {"127.0.0.1", 0},
      .cluster_secret = "secret",
      .authenticate = [](auto, auto&) { return std::optional(Caller{"ada"}); },
      .tokens_named = [&](auto) { return std::vector{token}; }};
  HttpServer first(options), third(options);
  const Socket second = Socket::listen({"127.0.0.1", 0});
  nlohmann::json nodes;
  for (const Address& address : {Address{"127.0.0.1", second.local_port()}, third.address()}) {
    nodes["nodes"].push_back({{"address", address.text()}, {"alive", true}});
  }
  first.route({"GET", "/v1/nodes", Access::kUser},
              [&](auto&) { return HttpResponse{.body = nodes.dump()}; });
  third.route({"GET", "/work", Access::kUser}, [](auto&) { return HttpResponse{.body = "7"}; });
  first.start();
  third.start();

  const TemporaryFolder folder;
  write_file_durably(folder.path() / "token", token);
  std::list<ClusterClient> clients;
  for (int i = 0; i < 8; ++i) {
    clients
        .emplace_back(ClusterAccess{.addresses = {first.address().text()},
                                    .token_file = folder.path() / "token",
                                    .patience_seconds = 12})
        .discover_nodes();
  }
  first.stop();
  const Socket paused = Socket::listen(first.address());
  std::vector<std::future<nlohmann::json>> answers;
  for (ClusterClient& client : clients) {
    answers.push_back(
        std::async(std::launch::async, [&] { return client.request("GET", "/work"); }));
  }
  for (auto& answer : answers) EXPECT_EQ(answer.get(), 7);
}

}  // namespace
}  // namespace harrow
