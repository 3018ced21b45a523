#include "schedule/simulation/world.h"

#include "base/error.h"

namespace harrow::simulation {
namespace {

// Longer than any timeout, so that what is late finds the world changed.
constexpr double kLatestSeconds = 20;

}  // namespace

World::World(std::uint64_t seed, Commit commit) : random_(seed), commit_(std::move(commit)) {}

// Not std::uniform_real_distribution, whose results differ between libraries.
double World::uniform(double low, double high) {
  return low + (high - low) * static_cast<double>(random_() >> 11) * 0x1p-53;
}

void World::on(MachineNumber machine, Seconds delay, Event event) {
  after(delay, [=, this, generation = machines[machine].generation, event = std::move(event)] {
    run_on(machine, generation, event);
  });
}

void World::every(MachineNumber machine, Seconds interval, Event event) {
  on(machine, interval, [=, this] {
    event();
    every(machine, interval, event);
  });
}

void World::run_on(MachineNumber number, std::uint64_t generation, const Event& event) {
  const Machine& machine = machines[number];
  if (!machine.up || machine.generation != generation) return;
  if (machine.paused_until <= now()) return event();
  at(machine.paused_until, [=, this] { run_on(number, generation, event); });
}

void World::send(MachineNumber from, MachineNumber to, Event arrival) {
  if (!linked(from, to) || chance(weather.loss)) return;
  if (chance(weather.duplication)) on(to, latency(), arrival);
  on(to, latency(), std::move(arrival));
}

void World::cut(MachineNumber from, MachineNumber to, Seconds time) {
  if (from != to) cut_until_[{from, to}] = now() + time;
}

bool World::linked(MachineNumber from, MachineNumber to) const {
  const auto cut = cut_until_.find({from, to});
  return cut == cut_until_.end() || cut->second <= now();
}

void World::spoil(MachineNumber one, MachineNumber other, Link link, Seconds time) {
  if (one != other) spoilt_until_[std::minmax(one, other)] = {link, now() + time};
}

Link World::link(MachineNumber one, MachineNumber other) const {
  if (!linked(one, other) || !linked(other, one)) return Link::kDropsLarge;
  const auto spoilt = spoilt_until_.find(std::minmax(one, other));
  const bool is_spoilt = spoilt != spoilt_until_.end() && spoilt->second.second > now();
  return is_spoilt ? spoilt->second.first : Link::kSound;
}

bool World::refuses(MachineNumber from, MachineNumber to) const {
  return !machines[to].up && linked(from, to) && linked(to, from);
}

bool World::awake(MachineNumber machine) const {
  return machines[machine].up && machines[machine].paused_until <= now();
}

bool World::reaches_ledger(MachineNumber machine) const {
  return machines[machine].off_ledger_until <= now();
}

Outcome World::commit_from(MachineNumber machine, const Transaction& transaction) {
  if (!reaches_ledger(machine)) return {.verdict = Verdict::kNotSent};
  if (machines[machine].commits_lost_until > now() && !transaction.puts.empty()) {
    return {.verdict = Verdict::kUnknown};
  }
  if (!chance(weather.unknown_outcome)) {
    Outcome outcome = commit_(transaction);
    // That a lease has ended is one voter's word: see ledger/etcd/witnessed_ledger.h.
    if (outcome.verdict == Verdict::kRejected && outcome.revision == 0)
      outcome.verdict = Verdict::kUnknown;
    return outcome;
  }
  if (chance(0.4)) {
    commit_(transaction);
  } else if (chance(0.7)) {
    const double latest = chance(0.5) ? 0.5 : kLatestSeconds;
    after(Seconds{uniform(0, latest)}, [=, this] { commit_(transaction); });
  }
  return {.verdict = Verdict::kUnknown};
}

Seconds World::latency() {
  return Seconds{chance(weather.lateness) ? uniform(0, kLatestSeconds) : uniform(0.0002, 0.005)};
}

Outcome LedgerLink::commit(const Transaction& transaction) {
  return world_.commit_from(machine_, transaction);
}

Page LedgerLink::read_page(const PageRequest& request) {
  if (!world_.reaches_ledger(machine_)) throw Unavailable("the ledger is cut off");
  return ledger_.read_page(request);
}

void LedgerLink::watch(const std::string&, Revision, const ChangeVisitor&, std::stop_token) {
  throw Bug("the simulator has no watches");
}

LeaseId LedgerLink::grant_lease(std::chrono::seconds lifetime) {
  return ledger_.grant_lease(lifetime);
}

bool LedgerLink::renew_lease(LeaseId lease) {
  return ledger_.renew_lease(lease);
}

void LedgerLink::revoke_lease(LeaseId lease) {
  ledger_.revoke_lease(lease);
}

}  // namespace harrow::simulation
