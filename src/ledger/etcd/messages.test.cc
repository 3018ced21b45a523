#include "ledger/etcd/messages.h"

#include <gtest/gtest.h>

#include "ledger/etcd/protobuf.h"

namespace harrow::etcd {
namespace {

std::string deletion_at(Revision revision) {
  using protobuf::bytes_field, protobuf::number_field;
  const std::string pair = bytes_field(1, "key") + number_field(3, revision);
  return bytes_field(11, number_field(1, 1) + bytes_field(2, pair));
}

TEST(EtcdMessages, AWatchPassesOnNoChangeThatItIsToldAgain) {
  const auto changes = read_changes(deletion_at(4) + deletion_at(5) + deletion_at(6), 5).value();
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].entry.modified, 6);
}

}  // namespace
}  // namespace harrow::etcd
