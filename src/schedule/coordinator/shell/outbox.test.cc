#include "schedule/coordinator/shell/outbox.h"

#include <gmock/gmock.h>

namespace harrow::schedule {
namespace {

using ::testing::ElementsAre;
using enum Summons::Purpose;

Letter letter(std::string node, Summons::Purpose purpose, std::uint64_t gang) {
  return {.to = {.node = {.id = {std::move(node)}}},
          .summons = {.purpose = purpose, .job = {"job"}, .gang = {gang}},
          .has_reported = purpose == kReport};
}

std::vector<std::string> drain(Outbox& outbox) {
  std::vector<std::string> sent;
  while (!outbox.empty()) {
    const Letter next = outbox.take();
    sent.push_back(fmt::format("{} {} {}", next.to.node.id,
                               next.summons.purpose == kJoin ? "joins" : "leaves",
                               next.summons.gang));
  }
  return sent;
}

TEST(Outbox, ANewGangIsSummonedBeforeTheRestOfTheOldOneIsDismissed) {
  Outbox outbox;
  for (const char* node : {"a", "b", "c"}) outbox.add(letter(node, kReport, 1));
  for (const char* node : {"b", "c", "d"}) outbox.add(letter(node, kJoin, 2));
  EXPECT_THAT(drain(outbox), ElementsAre("b joins 2", "c joins 2", "d joins 2", "a leaves 1"));
}

TEST(Outbox, ARepeatedSummonsKeepsItsPlaceAndIsSentOnce) {
  Outbox outbox;
  for (const char* node : {"a", "b", "c", "b", "a"}) outbox.add(letter(node, kJoin, 1));
  EXPECT_THAT(drain(outbox), ElementsAre("a joins 1", "b joins 1", "c joins 1"));
}

TEST(Outbox, NobodyIsSummonedToAGangThatHasEnded) {
  Outbox outbox;
  outbox.add(letter("a", kJoin, 1));
  outbox.add(letter("a", kReport, 1));
  EXPECT_THAT(drain(outbox), ElementsAre("a leaves 1"));
}

TEST(Outbox, AMemberThatHasDiedCanStillBeEvictedByTheLetterThatReplacesItsDismissal) {
  Outbox outbox;
  outbox.add(letter("a", kReport, 1));
  outbox.add(letter("a", kJoin, 2));
  EXPECT_TRUE(outbox.take().has_reported);
}

}  // namespace
}  // namespace harrow::schedule
