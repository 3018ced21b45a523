#include "schedule/allocator/allocator.h"

#include <gtest/gtest.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"
#include "ledger/testing/eventually.h"

namespace harrow::schedule {
namespace {

// As over a link that damages packets: only the short messages get through.
class PoorlyLinkedLedger : public MemoryLedger {
 public:
  explicit PoorlyLinkedLedger(NodeId unlucky) : unlucky_(std::move(unlucky)) {}

  Outcome commit(const Transaction& transaction) override {
    const bool lends =
        transaction.puts.size() > 1 && transaction.puts[0].key.starts_with(job_keys::kLoans);
    if (lends && find_tenure(*this, kAllocatorRole)->holder == unlucky_) return {};
    return MemoryLedger::commit(transaction);
  }

 private:
  const NodeId unlucky_;
};

TEST(Allocator, OneThatKeepsItsLeaseButCannotWriteMakesWay) {
  PoorlyLinkedLedger ledger({"unlucky"});
  const auto stand = [&](const std::string& name) {
    const LiveNode node =
        register_node(ledger, {.id = {name}, .memory_cap = GiB}, ledger.grant_lease({}));
    return Office(
        ledger, kAllocatorRole, [=] { return node; }, [] { return true; });
  };
  const Allocator first(ledger, stand("unlucky"));
  ASSERT_TRUE(eventually([&] { return find_tenure(ledger, kAllocatorRole).has_value(); }));
  const Allocator second(ledger, stand("sound"));
  const JobId job = create_job(ledger, {.record = {.id = {"job"}}}, {});
  EXPECT_TRUE(eventually([&] { return ledger.get(job_keys::loan(job)).has_value(); }));
}

}  // namespace
}  // namespace harrow::schedule
