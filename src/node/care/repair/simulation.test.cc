// The real backlog and planner, among simulated disks and a simulated ledger. Listings are stale by
// the time they are taken, deaths are noticed late, and batches fail or end early.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "node/care/repair/backlog.h"

namespace harrow::repair {
namespace {

struct Scenario {
  std::size_t nodes = 10;
  std::size_t racks = 1;
  std::size_t files = 100;
  std::size_t backlog = kBacklogFiles;
  std::size_t page = kFilesPerPage;  // One is read in each tick.
  std::size_t copies_per_tick = 5;   // Of each node.
  double mishaps = 0;                // The chance that a copy or a commit fails.
};

class World {
 public:
  static constexpr std::chrono::milliseconds kTick{100};
  static constexpr std::chrono::seconds kDetection{3};

  struct Node {
    Peer peer;
    std::set<std::string> disk;
    bool full = false;
    std::optional<Clock::time_point> died_at;
  };

  World(const Scenario& scenario, std::uint64_t seed)
      : scenario_(scenario), random_(seed), backlog_(scenario.backlog) {
    while (nodes_.size() < scenario.nodes) add_node(std::to_string(nodes_.size() % scenario.racks));
    while (ledger_.size() < scenario.files) {
      BlobEntry entry{.key = fmt::format("{:06}", ledger_.size()), .modified = ++revision_};
      while (entry.blob.holders.size() < 3) {
        Node& node = any_node();
        if (node.disk.insert(entry.key).second) entry.blob.holders.push_back(node.peer.id);
      }
      ledger_[entry.key] = entry;
    }
  }

  Node& any_node() {
    while (true) {
      Node& node = nodes_.at({std::to_string(random_() % nodes_.size())});
      if (!node.died_at && !node.peer.draining) return node;
    }
  }

  // Returns how many copies went with it.
  std::size_t replace_a_node() {
    Node& node = any_node();
    node.died_at = now_;
    add_node(node.peer.rack);
    return node.disk.size();
  }

  void drain_a_node() {
    Node& node = any_node();
    node.peer.draining = true;
    add_node(node.peer.rack);
  }

  void delete_a_file() { ledger_.erase(fmt::format("{:06}", random_() % scenario_.files)); }

  void free_the_disks() {
    for (auto& [id, node] : nodes_) node.full = false;
  }

  void run_for(Seconds time) {
    for (const auto began = now_; now_ - began < time; now_ += kTick) {
      take_a_page();
      std::erase_if(running_, [&](const Running& one) { return finish_if_due(one); });
      for (Batch& batch : backlog_.start_moves(now_, random_())) {
        const auto ticks = static_cast<int>(1 + batch.size() / scenario_.copies_per_tick);
        running_.push_back({now_ + ticks * kTick, std::move(batch)});
      }
    }
  }

  // Over all files: the least number of distinct values of `place` among its good, staying holders.
  std::size_t fewest(std::string Peer::*place) const {
    std::size_t least = SIZE_MAX;
    for (const auto& [key, entry] : ledger_) {
      std::set<std::string> places;
      for (const NodeId& holder : entry.blob.holders) {
        const Peer& peer = nodes_.at(holder).peer;
        if (serves(holder, key) && !peer.draining) places.insert(peer.*place);
      }
      least = std::min(least, places.size());
    }
    return least;
  }

  std::size_t copies_made = 0;
  std::size_t commits = 0;

 private:
  struct Running {
    Clock::time_point ends_at;
    Batch batch;
  };

  void add_node(const std::string& rack) {
    const std::string name = std::to_string(nodes_.size());
    nodes_[{name}].peer = {.id = {name}, .host = name, .rack = rack};
  }

  bool serves(const NodeId& id, const std::string& key) const {
    return !nodes_.at(id).died_at && nodes_.at(id).disk.contains(key);
  }

  bool mishap() { return std::bernoulli_distribution(scenario_.mishaps)(random_); }

  // Hands over the page that was read in the last tick, and reads the next.
  void take_a_page() {
    Health health;
    for (const auto& [id, node] : nodes_) {
      if (!node.died_at || now_ - *node.died_at < kDetection) health[id] = {node.peer};
    }
    backlog_.set_health(health);
    backlog_.take(listing_);
    listing_ = {listing_.is_last ? "" : listing_.files.back().entry.key};
    auto entry = ledger_.upper_bound(listing_.after);
    for (; entry != ledger_.end() && listing_.files.size() < scenario_.page; ++entry) {
      FileState& file = listing_.files.emplace_back(FileState{entry->second});
      for (const NodeId& holder : file.entry.blob.holders) {
        if (!nodes_.at(holder).died_at && !serves(holder, entry->first))
          file.lacking.insert(holder);
      }
    }
    listing_.is_last = entry == ledger_.end();
  }

