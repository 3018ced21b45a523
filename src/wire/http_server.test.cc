#include "wire/http_server.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <random>
#include <thread>

#include "base/read_ahead.h"
#include "wire/call.h"

namespace harrow {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

struct Double {
  static constexpr char kName[] = "double";
  using Reply = int;
  int value;
};

int double_or_fail(const Double& request) {
  if (request.value == -1) throw Refused("refused \xff");
  if (request.value == -2) throw Corrupt("corrupt");
  if (request.value == -3) throw Unavailable("unavailable");
  return 2 * request.value;
}

std::optional<Caller> know_ada(std::string_view token, const Route&) {
  return token == "ada's" ? std::optional(Caller{"ada"}) : std::nullopt;
}

class Http : public testing::Test {
 protected:
  Http() {
    serve<Double>(server, Lane::kQuick, double_or_fail);
    server.route({"POST", "/echo/{name}", Access::kUser}, [](const HttpRequest& request) {
      return HttpResponse{.body = request.caller.owner + request.parameter("name") + request.body};
    });
    server.route({"GET", "/block", Access::kCluster, Lane::kSlow}, [this](const HttpRequest&) {
      released.wait();
      return HttpResponse{};
    });
    server.route_deferred({"GET", "/later"}, [this](const HttpRequest&, HttpReply reply) {
      deferred.set_value(std::move(reply));
    });
    server.route_deferred({"GET", "/never"}, [](const HttpRequest&, HttpReply) {});
    const auto open = [this](const HttpRequest&) { return File::create(folder.path() / "part"); };
    server.route({"PUT", "/file", Access::kCluster, Lane::kDisk, 64 * MiB, open},
                 [this](const HttpRequest& request) {
                   publish(*request.upload, folder.path() / "file");
                   return HttpResponse{};
                 });
    server.route({"GET", "/file"}, [this](const HttpRequest&) {
      return HttpResponse::from_file(folder.path() / "file");
    });
    server.route({"GET", "/checked/{digest}"}, [this](const HttpRequest& request) {
      HttpResponse response = HttpResponse::from_file(folder.path() / "file");
      response.file_digest = Digest::from_hex(request.parameter("digest"));
      return response;
    });
    server.start();
  }

  Socket connect() {
    Socket socket = Socket::connect("127.0.0.1", address);
    socket.wait(Direction::kOut, 30s);
    return socket;
  }

  // Sends these bytes and no more, and returns all that comes back.
  std::string exchange(std::string_view request) {
    Socket socket = connect();
    std::string reply;
    try {
      while (!request.empty() && socket.wait(Direction::kOut, 30s)) {
        request.remove_prefix(socket.write(bytes_of(request)));
      }
      socket.finish_writing();
      for (char buffer[4096]; socket.wait(Direction::kIn, 30s);) {
        reply.append(buffer, socket.read(std::as_writable_bytes(std::span(buffer))));
      }
    } catch (const Unavailable&) {
    }
    return reply;
  }

