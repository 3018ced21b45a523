#include "wire/gang.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <random>
#include <thread>

#include "wire/gang/member_transport.h"
#include "wire/http_client.h"
#include "wire/testing/local_gang.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

using namespace std::chrono_literals;
using Message = std::vector<std::byte>;

Message random_message(std::uint32_t seed, Bytes size) {
  Message message(size);
  std::ranges::generate(
      message, [random = std::minstd_rand(seed)]() mutable { return std::byte(random()); });
  return message;
}

Transport::Buffers cut_at_random(std::span<std::byte> rest, std::minstd_rand& random) {
  const Bytes longest = Bytes{16} << random() % 16;
  Transport::Buffers stretches;
  while (!rest.empty()) {
    stretches.push_back(rest.first(std::min(1 + random() % longest, rest.size())));
    rest = rest.subspan(stretches.back().size());
  }
  return stretches;
}

void wait_for(Transport& transport, std::size_t count) {
  while (count > 0) count -= transport.wait().size();
}

// Posts every send before any receive, and checks what comes.
void exchange(Transport& transport, const std::vector<Bytes>& sizes) {
  std::minstd_rand random(transport.rank() + 1);
  const auto content = [&](Rank from, Rank to, Bytes size) {
    return random_message(1 + from * 1000 + to + size, size);
  };
  std::deque<Message> sent, received, expected;
  for (const bool sending : {true, false}) {
    for (Rank peer = 0; peer < transport.size(); ++peer) {
      if (peer == transport.rank()) continue;
      for (const Bytes size : sizes) {
        if (sending) {
          sent.push_back(content(transport.rank(), peer, size));
          transport.send(peer, cut_at_random(sent.back(), random), 0);
        } else {
          expected.push_back(content(peer, transport.rank(), size));
          transport.receive(peer, cut_at_random(received.emplace_back(size), random), 0);
        }
      }
    }
  }
  wait_for(transport, sent.size() + received.size());
  EXPECT_TRUE(received == expected);
}

// Each member leaves as soon as it has finished.
void exchange_everywhere(LocalGang& gang, const std::vector<Bytes>& sizes) {
  std::vector<std::jthread> threads;
  for (auto& member : gang.form()) {
    threads.emplace_back([&, member = std::move(member)] { exchange(*member, sizes); });
  }
}

template <typename Failure = GangBroken>
Failure failure_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const Failure& error) {
    return error;
  }
  ADD_FAILURE() << "the gang did not break";
  return Failure("none");
}

std::size_t open_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

Socket send_raw(const Address& to, std::span<const std::byte> bytes) {
  Socket socket = Socket::connect("127.0.0.1", to);
  socket.wait(Direction::kOut, 30s);
  socket.write(bytes);
  return socket;
}

using Hosts = std::vector<std::string>;
class AnyLinks : public testing::TestWithParam<Hosts> {};
INSTANTIATE_TEST_SUITE_P(Gang, AnyLinks,
                         testing::Values(Hosts{}, Hosts{"one"}, Hosts{"one", "other"}));

TEST_P(AnyLinks, ThousandsOfMessagesMayBePostedBeforeAnyIsReceived) {
  LocalGang gang(9, {}, GetParam());
  std::vector<Bytes> sizes(700);
  for (std::size_t i = 0; i < sizes.size(); ++i) sizes[i] = i < 400 ? 1 + i % 8 : i % 50 + 1;
  exchange_everywhere(gang, sizes);
}

TEST_P(AnyLinks, MessagesArriveInOrderHoweverTheyAreCut) {
  LocalGang gang(5, {}, GetParam());
  for (const unsigned threads : {1, 2, 16}) {
    gang.set_threads(threads);
    exchange_everywhere(gang, {1, 8, 16 * KiB, 256 * KiB, 256 * KiB + 9, 3, 4 * MiB + 1, 100});
  }
}

constexpr Rank kWide = 33;
static_assert(is_wide(kWide));

TEST_P(AnyLinks, AWideGangMakesItsLinksWhileItsMessagesWait) {
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);
  LocalGang gang(kWide, {}, GetParam());
  for (const unsigned threads : {1, 2}) {
    gang.set_threads(threads);
    exchange_everywhere(gang, {1, 20 * KiB, 100});
  }
}

