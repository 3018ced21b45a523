#include "schedule/coordinator/shell/outbox.h"

#include <gmock/gmock.h>

namespace harrow::schedule {
namespace {

using ::testing::ElementsAre;
using enum JoinRequest::Purpose;

Message message(std::string node, JoinRequest::Purpose purpose, std::uint64_t gang) {
  return {.to = {.node = {.id = {std::move(node)}}},
          .join_request = {.purpose = purpose, .job = {"job"}, .gang = {gang}},
          .has_reported = purpose == kReport};
}

std::vector<std::string> drain(Outbox& outbox) {
  std::vector<std::string> sent;
  while (!outbox.empty()) {
    const Message next = outbox.take();
    sent.push_back(fmt::format("{} {} {}", next.to.node.id,
                               next.join_request.purpose == kJoin ? "joins" : "leaves",
                               next.join_request.gang));
  }
  return sent;
}

TEST(Outbox, ANewGangIsAskedToJoinBeforeTheRestOfTheOldOneIsDismissed) {
  Outbox outbox;
  for (const char* node : {"a", "b", "c"}) outbox.add(message(node, kReport, 1));
  for (const char* node : {"b", "c", "d"}) outbox.add(message(node, kJoin, 2));
  EXPECT_THAT(drain(outbox), ElementsAre("b joins 2", "c joins 2", "d joins 2", "a leaves 1"));
}

TEST(Outbox, ARepeatedJoinRequestKeepsItsPlaceAndIsSentOnce) {
  Outbox outbox;
  for (const char* node : {"a", "b", "c", "b", "a"}) outbox.add(message(node, kJoin, 1));
  EXPECT_THAT(drain(outbox), ElementsAre("a joins 1", "b joins 1", "c joins 1"));
}

TEST(Outbox, NobodyIsAskedToJoinAGangThatHasEnded) {
  Outbox outbox;
  outbox.add(message("a", kJoin, 1));
  outbox.add(message("a", kReport, 1));
  EXPECT_THAT(drain(outbox), ElementsAre("a leaves 1"));
}

TEST(Outbox, AMemberThatHasDiedCanStillBeEvictedByTheMessageThatReplacesItsDismissal) {
  Outbox outbox;
  outbox.add(message("a", kReport, 1));
  outbox.add(message("a", kJoin, 2));
  EXPECT_TRUE(outbox.take().has_reported);
}

}  // namespace
}  // namespace harrow::schedule