  bool finish_if_due(const Running& running) {
    if (running.ends_at > now_) return false;
    Node& target = nodes_.at(running.batch.front().to.id);
    ++revision_;
    ++commits;
    for (const Move& move : running.batch) {
      const auto has_it = [&](const Peer& source) { return serves(source.id, move.entry.key); };
      if (target.died_at || target.full || std::ranges::none_of(move.sources, has_it) || mishap()) {
        backlog_.failed(move, now_);
      } else if (mishap()) {
        backlog_.not_begun(move);
      } else {
        copies_made += target.disk.insert(move.entry.key).second;
        record(move);
      }
    }
    backlog_.end_batch(target.peer.id);
    return true;
  }

  void record(const Move& move) {
    const auto entry = ledger_.find(move.entry.key);
    if (entry == ledger_.end() || entry->second.modified != move.entry.modified ||
        nodes_.at(move.to.id).peer.draining || mishap()) {
      return backlog_.dropped(move);
    }
    const auto is_good = [&](const NodeId& holder) { return serves(holder, move.entry.key); };
    std::vector<NodeId>& holders = entry->second.blob.holders;
    EXPECT_GE(std::ranges::count_if(move.holders, is_good),
              std::ranges::count_if(holders, is_good));
    EXPECT_EQ(std::set(move.holders.begin(), move.holders.end()).size(), 3);
    holders = move.holders;
    entry->second.modified = revision_;
    if (mishap()) return backlog_.dropped(move);  // The ledger's answer is lost.
    backlog_.recorded(move, revision_);
  }

  const Scenario scenario_;
  std::mt19937_64 random_;
  Backlog backlog_;
  Clock::time_point now_;
  std::map<NodeId, Node> nodes_;
  std::map<std::string, BlobEntry> ledger_;
  Revision revision_ = 0;
  Listing listing_{.is_last = true};
  std::vector<Running> running_;
};

TEST(RepairSimulation, ALostNodesFilesAreEachCopiedOnceInFewCommits) {
  World world({.files = 17'000}, 1);
  const std::size_t lost = world.replace_a_node();
  ASSERT_GE(lost, 5000);
  world.run_for(Seconds(30));
  EXPECT_EQ(world.fewest(&Peer::host), 3);
  EXPECT_EQ(world.copies_made, lost);
  EXPECT_LT(world.commits, lost / 10);
}

// Each node makes ten copies a second, so repair never catches up between two losses.
TEST(RepairSimulation, SingleLossesThatOutrunRepairStillLoseNothing) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    World world({.files = 3000, .copies_per_tick = 1}, seed);
    for (int loss = 0; loss < 6; ++loss) {
      world.replace_a_node();
      world.run_for(Seconds(10));
      ASSERT_EQ(world.fewest(&Peer::host), 2) << "seed " << seed;
    }
  }
}

TEST(RepairSimulation, AfterAnyTwoLossesAmongOtherTroubleEveryFileComesToRestOnThreeRacks) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand random(seed + 1);
    const std::size_t racks = 1 + seed % 4;
    World world({.nodes = 5 + seed % 9,
                 .racks = racks,
                 .files = 60,
                 .backlog = 16,
                 .page = 7,
                 .mishaps = 0.03},
                seed);
    for (int loss = 0; loss < 2; ++loss) {
      world.any_node().full = true;
      world.drain_a_node();
      world.run_for(World::kTick * (random() % 30));
      world.delete_a_file();
      if (random() % 2 == 0) {
        world.replace_a_node();
      } else {
        world.any_node().disk.clear();
      }
    }
    world.run_for(Seconds(30));
    ASSERT_EQ(world.fewest(&Peer::host), 3);

    world.free_the_disks();
    for (int wait = 0; world.fewest(&Peer::rack) < std::min<std::size_t>(racks, 3); ++wait) {
      ASSERT_LT(wait, 30);
      world.run_for(Seconds(10));
    }
    const std::size_t commits = world.commits;
    world.run_for(Seconds(20));
    EXPECT_LE(world.commits, commits + 1);
  }
}

}  // namespace
}  // namespace harrow::repair
