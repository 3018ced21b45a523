#include "forecast/night.h"

#include <random>

#include "base/error.h"
#include "forecast/uplinks.h"
#include "ledger/jobs/lifecycle.h"
#include "ledger/memory_ledger.h"
#include "ledger/tunables.h"
#include "plan/cost/gang_rates.h"

namespace harrow::forecast {
namespace {

using namespace schedule;

constexpr std::chrono::days kLongestNight{7};
// While nothing changes, the allocator is asked this seldom. It would take most of the time.
constexpr Seconds kQuietAllocationInterval{5};

class Night {
 public:
  Night(const Scenario& scenario, const std::vector<PlannedJob>& jobs)
      : scenario_(scenario),
        jobs_(jobs),
        site_(scenario.hardware),
        random_(scenario.failures.seed) {
    outcome_.jobs.resize(jobs.size());
    for (const NodeProfile& profile : site_.nodes()) join(profile);
    plan_next_failure();
  }

  NightOutcome run() {
    while (accepted_ < jobs_.size() || !runs_.empty()) {
      timeline_.advance(scenario_.stride);
      if (now() > kLongestNight) throw Unavailable("{} jobs are left after a week", runs_.size());
      accept_jobs();
      advance_jobs();
      lend_nodes();
      ledger_.compact();
    }
    outcome_.length = now();
    return std::move(outcome_);
  }

 private:
  Seconds now() const { return timeline_.now(); }

  void join(const NodeProfile& profile) {
    nodes_[profile.id] = {.profile = profile, .incarnation = {++incarnations_}};
    allocate_at_ = now();
  }

  void plan_next_failure() {
    if (!scenario_.failures.mean_gap) return;
    const Seconds gap = *scenario_.failures.mean_gap * std::exponential_distribution()(random_);
    timeline_.after(gap, [this] {
      if (!nodes_.empty()) fail(std::next(nodes_.begin(), random_() % nodes_.size())->second);
      plan_next_failure();
    });
  }

  void fail(const LiveNode& node) {
    if (!dead_.insert(ref_of(node)).second) return;
    ++outcome_.failures;
    for (auto& [id, run] : runs_) run.on_death(ref_of(node));
    timeline_.after(kLeaseLifetime, [this, profile = node.profile] {
      nodes_.erase(profile.id);
      allocate_at_ = now();
      timeline_.after(scenario_.failures.repair_time, [=, this] { join(profile); });
    });
  }

  void accept_jobs() {
    for (; accepted_ < jobs_.size(); ++accepted_) {
      const Arrival& arrival = scenario_.arrivals[accepted_];
      const PlannedJob& job = jobs_[accepted_];
      if (arrival.at + scenario_.planning_time > now()) return;
      if (!job.refusal.empty()) continue;
      const JobId id{fmt::format("{:06}", accepted_)};
      const JobRecord record{
          .id = id, .owner = arrival.owner, .shape = job.shape, .accepted_at = now()};
      create_job(ledger_, {record});
      runs_.try_emplace(id, id, job.plan, site_, scenario_, ledger_, timeline_, dead_);
    }
  }

  // Where nodes share cores, all gangs are taken to be spread evenly over the hosts.
  void advance_jobs() {
    double demand = 0;
    for (const auto& [id, run] : runs_) demand += run.demand();
    const double crowding = std::max(1.0, demand / concurrent_nodes(site_.for_search()));
    if (scenario_.hardware.oversubscription > 1) share_uplinks();
    for (auto& [id, run] : runs_) run.advance(crowding);
    std::erase_if(runs_, [&](const auto& entry) {
      const JobOutcome& outcome = entry.second.outcome();
      if (outcome.done_at) outcome_.jobs[std::stoul(entry.first.value)] = outcome;
      return outcome.done_at.has_value();
    });
  }

  void share_uplinks() {
    std::vector<ModelGang*> gangs;
    std::vector<GangTraffic> traffic;
    for (auto& [id, run] : runs_) {
      for (auto& [epoch, gang] : run.gangs()) {
        gangs.push_back(&gang);
        traffic.push_back({.wanted = gang.sending()});
        for (const NodeRef& node : gang.members()) ++traffic.back().members[site_.rack_of(node.id)];
      }
    }
    const Hardware& hardware = scenario_.hardware;
    const double links = hardware.rack_hosts * hardware.rates.front().network_bytes_per_node;
    const std::vector<double> paces = paces_on_uplinks(traffic, links / hardware.oversubscription);
    for (std::size_t i = 0; i < gangs.size(); ++i) gangs[i]->set_pace(paces[i]);
  }

  Planners planners() const {
    Planners planners;
    for (auto job = accepted_; job < jobs_.size() && scenario_.arrivals[job].at <= now(); ++job)
      planners.insert(site_.nodes()[job % site_.nodes().size()].id);
    return planners;
  }

  void lend_nodes() {
    const std::vector<Entry> entries = simulation::read_queue_entries(ledger_);
    std::vector<Revision> revisions;
    for (const Entry& entry : entries) revisions.push_back(entry.modified);
    if (revisions == queue_revisions_ && now() < allocate_at_) return;
    queue_revisions_ = std::move(revisions);
    allocate_at_ = now() + kQuietAllocationInterval;

    const Queue queue = simulation::decode_queue(entries);
    const auto began = Clock::now();
    Loans loans = allocate(queue, loans_, nodes_, {}, site_.nodes().front().id, now(), {}, {}, {},
                           planners());
    outcome_.longest_allocation =
        std::max<Seconds>(outcome_.longest_allocation, Clock::now() - began);
    if (loans != loans_) allocate_at_ = now();
    loans_ = std::move(loans);
    for (auto& [id, run] : runs_) run.on_loan(loans_.at(id));
  }

  const Scenario& scenario_;
  const std::vector<PlannedJob>& jobs_;
  const Site site_;
  std::mt19937_64 random_;
  simulation::Timeline timeline_;

  MemoryLedger ledger_;
  Nodes nodes_;  // Those that have a lease.
  std::set<NodeRef> dead_;
  std::uint64_t incarnations_ = 0;

  std::size_t accepted_ = 0;
  std::map<JobId, JobRun> runs_;
  Loans loans_;
  std::vector<Revision> queue_revisions_;
  Seconds allocate_at_{};
  NightOutcome outcome_;
};

}  // namespace

NightOutcome forecast_night(const Scenario& scenario, const std::vector<PlannedJob>& jobs) {
  return Night(scenario, jobs).run();
}

}  // namespace harrow::forecast
