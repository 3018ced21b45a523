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
      testimonies[address(i)].self = trustee(i);
    }
  }

  static Trustee trustee(std::size_t node) { return {{std::to_string(node)}, "disk"}; }

  // Of so many copies on the nodes from the sixth up to `last`.
  Survivors& with_note(std::size_t node, std::uint64_t serial, std::size_t copies,
                       std::size_t last) {
    PledgeNote note{.serial = serial};
    note.quorum.copies = copies;
    for (std::size_t i = 5; i <= last; ++i) note.quorum.trustees[trustee(i)] = address(i);
    testimonies[address(node)].note.learn(note);
    return *this;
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
  EXPECT_EQ(survivors.without({0, 1, 2, 3, 4}).with_note(5, 1, 1, 7).doubt(), "");
  EXPECT_THAT(survivors.with_note(7, 1, 0, 0).doubt(), HasSubstr("5 voters that are gone"));
  EXPECT_EQ(survivors.with_note(6, 2, 1, 7).doubt(), "");
}

TEST(Testimony, TheVotersMayHaveGoneOnWithoutTwoNodesAndNewOnesProveNothing) {
  EXPECT_THAT(Survivors(7).emptied({0, 1, 2, 3, 4, 7, 8}).doubt(),
              HasSubstr("5 voters that are gone"));
}

TEST(Testimony, OtherNodesProveNothingWithoutAPledgeOfTheLostLedger) {
  Survivors survivors(8);
  EXPECT_THAT(survivors.without({0, 1, 2, 3, 4}).doubt(), HasSubstr("5 voters that are gone"));
  survivors.with_note(5, 1, 1, 7).reports[Survivors::address(6)].roster.value().era = 1;
  EXPECT_THAT(survivors.doubt(), HasSubstr("5 voters that are gone"));
}

TEST(Testimony, FewerTrusteesMayBeMissingThanEachChangeHasCopies) {
  Survivors survivors(10);
  EXPECT_EQ(survivors.with_note(5, 1, 2, 9).without({0, 1, 2, 3, 4, 9}).doubt(), "");
  EXPECT_THAT(Survivors(survivors).without({8}).doubt(), HasSubstr(":7008"));
  EXPECT_THAT(Survivors(survivors).emptied({8}).doubt(), HasSubstr(":7008"));
  EXPECT_THAT(Survivors(survivors).with_note(6, 1, 2, 10).doubt(), HasSubstr(":7010"));
  survivors.testimonies[Survivors::address(8)].self.disk = "another";
  EXPECT_THAT(survivors.doubt(), HasSubstr(":7008"));
}

}  // namespace
}  // namespace harrow::archive
