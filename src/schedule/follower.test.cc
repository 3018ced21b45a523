#include "schedule/follower.h"

#include <gtest/gtest.h>

#include <future>

#include "base/codec.h"
#include "ledger/memory_ledger.h"

namespace harrow::schedule {
namespace {

struct Count {
  std::uint64_t value = 0;
};

// Its watch leaves out a deletion, and tells of a change only after a later one has been made.
struct LossyLedger : MemoryLedger {
  void watch(const std::string& prefix, Revision, const ChangeVisitor& visit,
             std::stop_token stop) override {
    commit({.puts = {{prefix + "kept", encode(Count{1})}}, .deletes = {prefix + "gone"}});
    const Entry overtaken = get(prefix + "kept").value();
    commit({.puts = {{prefix + "kept", encode(Count{2})}}});
    visit({});
    visit({{Change::Kind::kPut, overtaken}});
    told.set_value();
    rest(kWatchLifetime, stop);
  }

  std::promise<void> told;
};

TEST(Follower, CatchesUpWithWhatItsWatchLeftOutAndNeverGoesBack) {
  LossyLedger ledger;
  ledger.commit({.puts = {{"p/gone", encode(Count{})}}});
  Follower<Count>::Records last;
  const std::future<void> told = ledger.told.get_future();
  const auto note = [&](const Follower<Count>::Records& records) {
    for (const auto& [id, one] : records) EXPECT_NE(one.record.value, 1);
    last = records;
  };
  const Follower<Count> follower(ledger, "p/", note, Seconds{});
  told.wait();
  ASSERT_EQ(last.size(), 1);
  EXPECT_EQ(last.begin()->second.record.value, 2);
}

}  // namespace
}  // namespace harrow::schedule
