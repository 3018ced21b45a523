#include "node/care/disk_watch.h"

#include "node/care/testing/care.h"

namespace harrow {
namespace {

TEST_F(Care, ANodeThatStartedOnAFullDiskReportsItsRoomOnceThereIsSome) {
  const auto listed = [&] { return find_live_node(ledger_, live_[0].profile.id).value(); };
  DiskWatch watch(parts_, 8 * MiB);
  ASSERT_EQ(listed().profile.disk_room.own, 0);
  watch.look();
  EXPECT_EQ(listed().profile.disk_room.own, 8 * MiB - essential_reserve(8 * MiB));
  EXPECT_EQ(listed().incarnation, live_[0].incarnation);

  evict(ledger_, live_[0]);
  live_[0] = register_node(ledger_, live_[0].profile, ledger_.grant_lease(std::chrono::hours{1}));
  EXPECT_GT(listed().profile.disk_room.own, 0);
}

}  // namespace
}  // namespace harrow
