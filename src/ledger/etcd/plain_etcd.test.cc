// What etcd does when its members are simply started again, which is why voters/ exists.
#include <gmock/gmock.h>

#include "ledger/etcd/etcd_ledger.h"
#include "ledger/etcd/etcd_process.h"
#include "ledger/testing/eventually.h"
#include "ledger/testing/loopback.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;
using Mode = EtcdLaunch::Mode;

class PlainEtcdTest : public testing::Test {
 protected:
  // Leaves the key "accepted" acknowledged by members 0, 1 and 2 alone, and all members stopped.
  void SetUp() override {
    for (const Address& node : nodes_) members_.push_back({.node = node});
    start({0, 1, 2, 3, 4}, Mode::kFound);
    for (const Address& node : nodes_) {
      ASSERT_TRUE(eventually([&] { return EtcdLedger(gateway_, {node}).commit({}).committed(); }));
    }
    processes_.clear();
    fs::copy(folder(2), old_disk_, fs::copy_options::recursive);
    start({0, 1, 2}, Mode::kResume);
    ASSERT_TRUE(eventually([&] { return ledger_.commit({.puts = {{"accepted"}}}).committed(); }));
    processes_.clear();
    fs::remove_all(folder(2));
  }

  void start(const std::vector<int>& members, Mode mode) {
    for (const int i : members) {
      processes_.push_back(
          std::make_unique<EtcdProcess>(EtcdLaunch{mode, folder(i), nodes_[i], members_},
                                        ledger_credentials("test", nodes_[i].ip)));
    }
  }

  Path folder(int member) const { return root_.path() / std::to_string(member); }

  TemporaryFolder root_;
  const Path old_disk_ = root_.path() / "old";
  const std::vector<Address> nodes_ = random_loopback_addresses(5);
  Members members_;
  std::vector<std::unique_ptr<EtcdProcess>> processes_;
  Gateway gateway_{ledger_credentials("test", "127.0.0.1")};
  EtcdLedger ledger_{gateway_, nodes_};
};

TEST_F(PlainEtcdTest, AMemberOnAnOldDiskVotesAnAcknowledgedWriteAway) {
  fs::rename(old_disk_, folder(2));
  start({2, 3, 4}, Mode::kResume);
  EXPECT_TRUE(eventually([&] { return !ledger_.get("accepted"); }));
}

TEST_F(PlainEtcdTest, SoDoesAMemberOnAnEmptyDiskWithItsFirstFlags) {
  start({2}, Mode::kFound);
  // Once the others answer, they would tell it that it has been started before.
  ASSERT_TRUE(eventually([&] { return fs::exists(etcd_data_in(folder(2)) / "member" / "wal"); }));
  start({3, 4}, Mode::kResume);
  EXPECT_TRUE(eventually([&] { return !ledger_.get("accepted"); }));
}

}  // namespace
}  // namespace harrow
