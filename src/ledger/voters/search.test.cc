// A seeded search for faults that the voters' rules do not survive. HARROW_SEARCH_SEEDS makes it
// longer.
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "ledger/testing/voter_model.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

using Node = VoterModel::Node;

constexpr int kRounds = 6;
constexpr int kStepsToRepair = 20000;
constexpr std::uint64_t kSeeds = 2000;

// Rounds of faults. Each begins with a repaired cluster, and must end with one.
class Trial {
 public:
  Trial(std::uint64_t seed, Flaw flaw)
      : random_(seed), model_(seed % 2 ? 10 : 5 + seed / 2 % 8, seed, flaw) {}

  // What went wrong, or nothing.
  std::string run() try {
    expect_repair("at its founding");
    for (int round = 0; round < kRounds; ++round) {
      for (Node& node : model_.nodes()) {
        node.draining = false;
        if (node.on && (round == 0 || one_in(8))) backups_[node.address] = node.disk;
      }
      if (count_on() < kFullSet + 1) return_after_power_cut();
      if (one_in(15)) {
        lose_three();
      } else if (count_on() > kFullSet && (wears_out_ || one_in(3))) {
        lose_two();
      } else {
        one_in(2) ? storm() : power_cut_of_a_bare_quorum();
      }
    }
    return "";
  } catch (const Error& error) {
    return error.what() + model_.describe();
  }

  // Likewise. Two disks change places, which makes both bad, and then any nodes crash.
  std::string run_with_swapped_disks() try {
    expect_repair("at its founding");
    for (int round = 0; round < kRounds; ++round) {
      Node &one = any_member(), &other = one_in(4) ? any_node() : any_member();
      for (Node* node : {&one, &other}) {
        model_.switch_off(*node);
        if (one_in(2)) run_for_at_most(100);
      }
      std::swap(one.disk, other.disk);
      one.on = other.on = true;
      for (int faults = random_() % 6; faults > 0; --faults) {
        run_for_at_most(200);
        const bool power_cut = one_in(3);
        for (Node& node : model_.nodes()) {
          if (power_cut || one_in(5)) model_.switch_off(node);
          node.on = true;
        }
      }
      expect_repair("after two disks were swapped");
    }
    return "";
  } catch (const Error& error) {
    return error.what() + model_.describe();
  }

 private:
  bool one_in(int cases) { return random_() % cases == 0; }
  Node& any_node() { return model_.nodes()[random_() % model_.nodes().size()]; }
  Node& any_member() { return *model_.members()[random_() % model_.members().size()]; }
  std::size_t count_on() { return std::ranges::count(model_.nodes(), true, &Node::on); }

  void run_for_at_most(int steps) {
    for (int left = random_() % steps; left > 0; --left) {
      model_.step(true);
      Node& node = any_node();
      if (kills_at_start_ > 0 && node.running && !node.had_leader && one_in(2)) {
        --kills_at_start_;
        model_.kill_member(node);
      }
    }
  }

  bool comes_to_be_repaired(int steps = kStepsToRepair) {
    for (int step = 0; step < steps; ++step) {
      model_.step(false);
      if (step % 8 == 0 && model_.is_repaired()) return true;
    }
    return false;
  }

  void expect_repair(const char* when) {
    if (!comes_to_be_repaired()) throw Error("the ledger stayed down {}", when);
  }

  void spoil_disk(Node& node) {
    const auto backup = backups_.extract(node.address);
    if (backup && !one_in(3)) {
      node.disk = backup.mapped();
      node.disk.rolled_back = true;
    } else if (one_in(3)) {
      node.disk.ruined = true;
    } else {
      node.disk = {};
    }
  }

  // Two fail at any moments, also during a drain, and do not return.
  void lose_two() {
    const std::size_t spare = count_on() - kFullSet;
    if (spare > 2 && !wears_out_ && one_in(2)) any_member().draining = true;
    for (std::size_t lost = 0; lost < std::min<std::size_t>(spare, 2); ++lost) {
      if (lost == 0 || one_in(2)) run_for_at_most(200);
      Node& node = wears_out_ && !one_in(4) ? *model_.members()[lost] : any_member();
      if (!node.on) continue;
      model_.switch_off(node);
      if (one_in(4)) spoil_disk(node);
    }
    expect_repair("after two failures");
  }

  // Any number crash and pause, and two disks go bad.
  void storm() {
    if (count_on() > kFullSet && one_in(2)) any_member().draining = true;
    std::vector<Node*> were_on;
    for (Node& node : model_.nodes()) {
      if (node.on) were_on.push_back(&node);
    }
    int bad_disks = 2;
    const auto crash = [&](Node& node) {
      model_.switch_off(node);
      if (one_in(4) && bad_disks-- > 0) spoil_disk(node);
    };
    for (int faults = 1 + random_() % 12; faults > 0; --faults) {
      run_for_at_most(one_in(2) ? 200 : 30);
      Node& node = one_in(4) ? *were_on[random_() % were_on.size()] : any_member();
      switch (random_() % 8) {
        case 0:
          node.paused = node.on;
          break;
        case 1:
          backups_[node.address] = node.disk;
          break;
        case 2:
          model_.kill_member(node);
          break;
        case 3:
          crash(node);
          break;
        case 4:
          crash(node);
          node.on = true;
          break;
        case 5:
          std::ranges::for_each(were_on, [&](Node* each) { crash(*each); });
          [[fallthrough]];
        default:
          std::ranges::for_each(were_on, [](Node* each) { each->on = true, each->paused = false; });
      }
    }
    for (Node* node : were_on) node->on = true, node->paused = false;
    expect_return();
  }

