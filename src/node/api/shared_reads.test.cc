#include "node/api/shared_reads.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "ledger/memory_ledger.h"
#include "node/api/shared_lists.h"
#include "node/tunables.h"

namespace harrow {
namespace {

// Each read follows a write, so that a value tells which read has served a request.
class CountingLedger : public MemoryLedger {
 public:
  Outcome commit(const Transaction& transaction) override {
    MemoryLedger::commit({.puts = {{"reads", std::to_string(++reads_)}}});
    return MemoryLedger::commit(transaction);
  }

 private:
  int reads_ = 0;
};

TEST(SharedReads, OneLaterReadServesAllWhoCameMeanwhileAndACrowdDelaysNoOtherUser) {
  CountingLedger ledger;
  std::latch first_is_read(1), all_have_come(1);
  SharedReads shared(ledger);
  const auto ask = [&](const std::string& user, const std::string& key) {
    const auto read = std::make_shared<std::promise<std::string>>();
    shared.add(user,
               {{"reads", key}, [=](Ledger& at) { read->set_value(at.get("reads")->value); }});
    return read->get_future();
  };
  const auto hold = [&](Ledger&) {
    first_is_read.count_down();
    all_have_come.wait();
  };
  shared.add("crowd", {{"reads"}, hold});
  first_is_read.wait();

  std::vector<std::future<std::string>> alike, various;
  for (std::size_t i = 0; i < 2 * kKeysPerSharedRead; ++i) alike.push_back(ask("crowd", "job"));
  for (std::size_t i = 0; i < 2 * kKeysPerSharedRead; ++i) {
    various.push_back(ask("crowd", std::to_string(i)));
  }
  auto bystander = ask("ada", "own");
  all_have_come.count_down();
  EXPECT_EQ(bystander.get(), "2");
  for (auto& each : alike) EXPECT_EQ(each.get(), "2");
  EXPECT_EQ(various.back().get(), "4");
}

TEST(SharedLists, AListServesOnlyThoseWhoAskedForTheSameBeforeItWasBegun) {
  std::latch first_is_begun(1), all_have_come(1);
  std::atomic<int> made = 0;
  MemoryLedger ledger;
  SharedLists lists(ledger);
  const auto ask = [&](const std::string& state) {
    const auto list = std::make_shared<std::promise<std::string>>();
    const auto make = [&]() -> HttpResponse {
      const int number = ++made;
      if (number == 1) first_is_begun.count_down();
      all_have_come.wait();
      return {.body = std::to_string(number)};
    };
    lists.add({.parameters = {{"state", state}}, .caller = {.owner = "ada"}}, make,
              [=](const HttpResponse& response, Ledger&) { list->set_value(response.body); });
    return list->get_future();
  };
  auto first = ask("done");
  first_is_begun.wait();
  auto second = ask("done"), other = ask("failed"), third = ask("done");
  all_have_come.count_down();
  EXPECT_EQ(first.get(), "1");
  EXPECT_EQ(second.get(), "2");
  EXPECT_EQ(third.get(), "2");
  EXPECT_EQ(other.get(), "3");
}

}  // namespace
}  // namespace harrow
