#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "wire/gang/host/neighbour.h"
#include "wire/gang/member_transport.h"
#include "wire/testing/local_gang.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Content = std::vector<std::byte>;

constexpr std::byte kSent{1}, kReused{2};

class WithinAHost : public testing::Test {
 protected:
  LocalGang gang_{2, {}, {"host"}};
  Content out_ = Content(16 * MiB, kSent);
  Content in_ = Content(out_.size());
};

TEST_F(WithinAHost, AMessageIsTakenOnlyByItsReceiverAndNeedsNothingOfItsSender) {
  const auto members = gang_.form();
  members[1]->receive(0, {in_}, 1);
  members[0]->send(1, {out_}, 2);
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(members[0]->poll().empty());
  EXPECT_TRUE(in_ == Content(in_.size()));
  EXPECT_THAT(members[1]->poll(), ElementsAre(1));
  EXPECT_TRUE(in_ == out_);
  EXPECT_THAT(members[0]->poll(), ElementsAre(2));
}

TEST(Neighbour, AFailedReadIsNotTakenForAMemberThatHasLeft) {
  HostPresence presence(host_identity("host"));
  const Neighbour neighbour = Neighbour::reach(presence.card()).value();
  Content in(8);
  const std::span unmapped(std::bit_cast<std::byte*>(std::uintptr_t{8}), in.size());
  const auto read = [&] { neighbour.read({unmapped}, {in}); };
  EXPECT_THAT(read, testing::ThrowsMessage<Unavailable>(testing::HasSubstr("Bad address")));
  presence.withdraw();
  EXPECT_THAT(read, testing::ThrowsMessage<Unavailable>(testing::HasSubstr("has left")));
}

TEST_F(WithinAHost, AMemberThatWakesLateAcceptsNothingFromOneThatHasLeft) {
  const auto members = gang_.form();
  members[0]->send(1, {out_}, 0);
  members[1]->poll();  // It hears the offer.
  members[0]->abort();
  std::ranges::fill(out_, kReused);
  members[1]->receive(0, {in_}, 0);
  EXPECT_THROW(members[1]->wait(), GangBroken);
}

TEST_F(WithinAHost, NothingIsAcceptedThatChangedWhileItWasRead) {
  out_.resize(kLargestPull);
  in_.resize(kLargestPull);
  for (int round = 0; round < 300; ++round) {
    const auto members = gang_.form();
    out_.back() = kSent;
    members[0]->send(1, {out_}, 0);
    members[1]->poll();
    const std::jthread sender([&] {
      for (const auto until = Clock::now() + round * 500ns; Clock::now() < until;) continue;
      members[0]->abort();
      out_.back() = kReused;
    });
    members[1]->receive(0, {in_}, 0);
    try {
      members[1]->wait();
    } catch (const GangBroken&) {
      continue;
    }
    ASSERT_EQ(in_.back(), kSent);
  }
}

TEST_F(WithinAHost, AMessageOfAnotherLengthBreaksTheGang) {
  const auto members = gang_.form();
  members[0]->send(1, {out_}, 0);
  members[1]->receive(0, {std::span(in_).first(100)}, 0);
  EXPECT_THROW(members[1]->wait(), GangBroken);
  EXPECT_TRUE(in_ == Content(in_.size()));
}

TEST_F(WithinAHost, ALinkStandsStillWhileItsConnectionLosesEveryPacket) {
  auto forming = std::async([&] { return gang_.port(1).form(gang_.spec(1, Epoch{1}), 60s); });
  Lobby lobby{Signer(LocalGang::kSecret)};
  auto presence = std::make_unique<HostPresence>(host_identity("host"));
  auto links = link_up(gang_.spec(0, Epoch{1}), "127.0.0.1", lobby, 60s, {}, presence.get());
  const int socket = links[1][0].socket.descriptor();
  const auto receiver =
      make_transport(gang_.spec(0, Epoch{1}), std::move(links), {}, std::move(presence));
  const auto sender = forming.get();

  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  std::this_thread::sleep_for(kBeatInterval);
  sender->send(0, {out_}, 0);
  receiver->receive(1, {in_}, 7);
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(receiver->poll().empty());

  ASSERT_EQ(::setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof filter), 0);
  EXPECT_THAT(receiver->wait(), ElementsAre(7));
  EXPECT_TRUE(in_ == out_);
}

// For this thread alone, as a container's policy might for all.
void forbid_reading_other_processes() {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{rules.size(), rules.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST_F(WithinAHost, TcpServesIfEitherEndMayNotReadTheOther) {
  for (const Rank forbidden : {0, 1}) {
    const auto member = [&](Rank rank) {
      if (rank == forbidden) forbid_reading_other_processes();
      Content in(out_.size());
      const auto transport = gang_.port(rank).form(gang_.spec(rank, Epoch{forbidden}), 60s);
      transport->send(1 - rank, {out_}, 0);
      transport->receive(1 - rank, {in}, 0);
      for (std::size_t left = 2; left > 0;) left -= transport->wait().size();
      EXPECT_TRUE(in == out_);
    };
    const std::jthread first(member, 0), second(member, 1);
  }
}

}  // namespace
}  // namespace harrow::wire