  // Two voters are away while the others go on, and then two disks go bad, and an etcd crashes.
  void power_cut_of_a_bare_quorum() {
    std::vector<Node*> members = model_.members();
    std::ranges::shuffle(members, random_);
    for (Node* node : members) backups_[node->address] = node->disk;
    members[0]->paused = members[1]->paused = true;
    run_for_at_most(100);
    for (Node& node : model_.nodes()) {
      const bool was_on = node.on;
      model_.switch_off(node);
      node.on = was_on;
    }
    spoil_disk(*members[2]);
    spoil_disk(*members[3]);
    kills_at_start_ = random_() % 4;
    run_for_at_most(500);
    kills_at_start_ = 0;
    expect_return();
  }

  // Those that were off before are called only if the others do not suffice.
  void expect_return() {
    if (comes_to_be_repaired(kStepsToRepair / 10)) return;
    for (Node& node : model_.nodes()) node.on = true;
    expect_repair("with all nodes back");
  }

  // Those that have been off for long boot first.
  void return_after_power_cut() {
    for (Node& node : model_.nodes()) {
      const bool was_on = node.on;
      const bool is_retired = !was_on && std::ranges::count(model_.members(), &node) == 0;
      if (is_retired && one_in(2)) spoil_disk(node);
      model_.switch_off(node);
      node.on = !was_on || one_in(10);
    }
    run_for_at_most(1000);
    for (Node& node : model_.nodes()) node.on = true;
    expect_repair("after a power cut");
  }

  void lose_three() {
    std::vector<Node*> members = model_.members();
    std::ranges::shuffle(members, random_);
    for (Node* node : std::span(members).first(3)) {
      model_.switch_off(*node);
      node->disk = {};
    }
    recover();
  }

  // Nodes go on crashing while the ledger grows again.
  void recover() {
    backups_.clear();
    if (!model_.recover()) throw Error("no disk could recover the ledger");
    for (int faults = random_() % 4; faults > 0; --faults) {
      run_for_at_most(200);
      Node& node = one_in(2) ? any_node() : any_member();
      model_.switch_off(node);
      node.on = true;
    }
    for (Node& node : model_.nodes()) node.on = true, node.draining = false;
    expect_repair("after a recovery");
  }

  std::mt19937_64 random_;
  const bool wears_out_ = one_in(3);  // The oldest voters fail, round after round.
  int kills_at_start_ = 0;
  VoterModel model_;
  std::map<Address, VoterModel::Disk> backups_;
};

std::string first_failure(Flaw flaw, std::uint64_t seeds) {
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const std::string failure = Trial(seed, flaw).run();
    if (!failure.empty()) return fmt::format("seed {}: {}", seed, failure);
  }
  return "";
}

bool finds(Flaw flaw, std::string_view phrase) {
  for (std::uint64_t seed = 0; seed < 10 * kSeeds; ++seed) {
    if (Trial(seed, flaw).run().find(phrase) != std::string::npos) return true;
  }
  return false;
}

TEST(VoterSearch, NoCommittedEntryIsLostAndTheLedgerAlwaysComesBack) {
  const char* seeds = std::getenv("HARROW_SEARCH_SEEDS");
  const std::string failure = first_failure(Flaw::kNone, seeds ? std::stoull(seeds) : kSeeds);
  EXPECT_TRUE(failure.empty()) << failure;
}

TEST(VoterSearch, TwoDisksThatChangePlacesLoseNothingAndAreRepaired) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    ASSERT_EQ(Trial(seed, Flaw::kNone).run_with_swapped_disks(), "") << "seed " << seed;
  }
}

TEST(VoterSearch, FindsThatALogAtAnotherAddressMustGiveWay) {
  EXPECT_THAT(Trial(0, Flaw::kKeepsAMovedLog).run_with_swapped_disks(),
              testing::HasSubstr("down after two disks were swapped"));
}

TEST(VoterSearch, FindsThatALearnerProvesNoQuorum) {
  EXPECT_TRUE(finds(Flaw::kLearnerProvesQuorum, "has a leader, but"));
}

TEST(VoterSearch, FindsThatAVoterMustNotGoBeforeItsSuccessorVotes) {
  EXPECT_TRUE(finds(Flaw::kRemovesBeforePromoting, "down after two failures"));
}

TEST(VoterSearch, FindsThatTheLogOfAFailedEtcdCounts) {
  EXPECT_TRUE(finds(Flaw::kIgnoresLogOfFailedEtcd, "committed entry"));
}

TEST(VoterSearch, FindsThatRetiredVotersMustAskOtherNodes) {
  EXPECT_TRUE(finds(Flaw::kAsksNoOtherNode, "committed entry"));
}

TEST(VoterSearch, FindsThatARemovedVoterMayBeAloneInKnowingOfIt) {
  EXPECT_TRUE(finds(Flaw::kPassesOnNoCommit, "down after two failures"));
}

}  // namespace
}  // namespace harrow
