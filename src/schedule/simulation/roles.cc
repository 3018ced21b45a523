// The simulated shells of the allocator and the coordinators. Between deciding on a transaction and
// its reaching the ledger there is always a gap, in which the machine may pause and be deposed.
#include "ledger/jobs/keys.h"
#include "schedule/allocator/allocator.h"
#include "schedule/eviction.h"
#include "schedule/simulation/cluster.h"
#include "schedule/tunables.h"

namespace harrow::simulation {

using namespace schedule;

namespace {

constexpr Seconds kLedgerLatency{0.01};
// Longer than the real one, which would be most of the simulator's work.
constexpr Seconds kTick{0.25};

}  // namespace

void Cluster::campaign(MachineNumber machine) {
  if (roles_hang(machine)) return;
  Process& process = processes_[machine];
  const LiveNode& self = world_.machines[machine].self;
  try {
    if (!process.book) {
      LedgerLink link(world_, ledger_, machine);
      const Tenure tenure = harrow::campaign(link, kAllocatorRole, self);
      if (ref_of(self) != NodeRef{tenure.holder, tenure.incarnation}) return;
      process.book.emplace(link, tenure);
    }
    allocate(machine);
  } catch (const Unavailable&) {
    // It stands again at its next round.
  }
}

void Cluster::allocate(MachineNumber machine) {
  Process& process = processes_[machine];
  if (!process.book || process.allocating || !world_.reaches_ledger(machine)) return;
  if (roles_hang(machine)) return;
  Queue queue;
  ledger_.scan(job_keys::kQueue, [&](Entry entry) {
    queue[job_keys::job_in(entry.key, job_keys::kQueue)] = decode<QueueEntry>(entry.value);
  });
  if (queue.empty() && process.book->loans().empty()) return;
  Nodes nodes;
  for (LiveNode& node : read_live_nodes(ledger_)) nodes[node.profile.id] = node;
  FullDisks full;
  ledger_.scan(kFullDiskPrefix,
               [&](Entry entry) { full.insert({entry.key.substr(kFullDiskPrefix.size())}); });
  const auto change = process.book->change_to(
      schedule::allocate(queue, process.book->loans(), nodes, full,
                         world_.machines[machine].self.profile.id, world_.now()));
  if (!change) return;
  process.allocating = true;
  world_.on(machine, kLedgerLatency, [=, this, &process] {
    process.allocating = false;
    const Outcome outcome = world_.commit_from(machine, *change);
    if (!outcome.committed()) return process.book.reset();
    process.book->committed(outcome.revision);
    allocate(machine);
  });
}

void Cluster::watch_disk(MachineNumber machine) {
  if (!world_.reaches_ledger(machine)) return;
  std::unique_ptr<FullDiskMark>& mark = processes_[machine].disk_mark;
  if (!mark) mark = std::make_unique<FullDiskMark>(ledger_);
  if (world_.machines[machine].disk_full_until <= world_.now()) return mark->clear();
  mark->set(world_.machines[machine].self, 0);
}

void Cluster::follow_duties(MachineNumber machine) {
  if (!world_.reaches_ledger(machine)) return;
  const std::string prefix = job_keys::duties(world_.machines[machine].self.profile.id);
  std::map<JobId, Entry> duties;
  ledger_.scan(prefix, [&](Entry entry) { duties[job_keys::job_in(entry.key, prefix)] = entry; });

  std::erase_if(processes_[machine].shells, [&](const auto& held) {
    const auto& [job, shell] = held;
    const auto duty = duties.find(job);
    if (duty != duties.end() && duty->second.created == shell.duty_created &&
        decode<Loan>(duty->second.value).placement == shell.placement) {
      return false;
    }
    handle(machine, job, [](Coordinator& it) { it.on_relieved(); });
    return true;
  });
  for (const auto& [job, duty] : duties) {
    const auto loan = decode<Loan>(duty.value);
    const CoordinatorShell fresh{duty.created, loan.placement};
    const CoordinatorShell& shell =
        processes_[machine].shells.try_emplace(job, fresh).first->second;
    if (!shell.coordinator && loan.coordinator == ref_of(world_.machines[machine].self)) {
      take_office(machine, job, duty);
    }
    handle(machine, job, [&](Coordinator& it) { it.on_loan(loan, duty.modified, world_.now()); });
  }
}

void Cluster::take_office(MachineNumber machine, const JobId& job, const Entry& duty) {
  std::optional<Claim> claim;
  try {
    LedgerLink link(world_, ledger_, machine);
    claim = claim_job(link, job, created_at(duty.key, duty.created));
  } catch (const Unavailable&) {
    world_.on(machine, kTick, [=, this] { follow_duties(machine); });
  }
  if (!claim) return;
  const LiveNode& self = world_.machines[machine].self;
  CoordinatorShell& shell = processes_[machine].shells.at(job);
  shell.coordinator.emplace(
      *claim,
      CoordinatorSettings{ref_of(self), self.profile.address, settings_.checkpoint_interval},
      world_.now());
  shell.term = ++terms_;
  keep_time(machine, job, shell.term);
}

void Cluster::keep_time(MachineNumber machine, const JobId& job, std::uint64_t term) {
  world_.on(machine, kTick, [=, this] {
    if (!in_office(machine, job, term)) return;
    if (!roles_hang(machine))
      handle(machine, job, [&](Coordinator& it) { it.on_tick(world_.now()); });
    keep_time(machine, job, term);
  });
}

bool Cluster::in_office(MachineNumber machine, const JobId& job, std::uint64_t term) const {
  const auto shell = processes_[machine].shells.find(job);
  return shell != processes_[machine].shells.end() && shell->second.coordinator &&
         shell->second.term == term;
}

void Cluster::handle(MachineNumber machine, const JobId& job, const CoordinatorEvent& event) {
  const auto found = processes_[machine].shells.find(job);
  if (found == processes_[machine].shells.end() || !found->second.coordinator) return;
  CoordinatorShell& shell = found->second;
  event(*shell.coordinator);
  Actions actions = shell.coordinator->take_actions();
  if (shell.coordinator->over()) shell.coordinator.reset();
  for (const Message& message : actions.messages) deliver(machine, message);
  for (const Discard& discard : actions.discards) {
    checker_.discarded(discard.checkpoint);
    members_.on_discard(discard.checkpoint);
  }
  if (!actions.write) return;
  const Seconds hang =
      std::max(world_.machines[machine].roles_hung_until - world_.now(), Seconds{});
  world_.on(machine, hang + kLedgerLatency,
            [=, this, term = shell.term, write = std::move(*actions.write)] {
              const Outcome outcome = world_.commit_from(machine, write);
              if (!in_office(machine, job, term)) return;
              handle(machine, job, [&](Coordinator& it) { it.on_written(outcome, world_.now()); });
            });
}

void Cluster::deliver(MachineNumber from, const Message& message) {
  const MachineNumber to = world_.number_of(message.to.address);
  const auto acknowledged = std::make_shared<bool>(false);
  world_.send(from, to, [=, this] {
    members_.on_join_request(to, message.join_request);
    world_.send(to, from, [=] { *acknowledged = true; });
  });
  world_.on(from, world_.refuses(from, to) ? Seconds{0.001} : kCallTimeout, [=, this] {
    if (*acknowledged) return;
    if (message.has_reported && world_.refuses(from, to) && world_.reaches_ledger(from))
      evict_dead(ledger_, message.to.node);
    const auto failure =
        world_.refuses(from, to) ? SendFailure::kRefused : SendFailure::kUnanswered;
    handle(from, message.join_request.job,
           [&](Coordinator& it) { it.on_unreachable(message, failure, world_.now()); });
  });
}

}  // namespace harrow::simulation