TEST_P(AnyLinks, AWideGangHasOnlyTheLinksThatItUsesAndBreaksIfOneCannotBeMade) {
  LocalGang gang(kWide, {}, GetParam());
  const std::size_t before = open_descriptors();
  const auto members = gang.form();
  Message sent = random_message(1, 1 * MiB), received(sent.size());
  members[20]->send(7, {sent}, 0);
  members[7]->receive(20, {received}, 0);
  const auto sending = std::async(std::launch::async, [&] { wait_for(*members[20], 1); });
  wait_for(*members[7], 1);
  sending.wait();
  EXPECT_TRUE(received == sent);
  EXPECT_LT(open_descriptors() - before, kWide * (kWide - 1) / 2);

  gang.kill(30);
  members[7]->send(30, {sent}, 0);
  EXPECT_EQ(failure_of([&] { members[7]->wait(); }).peer, 30u);
  members[20]->receive(8, {received}, 0);
  const std::jthread aborter([&] { members[20]->abort(); });
  failure_of([&] { members[20]->wait(); });
}

TEST(Gang, ALinkHasAsManyStreamsAsItsSmallerEndHasThreads) {
  LocalGang gang(2);
  for (const auto& [dialler, listener] : {std::pair{16u, 16u}, {16u, 3u}, {1u, 8u}}) {
    const auto spec = [&, dialler, listener](Rank rank) {
      GangSpec spec = gang.spec(rank, Epoch{dialler + listener});
      spec.threads = rank == 0 ? dialler : listener;
      return spec;
    };
    auto forming = std::async([&] { return gang.port(1).form(spec(1), 60s); });
    wire::Lobby lobby{wire::Signer(gang.kSecret)};
    auto links = wire::link_up(spec(0), "127.0.0.1", lobby, 60s, {});
    EXPECT_EQ(links[1].size(), std::min(dialler, listener));

    const std::vector<Bytes> sizes{5, 9 * MiB + 1, 600 * KiB, 1, 2 * MiB};
    std::jthread other([&] { exchange(*forming.get(), sizes); });
    exchange(*wire::make_transport(spec(0), std::move(links), {}), sizes);
  }
}

TEST(Gang, StripesThatChangeStreamsBreakTheGang) {
  LocalGang gang(2);
  gang.set_threads(2);
  auto forming = std::async([&] { return gang.port(1).form(gang.spec(1, Epoch{1}), 60s); });
  wire::Lobby lobby{wire::Signer(gang.kSecret)};
  auto links = wire::link_up(gang.spec(0, Epoch{1}), "127.0.0.1", lobby, 60s, {});
  std::swap(links[1].at(0), links[1].at(1));
  std::swap(links[1][0].socket, links[1][1].socket);
  const auto sender = wire::make_transport(gang.spec(0, Epoch{1}), std::move(links), {});
  const auto receiver = forming.get();
  Message out = random_message(1, MiB), in(MiB);
  sender->send(1, {out}, 0);
  receiver->receive(0, {in}, 0);
  EXPECT_TRUE(failure_of([&] { receiver->wait(); }).damaged);
  sender->abort();
}

TEST(Gang, ALinkPassesBetweenItsTwoReadersWithoutLosingAMessage) {
  LocalGang gang(3);
  std::minstd_rand random(1);
  std::vector<Bytes> sizes(60);
  for (Bytes& size : sizes) size = random() % 3 ? wire::kSmallMessage + random() % 2 : 8;
  exchange_everywhere(gang, sizes);
}

TEST(Gang, ALargeMessageMovesWhileItsReceiverComputes) {
  LocalGang gang(2);
  Message out = random_message(1, 32 * MiB), in(out.size());
  const auto members = gang.form();
  members[1]->receive(0, {in}, 0);
  members[0]->send(1, {out}, 0);
  wait_for(*members[0], 1);
  wait_for(*members[1], 1);
  EXPECT_TRUE(in == out);
}

TEST(Gang, APeerIsHeardBeforeItsMessageIsWhole) {
  LocalGang gang(3);
  const auto members = gang.form();
  const Clock::time_point began = Clock::now();
  Message message(64 * MiB);
  members[1]->send(0, {message}, 0);
  members[1]->abort();  // What the kernel has taken still arrives.
  members[0]->receive(1, {message}, 0);
  EXPECT_THROW(members[0]->wait(), GangBroken);
  EXPECT_GE(members[0]->heard_at(1), began);
  EXPECT_LT(members[0]->heard_at(2), began);
}

