#include "node/accept/planning_memory.h"

#include <gmock/gmock.h>

#include <thread>

#include "network/network_file.h"
#include "network/testing/archives.h"
#include "plan/layout/lay_out.h"
#include "plan/memory_bound.h"
#include "plan/testing/networks.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

auto throws_memory_in_use() {
  return testing::Throws<Unsuited>(
      testing::Field(&Unsuited::reason, Unsuited::Reason::kMemoryInUse));
}

class ConfinedPlanning : public testing::Test {
 protected:
  void SetUp() override {
    if (!Confinement::counts_memory()) GTEST_SKIP() << "a sanitizer has its own operator new";
  }

  static void hold(Bytes bytes) { ::operator delete(::operator new(bytes)); }

  // It is given no stop token, and no deadline.
  static void lay_out_for_ever() {
    using namespace order::testing;
    const Network network = peps_norm(Lattice::kSquare, 14, 20);
    while (true) lay_out(network, path_in_given_order(network), {}, {.memory = 64 * MiB}, {});
  }

  const NodeConfig config_{.memory_cap = 64 * MiB};
  GangMemory gang_memory_{gang_allowance(config_.memory_cap)};
  std::stop_source client_;
  std::optional<PlanningMemory> memory_{std::in_place, config_, gang_memory_, client_.get_token()};
};

TEST_F(ConfinedPlanning, BorrowsAsItGrowsUpToTheCap) {
  memory_->confine([] {
    for (const Bytes size : {5 * MiB, 20 * MiB, 50 * MiB}) hold(size);
  });
  EXPECT_THROW(memory_->confine([] { hold(60 * MiB); }), TooLarge);
}

TEST_F(ConfinedPlanning, TakesNothingThatAGangHas) {
  const GangMemory::Hold gang = gang_memory_.take(50 * MiB, {});
  EXPECT_THAT([&] { memory_->confine([] { hold(20 * MiB); }); }, throws_memory_in_use());
}

TEST_F(ConfinedPlanning, LeavesRoomForTheTlsOfPeersAndOfACrowdOfClients) {
  NodeConfig config = config_;
  config.credentials.emplace();
  const GangMemory::Hold gang = gang_memory_.take(gang_memory_.size(), {});
  const Bytes of_clients = wire::kHandshakes * 60 * KiB + wire::kUsersSessions * wire::kTlsSession;
  EXPECT_LE(gang_memory_.size() + PlanningMemory(config, gang_memory_, {}).size() +
                tls_memory(config) + of_clients,
            config.memory_cap);
}

TEST_F(ConfinedPlanning, GivesBackWhatAGangNeedsWhateverItIsDoing) {
  memory_->enlarge(30 * MiB, 30 * MiB);
  const std::jthread gang([&] { EXPECT_TRUE(gang_memory_.take(50 * MiB, {})); });
  EXPECT_THAT([&] { memory_->confine(lay_out_for_ever); }, throws_memory_in_use());
  memory_.reset();
}

TEST_F(ConfinedPlanning, EndsALayoutWhenItsClientHasGone) {
  const std::jthread client([&] { client_.request_stop(); });
  EXPECT_THAT([&] { memory_->confine(lay_out_for_ever); },
              ThrowsMessage<Unavailable>(HasSubstr("had to stop planning")));
}

TEST_F(ConfinedPlanning, EndsALayoutThatHasUsedUpItsTime) {
  const auto work = [&] {
    memory_->allow(Seconds(0.05));
    lay_out_for_ever();
  };
  EXPECT_THAT([&] { memory_->confine(work); }, ThrowsMessage<Refused>(HasSubstr("given up after")));
}

TEST_F(ConfinedPlanning, EndsUnpackingWhenItsClientHasGone) {
  const TemporaryFolder folder;
  write_archive(folder.path() / "npz", matrix_times_vector());
  client_.request_stop();
  const auto unpack = [&] { unpack_network(folder.path() / "npz", folder.path() / "leaves"); };
  EXPECT_THROW(memory_->confine(unpack), Unavailable);
  EXPECT_FALSE(std::filesystem::exists(folder.path() / "leaves"));
}

}  // namespace
}  // namespace harrow
