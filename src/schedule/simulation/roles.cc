// Runs the allocator and the coordinators on the simulated machines. Between deciding on a
// transaction and its reaching the ledger there is always a gap, in which the machine may pause and
// be deposed.
#include "ledger/jobs/keys.h"
#include "schedule/allocator/allocator.h"
#include "schedule/allocator/closed_cluster.h"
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
    // A real one steps aside once its first transaction has failed.
    if (world_.machines[machine].commits_lost_until > world_.now()) {
      const std::optional<Tenure> tenure = find_tenure(ledger_, kAllocatorRole);
      if (!process.book && tenure && tenure->holder == self.profile.id) resign(ledger_, *tenure);
    }
    if (!process.book) {
      LedgerLink link(world_, ledger_, machine);
      const Tenure tenure = harrow::campaign(link, kAllocatorRole, self);
      if (ref_of(self) != NodeRef{tenure.holder, tenure.incarnation}) return;
      process.book.emplace(link, tenure);
      process.commits = {};
      process.health = {};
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
  const Queue queue = decode_queue(read_queue_entries(ledger_));
  if (queue.empty() && process.book->loans().empty()) return;
  Nodes nodes;
  for (LiveNode& node : read_live_nodes(ledger_)) nodes[node.profile.id] = node;
  FullDisks full;
  ledger_.scan(kFullDiskPrefix,
               [&](Entry entry) { full.insert({entry.key.substr(kFullDiskPrefix.size())}); });
  const std::set<JobId> silent = process.commits.look(ledger_, process.book->loans(), world_.now());
  const Verdicts verdicts = process.health.judge(queue, process.book->loans(), nodes, world_.now(),
                                                 std::bind_front(was_given_up, std::ref(ledger_)));
  const auto change = process.book->change_to(
      process.commits.cluster_is_closed()
          ? allocate_while_closed(queue, process.book->loans(), nodes, world_.now(), silent)
          : schedule::allocate(queue, process.book->loans(), nodes, full,
                               world_.machines[machine].self.profile.id, world_.now(), silent,
                               verdicts),
      world_.now());
  if (!change) return;
  process.allocating = true;
  world_.on(machine, kLedgerLatency, [=, this, &process] {
    process.allocating = false;
    const Outcome outcome = world_.commit_from(machine, *change);
    if (!outcome.committed()) return process.book.reset();
    process.book->committed(outcome.revision);
    try {
      LedgerLink link(world_, ledger_, machine);
      publish(verdicts, nodes, link);
    } catch (const Unavailable&) {
      // The next round tries again.
    }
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

  std::map<JobId, Duty>& held = processes_[machine].duties;
  std::erase_if(held, [&](const auto& one) {
    const auto& [job, known] = one;
    const auto duty = duties.find(job);
    if (duty != duties.end() && duty->second.created == known.created &&
        decode<Loan>(duty->second.value).placement == known.placement) {
      return false;
    }
    known.shell->handle([](Coordinator& it, Seconds) { it.on_relieved(); });
    return true;
  });
  for (const auto& [job, duty] : duties) {
    const auto loan = decode<Loan>(duty.value);
    if (!held.contains(job)) {
      held[job] = {duty.created, loan.placement,
                   std::make_unique<CoordinatorShell>(world_, job, io_of(machine, job))};
    }
    CoordinatorShell& shell = *held[job].shell;
    if (!shell.in_office() && loan.coordinator == ref_of(world_.machines[machine].self)) {
      take_office(machine, shell, duty);
    }
    shell.handle([&](Coordinator& it, Seconds now) { it.on_loan(loan, duty.modified, now); });
  }
}

CoordinatorShell::Io Cluster::io_of(MachineNumber machine, const JobId& job) {
  const auto send = [=, this](const std::vector<Message>& messages) {
    for (const Message& message : messages) deliver(machine, message);
  };
  const auto discard = [this](const Discard& discard) {
    checker_.discarded(discard.checkpoint);
    members_.on_discard(discard.checkpoint);
  };
  const auto commit = [=, this](Transaction write, CoordinatorShell::OnOutcome on_outcome) {
    const Seconds hang =
        std::max(world_.machines[machine].roles_hung_until - world_.now(), Seconds{});
    world_.on(machine, hang + kLedgerLatency, [=, this, write = std::move(write)] {
      on_outcome(world_.commit_from(machine, write));
    });
  };
  const auto ask_for_shards = [=, this](const std::vector<Manifest>& manifests) {
    const auto answer = [=, this] {
      handle(machine, job, [&](Coordinator& it, Seconds now) {
        it.on_asked(members_.healths_of(manifests), now);
      });
    };
    world_.on(machine, kLedgerLatency,
              processes_[machine].duties.at(job).shell->while_in_office(answer));
  };
  return {send, discard, commit, ask_for_shards};
}

void Cluster::take_office(MachineNumber machine, CoordinatorShell& shell, const Entry& duty) {
  const LiveNode& self = world_.machines[machine].self;
  const CoordinatorSettings settings{ref_of(self), self.profile.address,
                                     settings_.checkpoint_interval};
  try {
    LedgerLink link(world_, ledger_, machine);
    if (shell.take_office(link, created_at(duty.key, duty.created), settings, self.lease))
      keep_time(machine, shell);
  } catch (const Unavailable&) {
    // Once for all its duties, or the tries would multiply.
    if (std::exchange(processes_[machine].claims_again, true)) return;
    world_.on(machine, kTick, [=, this] {
      processes_[machine].claims_again = false;
      follow_duties(machine);
    });
  }
}

void Cluster::keep_time(MachineNumber machine, CoordinatorShell& shell) {
  const auto tick = [=, this, &shell] {
    if (!roles_hang(machine)) shell.handle([](Coordinator& it, Seconds now) { it.on_tick(now); });
    if (!roles_hang(machine)) look_for_holders(shell);
    if (!roles_hang(machine)) ask_for_plan(machine, shell);
    keep_time(machine, shell);
  };
  world_.on(machine, kTick, shell.while_in_office(tick));
}

void Cluster::look_for_holders(CoordinatorShell& shell) {
  shell.handle([&](Coordinator& it, Seconds now) {
    const Checker::Job& job = checker_.jobs().at(shell.job());
    const Missing missing = it.missing(now);
    if (missing.input && !members_.inputs_missing(shell.job())) it.on_input_back(now);
    for (const Manifest& manifest : missing.checkpoints) {
      if (!members_.holders_away(manifest.id)) it.on_checkpoint_back(manifest.id, now);
    }
    if (const Healths healths = members_.healths_of(it.unproven()); !healths.empty())
      it.on_health(healths, now);
    const auto ask_for_sums = [&](const std::vector<std::uint64_t>& tasks) {
      std::map<std::uint64_t, bool> are_held;
      for (const std::uint64_t task : tasks) {
        const auto away = job.away_until.find(task);
        if (away == job.away_until.end() || away->second <= now)
          are_held[task] = !job.lost.contains(task);
      }
      return are_held;
    };
    for (const auto& [task, is_held] : ask_for_sums(missing.sums))
      is_held ? it.on_sum_back(task, now) : it.on_sum_gone(task, now);
    if (const std::vector<std::uint64_t> sums = it.sums_to_confirm(); !sums.empty())
      it.on_sums_asked_for(sums, ask_for_sums(sums), now);
  });
}

void Cluster::handle(MachineNumber machine, const JobId& job,
                     const CoordinatorShell::CoordinatorEvent& event) {
  const auto duty = processes_[machine].duties.find(job);
  if (duty != processes_[machine].duties.end()) duty->second.shell->handle(event);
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
           [&](Coordinator& it, Seconds now) { it.on_unreachable(message, failure, now); });
  });
}

}  // namespace harrow::simulation
