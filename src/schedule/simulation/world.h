// The simulator's world: a clock, machines that die and pause, a network that loses, doubles and
// delays, and a ledger whose answers get lost. Everything follows from one seed, on one thread.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "ledger/jobs/records.h"
#include "ledger/memory_ledger.h"
#include "schedule/simulation/shell.h"

namespace harrow::simulation {

using MachineNumber = std::size_t;

// What becomes of large messages. Small ones get through all the same.
enum class Link { kSound, kTrickles, kDropsLarge };

struct Machine {
  LiveNode self;                 // As it last registered.
  bool up = true;                // Its process runs, or is paused.
  std::uint64_t generation = 0;  // Of its process. Events meant for an earlier one are dropped.
  Seconds paused_until{};
  Seconds off_ledger_until{};
  Seconds disk_full_until{};
  Seconds damaging_until{};   // Its network damages bulk data.
  Seconds work_hung_until{};  // It reports, and claims to wait for nobody, but computes nothing.
  Seconds spins_until{};      // The same, but its own node does not notice.
  std::optional<Seconds> overruns_since;  // Its node sees that such a spin uses the processor.
  Seconds disk_crawls_until{};            // Its gang works at a hundredth of the pace.
  Seconds roles_hung_until{};             // Its allocator's and coordinators' loops stand still.
  Seconds commits_lost_until{};           // Its transactions never land, though it keeps its lease.
  bool leaving = false;                   // Its process has had notice.
  double slowness = 1;                    // Of its computing.
};

// The chance of each, for each message or transaction.
struct Weather {
  double loss = 0;
  double duplication = 0;
  double lateness = 0;
  double unknown_outcome = 0;
};

class World : public Timeline {
 public:
  // The ledger is reached through `commit`, which is where a checker stands.
  using Commit = std::function<Outcome(const Transaction&)>;
  World(std::uint64_t seed, Commit commit);

  bool chance(double probability) { return uniform(0, 1) < probability; }
  double uniform(double low, double high);
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  // In the machine's present process. A pause puts it off.
  void on(MachineNumber machine, Seconds delay, Event event);
  // Runs `event` in the machine's present process, again and again.
  void every(MachineNumber machine, Seconds interval, Event event);

  void send(MachineNumber from, MachineNumber to, Event arrival);
  void cut(MachineNumber from, MachineNumber to, Seconds time);
  bool linked(MachineNumber from, MachineNumber to) const;
  // Both ways.
  void spoil(MachineNumber one, MachineNumber other, Link link, Seconds time);
  // One that is cut either way drops large messages too.
  Link link(MachineNumber one, MachineNumber other) const;
  // A dead node refuses a connection at once. Any other trouble shows as a timeout.
  bool refuses(MachineNumber from, MachineNumber to) const;
  bool awake(MachineNumber machine) const;
  bool disk_crawls(MachineNumber machine) const {
    return machines[machine].disk_crawls_until > now();
  }
  bool reaches_ledger(MachineNumber machine) const;

  // A transaction whose outcome is unknown may have applied, may apply much later, or never.
  Outcome commit_from(MachineNumber machine, const Transaction& transaction);

  MachineNumber number_of(const std::string& address) const { return std::stoul(address); }

  std::vector<Machine> machines;
  Weather weather;
  // Of every link, and of every machine's threads. Both slow the gangs, and the tests of links.
  double network_slowness = 1;
  double overload = 1;

 private:
  void run_on(MachineNumber machine, std::uint64_t generation, const Event& event);
  Seconds latency();

  std::mt19937_64 random_;
  const Commit commit_;
  std::map<std::pair<MachineNumber, MachineNumber>, Seconds> cut_until_;
  std::map<std::pair<MachineNumber, MachineNumber>, std::pair<Link, Seconds>> spoilt_until_;
};

// The ledger as one machine reaches it, for code that takes a Ledger.
class LedgerLink : public Ledger {
 public:
  LedgerLink(World& world, Ledger& ledger, MachineNumber machine)
      : world_(world), ledger_(ledger), machine_(machine) {}

  Outcome commit(const Transaction& transaction) override;
  Page read_page(const PageRequest& request) override;

  // The simulator delivers changes, and keeps leases, itself.
  void watch(const std::string&, Revision, const ChangeVisitor&, std::stop_token) override;
  LeaseId grant_lease(std::chrono::seconds) override;
  bool renew_lease(LeaseId) override;
  void revoke_lease(LeaseId) override;

 private:
  World& world_;
  Ledger& ledger_;
  const MachineNumber machine_;
};

}  // namespace harrow::simulation
