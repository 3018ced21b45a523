// What a member does while it saves the checkpoint with which its gang ends.
#include <gtest/gtest.h>

#include <future>

#include "ledger/memory_ledger.h"
#include "schedule/tunables.h"
#include "store/testing/local_stores.h"
#include "wire/gang.h"
#include "worker/member_supervisor.h"

namespace harrow::schedule {
namespace {

class LastSave : public testing::Test {
 protected:
  LastSave() { supervisor_.begin({.serial = 1, .kind = Assignment::Kind::kTask}); }

  // Whether the member computes on before its coordinator has heard of the save.
  bool goes_on_while_it_saves(Seconds interval, Seconds patience = kLongestStandForASave / 2) {
    const Order order{.dismissed = false, .checkpoint_interval = interval};
    mailbox_.delivered({}, order);
    const auto saving = std::async(std::launch::async, [&] {
      supervisor_.capture_files(std::vector<Bytes>{100});
      supervisor_.captured({}, nullptr);
    });
    while (!mailbox_.outgoing().capture) std::this_thread::yield();
    const bool goes_on = saving.wait_for(patience) == std::future_status::ready;
    mailbox_.delivered(mailbox_.outgoing(), order);
    return goes_on;
  }

  static Plan tiny_plan() {
    Network network;
    network.sizes = {2};
    network.labels = {"i"};
    network.inputs = {{0}, {0}};
    return make_plan(network, {}, {});
  }

  LocalStores nodes_{1};
  StoreNode& node_ = nodes_[0];
  MemoryLedger ledger_;
  HttpServer unstarted_{{{"127.0.0.1", 0}, "secret"}};
  GangPort port_{unstarted_};
  GangMemory memory_{0};
  NodeParts parts_{ledger_, node_.server, node_.client, port_,
                   memory_, node_.disk,   node_.blobs,  node_.captures};
  const JoinRequest request_{.job = {"job"}};
  const GangSetup setup_{{}, {{}}, {1}};
  const Plan plan_ = tiny_plan();
  Mailbox mailbox_{request_};
  PriorityKeeper service_;
  MemberSupervisor supervisor_{parts_, request_, setup_, plan_, mailbox_, service_, {}};
};

// If that save fails the gang is told to stop all the same, and further ones must not starve it.
TEST_F(LastSave, AMemberStandsStillOnlyDuringTheFirstSaveAfterItIsToldToStop) {
  EXPECT_TRUE(goes_on_while_it_saves(Seconds{10}));
  EXPECT_FALSE(goes_on_while_it_saves(Seconds{0}, Seconds{0.2}));
  EXPECT_TRUE(goes_on_while_it_saves(Seconds{0}));
}

}  // namespace
}  // namespace harrow::schedule