TEST_P(AnyLinks, PollingIsEnoughToReceiveASmallMessage) {
  LocalGang gang(2, {}, GetParam());
  Message out = random_message(1, 100), in(out.size());
  const auto members = gang.form();
  members[1]->receive(0, {in}, 0);
  members[0]->send(1, {out}, 0);
  while (members[1]->poll().empty()) std::this_thread::yield();
  EXPECT_EQ(in, out);
}

TEST_P(AnyLinks, AGangOfOneOrOfManyForms) {
  for (const Rank size : {1, 24}) {
    LocalGang gang(size, {}, GetParam());
    exchange_everywhere(gang, {100});
  }
}

TEST_P(AnyLinks, AnUnreceivedMessageHoldsUpNothingElse) {
  LocalGang gang(3, {}, GetParam());
  Message large(64 * MiB), small(8), reply(8);
  const auto members = gang.form();
  members[0]->send(1, {large}, 1);
  members[0]->send(2, {small}, 2);
  EXPECT_THAT(members[0]->wait(), testing::ElementsAre(2));
  members[1]->send(0, {small}, 0);
  members[0]->receive(1, {reply}, 3);
  EXPECT_THAT(members[0]->wait(), testing::ElementsAre(3));
}

TEST_P(AnyLinks, AbortFreesAMemberWaitingOnASilentPeerAndItsBuffers) {
  LocalGang gang(2, {}, GetParam());
  const auto members = gang.form();
  Message in(8), out = random_message(1, 8);
  members[0]->receive(1, {in}, 0);
  std::jthread aborter([&] { members[0]->abort(); });
  EXPECT_FALSE(failure_of([&] { members[0]->wait(); }).peer);
  members[1]->send(0, {out}, 0);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(in, Message(8));
}

TEST_P(AnyLinks, ALostMemberIsNamed) {
  LocalGang gang(3, {}, GetParam());
  Message in(8);
  auto members = gang.form();
  members[0]->receive(2, {in}, 0);
  members[2].reset();
  EXPECT_EQ(failure_of([&] { members[0]->wait(); }).peer, 2);
}

TEST(Gang, ADeadMemberEndsFormingAtOnce) {
  LocalGang gang(3);
  gang.kill(2);
  EXPECT_EQ(failure_of([&] { gang.port(0).form(gang.spec(0, Epoch{1}), 1h); }).peer, 2);
}

TEST(Gang, FormingCanBeStopped) {
  LocalGang gang(3);
  std::stop_source stop;
  std::jthread stopper([&] {
    std::this_thread::sleep_for(20ms);
    stop.request_stop();
  });
  EXPECT_THROW(gang.port(1).form(gang.spec(1, Epoch{1}), 1h, stop.get_token()), GangBroken);
}

TEST(Gang, AGangThatKeepsGainingLinksIsGivenTheTimeToForm) {
  constexpr Rank kSize = 14;
  LocalGang gang(kSize);
  std::vector<std::future<std::unique_ptr<Transport>>> forming;
  for (Rank rank = 0; rank < kSize; ++rank) {
    forming.push_back(std::async(std::launch::async, [&, rank] {
      return gang.port(rank).form(gang.spec(rank, Epoch{1}), 3s);
    }));
    std::this_thread::sleep_for(300ms);
  }
  std::vector<std::unique_ptr<Transport>> members;
  for (auto& member : forming) EXPECT_NO_THROW(members.push_back(member.get()));
}

TEST(Gang, AMemberOfAnotherEpochIsNotLetIn) {
  LocalGang gang(2);
  std::jthread stale(
      [&] { EXPECT_THROW(gang.port(0).form(gang.spec(0, Epoch{1}), 300ms), GangNotFormed); });
  const auto form = [&] { gang.port(1).form(gang.spec(1, Epoch{2}), 300ms); };
  EXPECT_THAT(failure_of<GangNotFormed>(form).missing, testing::ElementsAre(0));
}

