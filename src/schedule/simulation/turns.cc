#include "schedule/simulation/turns.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "plan/tunables.h"
#include "schedule/simulation/schedules.h"

namespace harrow::simulation {
namespace {

// These are the documents' figures, and so are not taken from the scheduler's tunables.
constexpr Seconds kPromise{60};
constexpr Seconds kLongestOvertaking{120};
constexpr double kMuchShorter = 10;

constexpr Seconds kShort{2};
constexpr Seconds kLookInterval{1};
constexpr Seconds kLength{700};
constexpr Fault kPassingFaults[] = {Fault::kPause,       Fault::kPause,     Fault::kKill,
                                    Fault::kIsolate,     Fault::kMute,      Fault::kCutFromNodes,
                                    Fault::kLoseCommits, Fault::kDropLarge, Fault::kTrickle,
                                    Fault::kDamageWire,  Fault::kHangWork,  Fault::kCutFromLedger};

struct Job {
  JobId id;
  std::string owner;
  Rank nodes = 0;      // That it needs.
  double overrun = 1;  // Of its predicted time.
  bool saves = true;
  Seconds accepted_at{};
  Seconds due{};  // At the earliest.

  // As of the last look.
  Loan loan = Loan();
  Demand demand = Demand();
  std::string shown;
  std::uint64_t steps_done = 0;
  std::map<std::pair<Epoch, std::uint64_t>, std::uint64_t> steps;  // By gang and range.
  bool was_struck = false;
  Seconds ran_for{};
  Seconds advanced_at{};
  Seconds excused_at{};  // The last time that a fault struck, or that it was not its turn.

  bool has_nodes() const { return !loan.nodes.empty(); }
  Seconds predicted_left() const {
    return demand.remaining_work / std::max<std::size_t>(nodes, loan.nodes.size());
  }
  // What the scheduler may take its time left for. It learns of an overrun late, and coarsely.
  Seconds least_left() const {
    return 0.8 * predicted_left() * (ran_for > kLongestOvertaking + predicted_left() ? overrun : 1);
  }
  Seconds most_left() const {
    return demand.remaining_work / nodes * (overrun > 1 ? 2.2 * overrun : 1.2);
  }
};

std::string describe(const Job& job, const JobStatus& status) {
  std::string text = fmt::format("needs {}:", job.nodes);
  for (const GangStatus& gang : status.gangs)
    text += fmt::format(" [{}]", fmt::join(gang.members, " "));
  if (job.loan.preempted_by) text += fmt::format(" after {};", *job.loan.preempted_by);
  if (job.loan.on_trial) text += " on trial;";
  for (const NodeRef& node : job.demand.suspects) text += fmt::format(" suspects {};", node.id);
  return text + " " + status.reason;
}

// Whether `job` comes after `other` where owners' turns do not decide.
bool is_surely_later(const Job& job, const Job& other) {
  const bool was_stopped = other.loan.stopped_at != WallTime{};
  return job.due > other.accepted_at + kLongestOvertaking ||
         (was_stopped && job.accepted_at > other.accepted_at);
}

class Trial {
 public:
  explicit Trial(std::uint64_t seed)
      : cluster_({.seed = seed, .nodes = 5 + seed % 4, .checkpoint_interval = Seconds{3}}),
        world_(cluster_.world()),
        healed_at_(world_.machines.size()) {
    const std::uint64_t owners = 1 + world_.below(3);
    for (auto clients = 2 + world_.below(5); clients > 0; --clients)
      submit_soon(std::to_string(clients % owners));
    if (seed % 8 > 0) strike_soon();
  }

  void run() {
    while (world_.now() < kLength) {
      cluster_.run_until([] { return false; }, kLookInterval);
      std::erase_if(jobs_, [&](Job& job) { return !look_at(job); });
      for (Job& job : jobs_) {
        if (!has_its_turn(job)) job.excused_at = world_.now();
        const Seconds since = std::max({job.accepted_at, job.advanced_at, job.excused_at});
        require(world_.now() - since <= kPromise, "job {} has stood still since {:.0f} s: {}",
                job.id, since.count(), job.shown);
      }
    }
  }

 private:
  void submit_soon(const std::string& owner) {
    world_.after(Seconds{world_.uniform(0, 20)}, [=, this] { submit(owner); });
  }

  void submit(const std::string& owner) {
    const std::size_t all = world_.machines.size();
    const Rank nodes = world_.chance(0.2) ? all - world_.below(2) : 1 + world_.below(all / 2 + 1);
    const Seconds time{std::exp(world_.uniform(-1, 7.5))};
    const double pace = world_.chance(0.2) ? 1 / world_.uniform(1, 9) : 10;  // Of its gang's steps.
    JobShape shape{.slices = world_.chance(0.2) ? 4u : 1u, .min_nodes = nodes};
    shape.slice_steps = std::ceil(pace * time.count() / shape.slices);
    shape.gang_size = std::min<Rank>(all, nodes + world_.below(3));
    Nature nature{.steps_per_node_second = pace / nodes, .saves = world_.chance(0.9)};
    shape.resume_time = kFailureNoticeTime + Seconds{1 / pace};
    const double overrun = world_.chance(0.3) ? world_.uniform(1, 15) : 1;
    shape.work = Seconds{shape.steps() / nature.steps_per_node_second / overrun};
    if (world_.chance(0.2)) {
      shape.invariant_steps = 100 * shape.steps();
      shape.invariant_work = 0.01;
      nature.invariant_speed = 1e4;
    }
    const Seconds now = world_.now();
    const Seconds fastest = shape.work / std::min<double>(all, shape.gang_size * shape.slices);
    jobs_.push_back({.id = cluster_.submit(owner, shape, nature),
                     .owner = owner,
                     .nodes = nodes,
                     .overrun = overrun,
                     .saves = nature.saves,
                     .accepted_at = now,
                     .due = now + std::min(kMuchShorter * fastest, kLongestOvertaking)});
    spdlog::debug(
        "at {:.0f} s, {} of owner {} needs {} for {:.1f} s, {:.1f} times its prediction{}",
        now.count(), jobs_.back().id, owner, nodes, time.count(), overrun,
        nature.saves ? "" : ", and cannot save");
  }