  TemporaryFolder folder;
  std::latch released{1};
  std::promise<HttpReply> deferred;
  HttpServer server{{.address = {"127.0.0.1", 0},
                     .cluster_secret = "secret",
                     .authenticate = know_ada,
                     .tokens_named = [](auto) { return std::vector<std::string>{"ada's"}; }}};
  Address address = server.address();
  HttpClient client{{"127.0.0.1", "secret"}};
};

TEST_F(Http, TypedCallsCarryValuesAndKindsOfError) {
  setenv("http_proxy", "http://127.0.0.1:1", 1);
  EXPECT_EQ(call(client, address, Double{21}), 42);
  EXPECT_THROW(call(client, address, Double{-1}), Refused);
  EXPECT_THROW(call(client, address, Double{-2}), Corrupt);
  EXPECT_THROW(call(client, address, Double{-3}), Unavailable);
}

TEST_F(Http, AFanOutReportsEachPeerApart) {
  std::vector<Address> peers(500, address);
  peers[7].port = 1;
  const auto outcomes =
      call_each(client, peers, [](std::size_t i) { return Double{static_cast<int>(i)}; }, {60s});
  for (int i = 0; i < 500; ++i) {
    EXPECT_EQ(outcomes[i].reply, i == 7 ? std::nullopt : std::optional(2 * i)) << outcomes[i].error;
  }
}

TEST_F(Http, AUserTokenOpensUserRoutesAndNoOthers) {
  HttpClient ada({.token = "ada's"}), stranger({.token = "secre"}), nobody({});
  const HttpCall echo{address, "POST", "/echo/" + url_escape("a/b c"), {}, "!"};
  EXPECT_EQ(ada.send(echo).body, "adaa/b c!");
  EXPECT_EQ(stranger.send(echo).status, 401);
  EXPECT_EQ(nobody.send(echo).status, 401);
  EXPECT_EQ(ada.send(make_call(address, Double{1}, 30s)).status, 401);
}

TEST_F(Http, FilesStreamBothWaysWithRanges) {
  std::string content(20 * MiB + 3, '\0');
  std::ranges::generate(content, std::minstd_rand());
  write_file_durably(folder.path() / "source", content);
  const BodySource source = BodySource::from_file(folder.path() / "source");
  client.send({address, "PUT", "/file", {}, {}, source, {}, {}, MiB, 60s}).check();
  client.send({.to = address, .target = "/file", .sink = sink_to_file(folder.path() / "copy")});
  EXPECT_TRUE(read_file(folder.path() / "copy") == content);
  EXPECT_EQ(client.send({.to = address, .target = "/file", .range = {{5, 9}}}).body,
            content.substr(5, 9));
  EXPECT_EQ(client.send({.to = address, .target = "/file", .range = {{GiB, 9}}}).status, 416);
}

TEST_F(Http, EachPartOfAFileThatIsSentIsReadInItsTurn) {
  static std::atomic<unsigned> paced;  // A bit for each MiB.
  paced = 0;
  write_file_durably(folder.path() / "file", std::string(3 * MiB + 3, 'x'));
  set_read_ahead([](const File& file, Bytes offset, Bytes) {
    if (file.path().filename() == "file") paced |= 1u << offset / MiB;
  });
  client.send({.to = address, .target = "/file", .sink = sink_to_file(folder.path() / "copy")});
  set_read_ahead(nullptr);
  EXPECT_EQ(paced, 0b1111);
}

TEST_F(Http, AFileThatDoesNotMatchItsDigestNeverArrivesWhole) {
  for (const Bytes size : {Bytes{1}, Bytes{2}, 20 * MiB + 3}) {
    std::string content(size, '\0');
    std::ranges::generate(content, std::minstd_rand());
    const HttpCall get{.to = address,
                       .target = "/checked/" + digest(bytes_of(content)).hex(),
                       .sink = sink_to_file(folder.path() / "copy")};
    write_file_durably(folder.path() / "file", content);
    EXPECT_TRUE(client.send(get).ok());
    EXPECT_TRUE(read_file(folder.path() / "copy") == content);
    content[size / 2] ^= 1;
    write_file_durably(folder.path() / "file", content);
    EXPECT_THROW(client.send(get), Unavailable);
  }
}

TEST_F(Http, AnOversizedBodyGetsItsReason) {
  const auto result = client.send({address, "POST", "/echo/x", {}, std::string(8 * MiB, 'x')});
  EXPECT_EQ(result.status, 413);
  EXPECT_THAT(result.error_message(), HasSubstr("limit"));
}

TEST_F(Http, AnUnfinishedUploadLeavesNoFile) {
  exchange("PUT /file HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: 9\r\n\r\nabc");
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

TEST_F(Http, ChunkedAndPipelinedRequestsAreServed) {
  const std::string request =
      "POST /echo/x HTTP/1.1\r\nAuthorization: Bearer ada's\r\nTransfer-Encoding: chunked\r\n\r\n"
      "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n";
  EXPECT_THAT(exchange(request + request), testing::ContainsRegex("adaxabcHTTP.*adaxabc"));
}

TEST_F(Http, BlockedSlowHandlersDoNotDelayQuickOnes) {
  HttpBatch batch(client);
  for (int i = 0; i < 30; ++i) batch.start(i, {.to = address, .target = "/block", .timeout = 60s});
  EXPECT_FALSE(batch.next(200ms));
  EXPECT_EQ(call(client, address, Double{1}), 2);
  released.count_down();
  while (batch.in_flight() > 0) EXPECT_TRUE(batch.next(60s)->result.ok());
}

TEST_F(Http, ADeferredReplyComesFromAnyThreadAndOnlyOnce) {
  std::jthread replier([&] {
    const HttpReply reply = deferred.get_future().get();
    reply({.body = "first"});
    reply({.body = "second"});
  });
  EXPECT_EQ(client.send({.to = address, .target = "/later"}).body, "first");
}

TEST_F(Http, ADroppedReplyIsAnError) {
  EXPECT_EQ(client.send({.to = address, .target = "/never"}).status, 503);
}

TEST_F(Http, AWaitingCallCanBeStoppedAndItsReplyMayOutliveTheServer) {
  std::stop_source stop;
  HttpReply reply;
  std::jthread stopper([&] {
    reply = deferred.get_future().get();
    stop.request_stop();
  });
  EXPECT_THROW(client.send({.to = address, .target = "/later", .timeout = 1h}, stop.get_token()),
               Unavailable);
  stopper.join();
  server.stop();
  reply({});
}

TEST_F(Http, ASilentServerMeetsTheDeadline) {
  const Socket paused = Socket::listen({"127.0.0.1", 0});
  EXPECT_THROW(call(client, {"127.0.0.1", paused.local_port()}, Double{1}, {50ms}), Unavailable);
}

TEST_F(Http, JunkHarmsNobody) {
  EXPECT_THAT(exchange("GET /" + std::string(MiB, 'a')), StartsWith("HTTP/1.1 431"));
  const std::string valid =
      "POST /echo/%41?a=%4&b HTTP/1.1\r\nAuthorization: Bearer secret\r\nRange: bytes=1-2\r\n"
      "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n";
  std::minstd_rand random;
  for (int i = 0; i < 1500; ++i) {
    std::string mutant = valid;
    for (int edits = 1 + i % 4; edits > 0; --edits) {
      mutant.replace(random() % mutant.size(), random() % 3, random() % 3, random());
    }
    exchange(mutant);
  }
  EXPECT_EQ(call(client, address, Double{1}), 2);
}

TEST_F(Http, StalledCallsFromOtherNodesLeaveRoomForUsers) {
  std::vector<Socket> stalled;
  for (Bytes size = MiB; size > 0; size /= 2) {
    for (int i = 0; i < 4; ++i) {
      stalled.push_back(connect());
      stalled.back().write(bytes_of(
          fmt::format("POST {} HTTP/1.1\r\nAuthorization: Bearer secret\r\nExpect: 100-continue\r\n"
                      "Content-Length: {}\r\n\r\n",
                      call_route(Double::kName, Lane::kQuick).path, size)));
      ASSERT_TRUE(stalled.back().wait(Direction::kIn, 30s));
    }
  }
  EXPECT_THAT(exchange("POST /echo/x HTTP/1.1\r\nAuthorization: Bearer ada's\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
}

TEST_F(Http, UnfinishedHeadsAreDroppedToServeOthers) {
  std::vector<Socket> idlers;
  for (int i = 0; i < 300; ++i) {
    idlers.push_back(connect());
    idlers.back().write(bytes_of("GET / HTTP/1.1\r\nx: " + std::string(7 * KiB, 'x')));
  }
  EXPECT_EQ(call(client, address, Double{1}), 2);
  EXPECT_TRUE(idlers.front().wait(Direction::kIn, 10s));
}

}  // namespace
}  // namespace harrow
