// Seeded faults on the voters under a load of writes: ledger_soak_perf SEED ROUNDS
// Prints how long writes stalled and how long five voters took to be back, then checks every write.
#include <algorithm>
#include <csignal>
#include <set>

#include "ledger/testing/test_cluster.h"
#include "ledger/testing/writers.h"

namespace harrow {
namespace {

using Nodes = TestCluster::Nodes;

class Soak {
 public:
  explicit Soak(std::uint64_t seed) : random_(seed) { cluster_.start(cluster_.all()); }

  void round() {
    Nodes voters = cluster_.settle();
    const std::size_t leader = voters[0];
    std::ranges::shuffle(voters, random_);
    save_if_unsaved(voters[4]);
    const auto& [name, fault] = kFaults[random_() % std::size(kFaults)];
    (this->*fault)(voters);
    const auto began = Clock::now();
    if (!writers_.progress(1))
      throw Error("writes did not resume after: {}\n{}", name, cluster_.logs());
    const Seconds stalled = Clock::now() - began;
    cluster_.settle();
    fmt::print("{}{}: writes after {:.2f} s, five voters after {:.2f} s\n", name,
               voters[0] == leader || voters[1] == leader ? " (leader among the first two)" : "",
               stalled.count(), Seconds(Clock::now() - began).count());
    std::fflush(stdout);
    cluster_.start(std::exchange(down_, {}));
    for (const std::size_t node : std::exchange(paused_, {})) cluster_.signal(node, SIGCONT);
    writers_.progress(500);
  }

  std::size_t broken_promises() { return writers_.broken_promises().size(); }

 private:
  void kill_two(const Nodes& voters) {
    cluster_.kill(down_ = {voters[0], voters[1]});
    for (const std::size_t node : down_) spoil(node);
  }

  void restart_two(const Nodes& voters) {
    kill_two(voters);
    cluster_.start(std::exchange(down_, {}));
  }

  void pause_two(const Nodes& voters) {
    for (const std::size_t node : paused_ = {voters[0], voters[1]}) cluster_.signal(node, SIGSTOP);
  }

  void restart_three(const Nodes& voters) {
    restart({voters[0], voters[1], voters[2]}, {voters[0], voters[1]});
  }

  void lose_power(const Nodes& voters) { restart(cluster_.all(), {voters[0], voters[1]}); }

  // With four voters, three of them are needed, so only one disk may be spoilt.
  void lose_power_while_replacing(const Nodes& voters) {
    restart({voters[0]}, {});
    linger(1);
    restart(cluster_.all(), {voters[1]});
  }

  void lose_power_twice(const Nodes& voters) {
    restart(cluster_.all(), {voters[0]});
    linger(3);
    restart(cluster_.all(), {});
  }

  void restart(const Nodes& nodes, const Nodes& spoilt) {
    cluster_.kill(nodes);
    for (const std::size_t node : spoilt) spoil(node);
    cluster_.start(nodes);
  }

  // The saved disk may be from many rounds, and several memberships, ago.
  void spoil(std::size_t node) {
    saved_.erase(node) ? cluster_.roll_back(node) : cluster_.wipe(node);
  }

  void save_if_unsaved(std::size_t node) {
    if (!saved_.insert(node).second) return;
    cluster_.signal(node, SIGSTOP);
    cluster_.save_disk(node);
    cluster_.signal(node, SIGCONT);
    writers_.progress();
  }

  void linger(double most) {
    std::this_thread::sleep_for(Seconds(std::uniform_real_distribution(0.0, most)(random_)));
  }

  static constexpr std::pair<const char*, void (Soak::*)(const Nodes&)> kFaults[] = {
      {"two killed", &Soak::kill_two},
      {"two restarted", &Soak::restart_two},
      {"two paused", &Soak::pause_two},
      {"three restarted", &Soak::restart_three},
      {"power lost", &Soak::lose_power},
      {"power lost while replacing", &Soak::lose_power_while_replacing},
      {"power lost twice", &Soak::lose_power_twice},
  };

  std::mt19937_64 random_;
  TestCluster cluster_{std::vector<std::string>(8, "host")};
  Writers writers_{cluster_.ledger()};
  std::set<std::size_t> saved_;
  Nodes down_;
  Nodes paused_;
};

}  // namespace
}  // namespace harrow

int main(int count, char** words) try {
  harrow::Soak soak(count > 1 ? std::stoul(words[1]) : 1);
  for (int left = count > 2 ? std::stoi(words[2]) : 20; left > 0; --left) soak.round();
  const std::size_t broken = soak.broken_promises();
  fmt::print("writes that break their verdict: {}\n", broken);
  return broken > 0;
} catch (const std::exception& error) {
  fmt::print("{}\n", error.what());
  return 1;
}
