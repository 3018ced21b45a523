#include "node/archive/testimony.h"

#include <gmock/gmock.h>

namespace harrow::archive {
namespace {

using testing::HasSubstr;

// The first five nodes voted. At first all answer, and have their disks.
class Survivors {
 public:
  explicit Survivors(std::size_t nodes) {
    Roster roster{.index = 10};
    for (std::size_t i = 0; i < nodes; ++i) {
      roster.contacts.push_back(address(i));
      if (i < 5) roster.members.push_back({{i + 1}, address(i)});
    }
    for (std::size_t i = 0; i < nodes; ++i) {
      reports[address(i)].roster = roster;
      if (i < 5) reports[address(i)].log = LogSummary{{i + 1}, {2, 20}};
      testimonies[address(i)].has_served = true;
    }
  }

  static Address address(std::size_t node) {
    return Address::parse(fmt::format("127.0.0.1:{}", 7000 + node));
  }

  Survivors& without(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      reports.erase(address(node));
      testimonies.erase(address(node));
    }
    return *this;
  }

  Survivors& emptied(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      reports[address(node)] = {};
      testimonies[address(node)] = {};
    }
    return *this;
  }

  std::string doubt() const { return doubt_from(reports, testimonies); }

  VoterReports reports;
  std::map<Address, Testimony> testimonies;
};

TEST(Testimony, ThreeLogsHaveEveryChange) {
  EXPECT_EQ(Survivors(5).without({0, 1}).doubt(), "");
  EXPECT_EQ(Survivors(9).without({0, 1, 5, 6, 7}).doubt(), "");
  EXPECT_THAT(Survivors(5).without({0, 1, 2}).doubt(), HasSubstr("3 voters that are gone"));
}

TEST(Testimony, UnlessTheyAreOlderThanARoster) {
  Survivors survivors(9);
  survivors.reports[Survivors::address(8)].roster.value().index = 30;
  EXPECT_EQ(survivors.doubt(), "");
  EXPECT_THAT(survivors.without({5, 6, 7}).doubt(), HasSubstr(":7005"));
}

TEST(Testimony, ThreeOtherNodesHaveEveryChangeUnlessOneHasReleasedTheVoters) {
  Survivors survivors(8);
  EXPECT_EQ(survivors.without({0, 1, 2, 3, 4}).doubt(), "");
  survivors.testimonies[Survivors::address(7)].voters_are_released = true;
  EXPECT_THAT(survivors.doubt(), HasSubstr("5 voters that are gone"));
}

TEST(Testimony, TheVotersMayHaveGoneOnWithoutTwoNodesAndNewOnesProveNothing) {
  EXPECT_THAT(Survivors(7).emptied({0, 1, 2, 3, 4, 7, 8}).doubt(),
              HasSubstr("5 voters that are gone"));
}

TEST(Testimony, ThreeOtherNodesThatWereNeverThreeAtOnceProveNothing) {
  Survivors survivors(8);
  survivors.without({0, 1, 2, 3, 4});
  for (auto& [node, testimony] : survivors.testimonies) {
    EXPECT_EQ(survivors.doubt(), "");
    testimony.saw_no_pledge = true;
  }
  EXPECT_THAT(survivors.doubt(), HasSubstr("5 voters that are gone"));
}

TEST(Testimony, AnyOtherNodeThatIsGoneMayHaveHadTheLastCopy) {
  EXPECT_THAT(Survivors(9).without({0, 1, 2, 3, 4, 8}).doubt(), HasSubstr(":7008"));
  EXPECT_THAT(Survivors(9).emptied({0, 1, 2, 3, 8}).doubt(), HasSubstr(":7008"));
}

}  // namespace
}  // namespace harrow::archive
