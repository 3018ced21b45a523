#include "schedule/coordinator/blame.h"

#include <gmock/gmock.h>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

using testing::ElementsAre;

NodeRef node(int number) {
  return {NodeId{std::to_string(number)}};
}

// Every member has seen its links break.
Gang broken_gang(int size) {
  Gang gang;
  for (int i = 0; i < size; ++i)
    gang.members.push_back({.borrowed = {node(i)}, .failure = Failure{}});
  return gang;
}

Finding examine_afresh(const Gang& gang, int coordinator) {
  LinkRecord record;
  return examine(gang, node(coordinator).id, record);
}

TEST(Blame, TheMemberWithAnErrorOfItsOwnIsBlamedAndNotItsBystanders) {
  Gang gang = broken_gang(4);
  gang.members[2].failure = Failure{Failure::Kind::kOwn, "the disk is full"};
  const Finding finding = examine_afresh(gang, 0);
  EXPECT_THAT(finding.culprits, ElementsAre(node(2)));
  EXPECT_EQ(finding.message, "node 2: the disk is full");
}

TEST(Blame, TheNodeOnTheMostCutLinksIsLeftOut) {
  Gang gang = broken_gang(5);
  for (const int rank : {0, 1, 4}) gang.members[rank].failure->unlinked = {3};
  EXPECT_THAT(examine_afresh(gang, 0).culprits, ElementsAre(node(3)));
}

TEST(Blame, OfOneCutLinkTheCoordinatorsEndIsSpared) {
  Gang gang = broken_gang(3);
  gang.members[2].failure->unlinked = {0};
  EXPECT_THAT(examine_afresh(gang, 0).culprits, ElementsAre(node(2)));
  EXPECT_THAT(examine_afresh(gang, 2).culprits, ElementsAre(node(0)));
}

TEST(Blame, ANodeAtTheEndOfOneBadLinkAfterAnotherIsLeftOutThoughItCoordinates) {
  LinkRecord record;
  Gang first = broken_gang(3), second = first;
  first.members[1].failure->unlinked = second.members[2].failure->unlinked = {0};
  EXPECT_THAT(examine(first, node(0).id, record).culprits, ElementsAre(node(1)));
  EXPECT_THAT(examine(second, node(0).id, record).culprits, ElementsAre(node(0)));
}

TEST(NodeBackoff, ANodeThatFailsAgainIsExcludedForLonger) {
  NodeBackoff list;
  list.add(node(1), Seconds{0});
  EXPECT_TRUE(list.expire(kExclusionTime));
  list.add(node(1), kExclusionTime);
  EXPECT_FALSE(list.expire(2 * kExclusionTime));
  EXPECT_TRUE(list.expire(3 * kExclusionTime));
  EXPECT_TRUE(list.suspects(node(1)));
}

}  // namespace
}  // namespace harrow::schedule
