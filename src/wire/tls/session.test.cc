#include "wire/tls/session.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "wire/http_client.h"
#include "wire/http_server.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

using namespace std::chrono_literals;

HttpClientOptions trusting(const std::string& secret) {
  return {.token = "secret", .trust = std::make_shared<Trust>(http_authority(secret))};
}

class Tls : public testing::Test {
 protected:
  Tls() {
    server.route({"POST", "/echo"}, [this](const HttpRequest& request) {
      ++served;
      return HttpResponse{.body = request.body};
    });
    const auto open = [this](const HttpRequest&) { return File::create(folder.path() / "part"); };
    server.route({"PUT", "/file", Access::kCluster, Lane::kDisk, 64 * MiB, open},
                 [](const HttpRequest& request) {
                   const Digest whole = digest(bytes_of(read_file(request.upload->path())));
                   return HttpResponse{.file = request.upload, .file_digest = whole};
                 });
    server.start();
  }

  HttpCall echo(std::string text) const {
    return {.to = address, .method = "POST", .target = "/echo", .body = text, .timeout = 60s};
  }

  TemporaryFolder folder;
  std::atomic<int> served = 0;
  HttpServer server{{{"127.0.0.1", 0}, "secret", {}, http_credentials("secret", "127.0.0.1")}};
  const Address address = server.address();
  HttpClient client{trusting("secret")};
};

TEST_F(Tls, BodiesOfEverySizeAroundARecordArriveWhole) {
  for (const Bytes size : {0, 1, 1900, 2048, 16383, 16384, 16385, 65536, 250000}) {
    EXPECT_EQ(client.send(echo(std::string(size, 'x'))).body, std::string(size, 'x'));
  }
}

TEST_F(Tls, AFileStreamsBothWaysAlsoToASlowReader) {
  std::string content(20 * MiB + 3, '\0'), copy;
  std::ranges::generate(content, std::minstd_rand());
  const auto slowly = [&](std::span<const std::byte> bytes) {
    if (copy.empty()) std::this_thread::sleep_for(200ms);
    copy.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  };
  client.send({address, "PUT", "/file", {}, content, {}, slowly, {}, MiB, 60s}).check();
  EXPECT_TRUE(copy == content);
}

TEST_F(Tls, AClientTellsNothingToAnotherClustersNodeOrAnotherAddress) {
  EXPECT_THROW(HttpClient(trusting("another")).send(echo("")), Untrusted);
  HttpServer misplaced({{"127.0.0.2", 0}, "secret", {}, http_credentials("secret", "127.0.0.1")});
  misplaced.start();
  EXPECT_THROW(client.send({.to = misplaced.address(), .target = "/"}), Untrusted);
  EXPECT_EQ(served, 0);
}

HttpClientOptions as_node(const std::string& authoritys_secret, const std::string& secret) {
  return {.token = "secret",
          .trust = std::make_shared<Trust>(http_authority(authoritys_secret), secret)};
}

TEST_F(Tls, ANodeVerifiesAnotherByItsKeyOrElseByItsCertificate) {
  EXPECT_EQ(HttpClient(as_node("another", "secret")).send(echo("key")).body, "key");
  EXPECT_EQ(HttpClient(as_node("secret", "another")).send(echo("signed")).body, "signed");
  EXPECT_THROW(HttpClient(as_node("another", "another")).send(echo("")), Untrusted);
  HttpServer misplaced({{"127.0.0.2", 0}, "secret", {}, http_credentials("secret", "127.0.0.1")});
  misplaced.start();
  EXPECT_THROW(
      HttpClient(as_node("secret", "secret")).send({.to = misplaced.address(), .target = "/"}),
      Untrusted);
  EXPECT_EQ(served, 2);
}

TEST_F(Tls, PlainHttpIsToldWhatToDoAndNotServed) {
  const HttpResult result = HttpClient({.token = "secret"}).send(echo(""));
  EXPECT_THAT(result.error_message(), testing::HasSubstr("only TLS"));
  EXPECT_EQ(served, 0);
}

TEST_F(Tls, ACrowdLargerThanEveryLimitIsOnlyDelayed) {
  std::vector<std::jthread> crowd;
  while (crowd.size() * wire::kTlsCallsAtOnce < 2 * HttpServerOptions().peer_sessions) {
    crowd.emplace_back([this] {
      for (const auto& result : client.send_all(100, [this](std::size_t) { return echo("x"); })) {
        EXPECT_EQ(result.error_message(), "");
      }
    });
  }
}

bool guard_allows(std::vector<std::uint8_t> bytes) {
  wire::HelloGuard guard;
  return std::ranges::all_of(
      bytes, [&](std::uint8_t byte) { return guard.allows(std::as_bytes(std::span(&byte, 1))); });
}

TEST(HelloGuard, NoHelloMayClaimMoreThanItsRecordHolds) {
  EXPECT_TRUE(guard_allows({22, 3, 1, 0, 5, 1, 0, 0, 1, 9, 20, 3, 3, 0, 1, 1}));
  EXPECT_FALSE(guard_allows({22, 3, 1, 0, 5, 1, 2, 0, 0}));
  EXPECT_FALSE(guard_allows({22, 3, 1, 0, 2, 1, 2}));
  EXPECT_FALSE(guard_allows({22, 3, 1, 0, 5, 1, 0, 0, 1, 9, 22, 3, 1, 0, 5, 1, 2, 0, 0}));
}

}  // namespace
}  // namespace harrow