  void strike_soon() {
    world_.after(Seconds{world_.uniform(0, world_.chance(0.4) ? 30 : 200)}, [this] {
      strike_soon();
      const MachineNumber victim = world_.below(world_.machines.size());
      if (healed_at_[victim] > world_.now() || sound_nodes() + 2 <= healed_at_.size()) return;
      const Fault fault = kPassingFaults[world_.below(std::size(kPassingFaults))];
      const Seconds time{world_.uniform(1, world_.chance(0.6) ? 15 : 150)};
      spdlog::debug("at {:.0f} s, fault {} strikes node {} for {:.0f} s", world_.now().count(),
                    int(fault), victim, time.count());
      strike(cluster_, fault, victim, 0, time);
      healed_at_[victim] = world_.now() + time;
      for (Job& job : jobs_) job.excused_at = world_.now();
    });
  }

  std::size_t sound_nodes() const {
    return std::ranges::count_if(healed_at_, [&](Seconds time) { return time <= world_.now(); });
  }

  // Returns false once it has ended.
  bool look_at(Job& job) {
    const JobStatus status = *read_job_status(cluster_.ledger(), job.id);
    if (status.state == JobState::kDone) {
      spdlog::debug("at {:.0f} s, {} is done", world_.now().count(), job.id);
      submit_soon(job.owner);
      return false;
    }
    job.loan = cluster_.checker().jobs().at(job.id).loan;
    job.demand = decode<QueueEntry>(cluster_.ledger().get(job_keys::queue(job.id))->value).demand;
    bool advances = status.progress.steps_done > job.steps_done;
    job.steps_done = status.progress.steps_done;
    for (const GangStatus& gang : status.gangs) {
      auto& step = job.steps.try_emplace({gang.epoch, gang.range}, gang.current_step).first->second;
      advances |= std::exchange(step, gang.current_step) < gang.current_step;
    }
    if (advances) job.advanced_at = world_.now();
    if (job.has_nodes()) job.ran_for += kLookInterval;
    job.was_struck |= status.progress.recoveries > 0 || job.loan.resumed;
    if (const std::string shown = describe(job, status); std::exchange(job.shown, shown) != shown)
      spdlog::debug("at {:.0f} s, {} {}", world_.now().count(), job.id, shown);
    return true;
  }

  // The nodes that its owner's jobs need, of those that `count`.
  template <typename Counts>
  std::size_t turn_of(const Job& job, Counts counts) const {
    std::size_t nodes = 0;
    for (const Job& one : jobs_)
      nodes += &one != &job && one.owner == job.owner && counts(one) ? one.nodes : 0;
    return nodes;
  }

  bool may_go_before(const Job& other, const Job& job) const {
    if (!job.demand.started) {
      const bool is_long = other.predicted_left() > kPromise && !other.demand.held_up_since;
      if (job.predicted_left() < kShort && is_long && other.has_nodes()) return false;
      if (world_.now() < job.due) return true;
    }
    if (other.was_struck || kMuchShorter * other.least_left() < job.most_left()) return true;
    if (other.owner == job.owner) return !is_surely_later(other, job);
    const std::size_t least = turn_of(other, [&](const Job& one) {
      return is_surely_later(other, one) && one.nodes + 2 <= healed_at_.size();
    });
    const std::size_t most =
        turn_of(job, [&](const Job& one) { return !is_surely_later(one, job); });
    return least < most || (least == most && !is_surely_later(other, job));
  }

  // A job takes the place of one that it has preempted.
  bool may_stand_before(const Job& other, const Job& job) const {
    return std::ranges::any_of(jobs_, [&](const Job& one) {
      return &one != &job && (&one == &other || one.loan.preempted_by == other.id) &&
             may_go_before(one, job);
    });
  }

  // One whose trials have failed for over a minute waits half as long before the next.
  bool rests_between_trials(const Job& job) const {
    if (!job.loan.on_trial || !job.loan.recovering_since) return false;
    const Seconds failed_for = job.loan.stopped_at - *job.loan.recovering_since;
    return world_.now() - job.loan.stopped_at < (failed_for - kPromise) / 2;
  }

  bool has_its_turn(const Job& job) const {
    std::size_t needed = job.nodes;
    for (const Job& other : jobs_) {
      // One that cannot save is given ever more time to stop, so that it ends.
      if (!other.saves && !other.loan.recalled.empty()) return false;
      if (&other == &job || !may_stand_before(other, job)) continue;
      const bool gets_on = other.nodes <= sound_nodes() || other.advanced_at == world_.now() ||
                           other.shown.find("it is slowed by") != std::string::npos;
      // Only a job that has not begun leaves nodes idle for another's reservation.
      if (other.has_nodes() ? gets_on : !job.demand.started) needed += other.nodes;
    }
    return needed <= sound_nodes() && !rests_between_trials(job);
  }

  Cluster cluster_;
  World& world_;
  std::vector<Seconds> healed_at_;  // By machine.
  std::vector<Job> jobs_;           // The unfinished ones.
};

}  // namespace

void run_busy_cluster_with_passing_faults(std::uint64_t seed) {
  Trial(seed).run();
}

}  // namespace harrow::simulation
