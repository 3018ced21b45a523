#include "schedule/simulation/cluster.h"

#include "base/hang_detection/tunables.h"
#include "ledger/durable_ledger.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/tunables.h"

namespace harrow::simulation {
namespace {

constexpr std::size_t kCandidates = 3;

// etcd refuses such a transaction, however often it is sent.
void require_within_limits(const Transaction& transaction) {
  const std::size_t operations = transaction.puts.size() + transaction.deletes.size() +
                                 transaction.prefix_deletes.size() + transaction.reads.size();
  Bytes bytes = 0;
  for (const Put& put : transaction.puts) bytes += put.key.size() + put.value.size();
  require(std::max(operations, transaction.conditions.size()) <= kMaxOperations &&
              bytes <= kMaxTransactionBytes,
          "a transaction has {} operations and {}", operations, format_bytes(bytes));
}

bool writes_progress(const Transaction& transaction) {
  return std::ranges::any_of(transaction.puts, [prefix = job_keys::progress({})](const Put& put) {
    return put.key.starts_with(prefix);
  });
}

}  // namespace

Outcome Cluster::CheckedLedger::commit(const Transaction& original) {
  std::optional<Transaction> sabotaged;
  if (cluster_.settings_.sabotage) cluster_.settings_.sabotage(sabotaged.emplace(original));
  const Transaction& transaction = sabotaged ? *sabotaged : original;
  require_within_limits(transaction);
  if (writes_progress(transaction) && get(kClosedKey)) return {.verdict = Verdict::kNotSent};
  const Outcome outcome = MemoryLedger::commit(transaction);
  if (outcome.committed() && !(transaction.puts.empty() && transaction.deletes.empty())) {
    cluster_.checker_.committed(transaction, outcome.revision);
    cluster_.announce(transaction);
  }
  return outcome;
}

Cluster::Cluster(ClusterSettings settings)
    : settings_(std::move(settings)),
      world_(settings_.seed, [this](const Transaction& one) { return ledger_.commit(one); }),
      members_(world_, ledger_, checker_, natures_,
               [this](MachineNumber machine, const schedule::Report& report) {
                 schedule::Order order;
                 handle(machine, report.job,
                        [&](auto& it, Seconds now) { order = it.on_report(report, now); });
                 return order;
               }),
      processes_(settings_.nodes) {
  world_.machines.resize(settings_.nodes);
  for (MachineNumber machine = 0; machine < settings_.nodes; ++machine) {
    const std::string name = std::to_string(machine);
    world_.machines[machine].self.profile = {
        .id = {name},
        .host = name,
        .address = name,
        .memory_cap = machine < settings_.caps.size() ? settings_.caps[machine] : 64 * MiB,
        .threads = 1,
        .host_cores = 1,
        .disk_size = machine < settings_.disks.size() ? settings_.disks[machine] : 1024 * GiB};
    start(machine);
  }
  keep_leases();
}

JobId Cluster::submit(const std::string& owner, const JobShape& shape, const Nature& nature,
                      std::int32_t priority) {
  const JobId id{fmt::format("job{}", natures_.size())};
  natures_[id] = nature;
  StoredSubmission submission;
  submission.following = nature.following;
  if (nature.in_doubt) submission.if_in_doubt = {.exact = true};
  return create_job(ledger_, {{.id = id,
                               .owner = owner,
                               .priority = priority,
                               .shape = shape,
                               .accepted_at = world_.now(),
                               .submission = submission}});
}

void Cluster::cancel(const JobId& job) {
  ledger_.commit(ending(job, {.state = JobState::kCancelled}));
}

void Cluster::kill(MachineNumber machine) {
  world_.machines[machine].up = false;
  processes_[machine] = {.renewed_at = processes_[machine].renewed_at};
  members_.on_death(machine);
}

void Cluster::restart(MachineNumber number) {
  Machine& machine = world_.machines[number];
  if (machine.up) return;
  machine.up = true;
  machine.leaving = false;
  ++machine.generation;
  start(number);
}

bool Cluster::run_until(const std::function<bool()>& done, Seconds limit) {
  for (const Seconds end = world_.now() + limit; world_.now() < end; world_.step()) {
    if (std::exchange(ledger_changed_, false) && done()) return true;
  }
  return done();
}

bool Cluster::all_ended() const {
  return std::ranges::all_of(checker_.jobs(), [](auto& job) { return job.second.end.has_value(); });
}

void Cluster::start(MachineNumber machine) {
  LiveNode& self = world_.machines[machine].self;
  self = register_node(ledger_, self.profile, ledger_.grant_lease(kLeaseLifetime));
  processes_[machine].renewed_at = world_.now();
  if (machine < kCandidates) world_.every(machine, Seconds{1}, [=, this] { campaign(machine); });
  // What a watch missed while the ledger was out of reach is read afresh.
  world_.every(machine, Seconds{3}, [=, this] { follow_duties(machine); });
  world_.every(machine, Seconds{3}, [=, this] { watch_disk(machine); });
  world_.every(machine, hang_detection::kLookInterval, [=, this] { look_at_threads(machine); });
}

// One model thread stands for all of a node's. While healthy it is runnable but gets no processor,
// which must never be taken for a hang.
void Cluster::look_at_threads(MachineNumber machine) {
  using State = hang_detection::ThreadSample::State;
  const bool hangs = roles_hang(machine) || world_.machines[machine].work_hung_until > world_.now();
  processes_[machine].diagnosis.look({{.state = hangs ? State::kHeld : State::kRunnable}},
                                     world_.now());
}

bool Cluster::roles_hang(MachineNumber machine) const {
  return world_.machines[machine].roles_hung_until > world_.now();
}

// A node that has outlived its lease registers anew, but its threads may go on for a while in the
// belief that they hold their roles.
void Cluster::keep_leases() {
  for (MachineNumber machine = 0; machine < processes_.size(); ++machine) {
    LiveNode& self = world_.machines[machine].self;
    if (world_.awake(machine) && world_.reaches_ledger(machine)) {
      if (!processes_[machine].diagnosis.ailment().empty()) {
        ledger_.revoke_lease(self.lease);
        continue;
      }
      processes_[machine].renewed_at = world_.now();
      if (ledger_.renew_lease(self.lease)) continue;
      self = register_node(ledger_, self.profile, ledger_.grant_lease(kLeaseLifetime));
    } else if (world_.now() - processes_[machine].renewed_at > kLeaseLifetime) {
      ledger_.revoke_lease(self.lease);
    }
  }
  world_.after(Seconds{1}, [this] { keep_leases(); });
}

// Plays the watches, which may lag.
void Cluster::announce(const Transaction& transaction) {
  ledger_changed_ = true;
  const auto lag = [&] {
    return Seconds{world_.uniform(0, world_.chance(world_.weather.lateness) ? 3 : 0.01)};
  };
  const auto tell = [&](const std::string& key) {
    if (!key.starts_with(job_keys::kQueue) && !key.starts_with(job_keys::kDuties)) return;
    for (MachineNumber machine = 0; machine < processes_.size(); ++machine) {
      if (key.starts_with(job_keys::kQueue)) {
        if (processes_[machine].book) world_.on(machine, lag(), [=, this] { allocate(machine); });
      } else if (key.starts_with(job_keys::duties(world_.machines[machine].self.profile.id))) {
        world_.on(machine, lag(), [=, this] { follow_duties(machine); });
      }
    }
  };
  for (const Put& put : transaction.puts) tell(put.key);
  for (const std::string& key : transaction.deletes) tell(key);
}

}  // namespace harrow::simulation