TEST(Gang, StrangersWhoComeFirstTakeNobodysPlace) {
  LocalGang gang(2);
  const GangSpec spec = gang.spec(1, Epoch{1});
  const wire::Hello forged = wire::Signer("a guess").hello(wire::name_of(spec), 0, 1);
  const wire::Hello recorded = wire::Signer(gang.kSecret).hello(wire::name_of(spec), 0, 1);
  Message junk = random_message(1, 500);
  junk[0] = wire::kGangFirstByte;
  const Socket strangers[] = {send_raw(spec.members[1], std::as_bytes(std::span(&forged, 1))),
                              send_raw(spec.members[1], std::as_bytes(std::span(&recorded, 1))),
                              send_raw(spec.members[1], junk),
                              send_raw(spec.members[1], std::span(junk).first(1))};
  exchange_everywhere(gang, {100});
}

TEST(Gang, ARecordedHelloCannotFinishTheHandshake) {
  LocalGang gang(2);
  const GangSpec spec = gang.spec(1, Epoch{1});
  const wire::Hello recorded = wire::Signer(gang.kSecret).hello(wire::name_of(spec), 0, 1);
  std::jthread replayer([&] {
    Socket socket = send_raw(spec.members[1], std::as_bytes(std::span(&recorded, 1)));
    socket.wait(Direction::kIn, 30s);
    const wire::Proof proof{.signature = recorded.signature};
    socket.write(std::as_bytes(std::span(&proof, 1)));
    std::this_thread::sleep_for(300ms);
  });
  EXPECT_THROW(gang.port(1).form(spec, 300ms), GangNotFormed);
}

TEST(Gang, LinksAndRequestsLeaveFromTheNodesOwnAddress) {
  HttpServer server({{"127.3.2.1", 0}, "secret"});
  GangPort port(server);
  HttpClient client({.source_ip = "127.3.2.1"});
  Socket silent = Socket::listen({"127.0.0.1", 0});
  const Address target{"127.0.0.1", silent.local_port()};
  EXPECT_THROW(port.form({{}, {}, 0, {server.address(), target}}, 200ms), GangNotFormed);
  EXPECT_THROW(client.send({.to = target, .target = "/", .timeout = 500ms}), Unavailable);
  for (int i = 0; i < 2; ++i) {
    sockaddr_in source{};
    socklen_t size = sizeof source;
    const Socket accepted = silent.accept().value();
    ::getpeername(accepted.descriptor(), reinterpret_cast<sockaddr*>(&source), &size);
    EXPECT_STREQ(::inet_ntoa(source.sin_addr), "127.3.2.1");
  }
}

TEST(Gang, DamageToAnyByteOnTheWireBreaksTheGang) {
  LocalGang gang(2);
  constexpr Bytes kContent = 4, kFrame = 8 + kContent + sizeof(wire::Tag);
  // Member 0 is played by hand. The last round damages nothing, and must succeed.
  for (Bytes damaged = 0; damaged <= kFrame; ++damaged) {
    auto forming = std::async([&] { return gang.port(1).form(gang.spec(1, Epoch{damaged}), 60s); });
    wire::Lobby lobby{wire::Signer(gang.kSecret)};
    auto links = wire::link_up(gang.spec(0, Epoch{damaged}), "127.0.0.1", lobby, 60s, {});
    Message frame(kFrame + 1), in(kContent);
    frame[0] = std::byte{kContent};
    wire::Seal seal(links[1][0].send_key);
    seal.begin_record(kContent);
    const wire::Tag tag = seal.close(0, Transport::Buffers{in}, {});
    std::memcpy(&frame[8 + kContent], &tag, sizeof tag);
    frame[damaged] ^= std::byte{0x10};
    links[1][0].socket.write(frame);

    const auto member = forming.get();
    member->receive(0, {in}, 7);
    if (damaged == kFrame) {
      EXPECT_THAT(member->wait(), testing::ElementsAre(7));
    } else {
      const GangBroken failure = failure_of([&] { member->wait(); });
      EXPECT_EQ(failure.peer, 0);
      EXPECT_TRUE(failure.damaged);
    }
  }
}

TEST(Gang, WithTlsALinkTakesOnlyMessagesWithItsOwnTagInTheirOwnPlace) {
  LocalGang gang(2, http_credentials(LocalGang::kSecret, "127.0.0.1"));
  exchange_everywhere(gang, {1, 15, 256 * KiB + 9, 9 * MiB});

  enum Trick { kNone, kChanged, kRepeated, kReflected, kOnlyChecksummed };
  for (const Trick trick : {kNone, kChanged, kRepeated, kReflected, kOnlyChecksummed}) {
    auto forming =
        std::async([&] { return gang.port(1).form(gang.spec(1, Epoch{9u + trick}), 60s); });
    wire::Lobby lobby{wire::Signer(gang.kSecret, wire::Protection::kEncryption)};
    auto links = wire::link_up(gang.spec(0, Epoch{9u + trick}), "127.0.0.1", lobby, 60s, {});
    wire::SealKey key = trick == kReflected ? links[1][0].receive_key : links[1][0].send_key;
    if (trick == kOnlyChecksummed) key.protection = wire::Protection::kChecksum;
    wire::Seal seal(key);
    std::array<std::uint64_t, 4> frame{8};
    const auto content = std::as_writable_bytes(std::span(&frame[1], 1));
    for (const bool second : {false, true}) {
      if (!second || trick != kRepeated) {
        seal.begin_record(8);
        const wire::Tag tag = seal.close(0, {&content, 1}, content);
        std::memcpy(&frame[2], &tag, sizeof tag);
      }
      if (second && trick == kChanged) ++frame[1];
      links[1][0].socket.write(std::as_bytes(std::span(frame)));
    }

    const auto member = forming.get();
    Message first(8), second(8);
    member->receive(0, {first}, 0);
    member->receive(0, {second}, 0);
    if (trick == kNone) {
      wait_for(*member, 2);
    } else {
      EXPECT_TRUE(failure_of([&] { wait_for(*member, 2); }).damaged) << trick;
    }
  }
}

TEST(Gang, WithTlsNothingOfAMessageShowsOnTheWire) {
  LocalGang gang(2, http_credentials(LocalGang::kSecret, "127.0.0.1"));
  auto forming = std::async([&] { return gang.port(1).form(gang.spec(1, Epoch{1}), 60s); });
  wire::Lobby lobby{wire::Signer(gang.kSecret)};
  auto links = wire::link_up(gang.spec(0, Epoch{1}), "127.0.0.1", lobby, 60s, {});
  Message out(MiB, std::byte{7});
  const auto member = forming.get();
  member->send(0, {out}, 0);

  std::vector<std::uint64_t> seen(MiB / 8);
  for (auto rest = std::as_writable_bytes(std::span(seen)); !rest.empty();) {
    ASSERT_TRUE(links[1][0].socket.wait(Direction::kIn, 30s));
    rest = rest.subspan(links[1][0].socket.read(rest));
  }
  std::erase(seen, MiB);  // The message's length.
  std::ranges::sort(seen);
  EXPECT_TRUE(std::ranges::adjacent_find(seen) == seen.end());
  EXPECT_TRUE(out == Message(MiB, std::byte{7}));
}

TEST(Gang, CopiesOfARecordedHelloAreNotKept) {
  LocalGang gang(2);
  const GangSpec spec = gang.spec(1, Epoch{1});
  const wire::Hello recorded = wire::Signer(gang.kSecret).hello(wire::name_of(spec), 0, 1);
  const Socket first = send_raw(spec.members[1], std::as_bytes(std::span(&recorded, 1)));
  const Socket copy = send_raw(spec.members[1], std::as_bytes(std::span(&recorded, 1)));
  EXPECT_TRUE(copy.wait(Direction::kIn, 30s) || first.wait(Direction::kIn, 0s));
}

TEST_P(AnyLinks, ThousandsOfGangsLeaveNoDescriptorBehind) {
  LocalGang gang(3, {}, GetParam());
  Message out(MiB);
  const std::size_t before = open_descriptors();
  for (std::uint64_t round = 0; round < (GetParam().empty() ? 1000 : 100); ++round) {
    EXPECT_THROW(gang.port(0).form(gang.spec(0, Epoch{~round}), 100us), GangBroken);
    const auto members = gang.form();
    members[0]->send(1, {out}, 0);
    if (round % 2) members[1]->abort();
  }
  EXPECT_LE(open_descriptors(), before + 4);  // The last abandoned links may still be in a lobby.
}

}  // namespace
}  // namespace harrow
