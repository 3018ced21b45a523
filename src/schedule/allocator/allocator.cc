#include "schedule/allocator/allocator.h"

#include <pthread.h>

#include "base/deadline.h"
#include "base/hang_detection/watched_thread.h"
#include "ledger/nodes/full_disks.h"
#include "ledger/nodes/keys.h"
#include "ledger/nodes/live_nodes.h"
#include "schedule/allocator/closed_cluster.h"
#include "schedule/allocator/commit_watch.h"
#include "schedule/allocator/health.h"
#include "schedule/allocator/loan_book.h"
#include "schedule/allocator/voters_hosts.h"
#include "schedule/allocator/wanted_nodes.h"
#include "schedule/follower.h"
#include "schedule/stored_shapes.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// The nodes that have a record under a prefix.
template <typename Record>
class MarkedNodes {
 public:
  MarkedNodes(Ledger& ledger, const std::string& prefix)
      : follower_(ledger, prefix, [this](const auto& marks) {
          std::lock_guard lock(mutex_);
          nodes_.clear();
          for (const auto& [node, mark] : marks) nodes_.insert(node);
        }) {}

  std::set<NodeId> get() {
    std::lock_guard lock(mutex_);
    return nodes_;
  }

 private:
  std::mutex mutex_;
  std::set<NodeId> nodes_;
  Follower<Record, NodeId> follower_;
};

std::shared_ptr<const Queue> with_floors_lowered(std::shared_ptr<const Queue> queue) {
  const auto is_stored = [](const auto& job) { return has_wish_for_a_floor(job.second.shape); };
  if (!queue || std::ranges::none_of(*queue, is_stored)) return queue;
  auto lowered = std::make_shared<Queue>(*queue);
  for (auto& [job, entry] : *lowered) entry.shape = with_floor_lowered(entry.shape);
  return lowered;
}

// The queue, the live nodes, the voters and the full disks, as the watches last told of them.
class Inputs {
 public:
  explicit Inputs(Ledger& ledger)
      : nodes_(ledger, [this] { announce(nullptr); }),
        follower_(ledger, job_keys::kQueue,
                  [this](const Follower<QueueEntry>::Records& records) {
                    auto queue = std::make_shared<Queue>();
                    for (const auto& [job, entry] : records) queue->emplace(job, entry.record);
                    announce(std::move(queue));
                  }),
        full_disks_(ledger, kFullDiskPrefix),
        voters_(ledger, kVoterPrefix) {}

  bool queue_is_stale() const { return follower_.failing(); }
  FullDisks full_disks() { return full_disks_.get(); }
  std::set<NodeId> voters() { return voters_.get(); }

  // Returns at a change, or after a while, since jobs age. Either part is null until it is read.
  std::pair<std::shared_ptr<const Queue>, std::shared_ptr<const Nodes>> next(std::stop_token stop) {
    std::unique_lock lock(mutex_);
    signal_.wait_for(lock, stop, kCampaignInterval, [&] { return changed_; });
    changed_ = false;
    return {with_floors_lowered(queue_), nodes_.snapshot()};
  }

 private:
  void announce(std::shared_ptr<const Queue> new_queue) {
    std::lock_guard lock(mutex_);
    if (new_queue) queue_ = std::move(new_queue);
    changed_ = true;
    signal_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable_any signal_;
  bool changed_ = false;
  std::shared_ptr<const Queue> queue_;
  LiveNodes nodes_;
  Follower<QueueEntry> follower_;
  MarkedNodes<Bytes> full_disks_;
  MarkedNodes<std::uint32_t> voters_;
};

}  // namespace

Allocator::Allocator(Ledger& ledger, Office office, DiskUse disk_used)
    : ledger_(ledger),
      office_(std::move(office)),
      disk_used_(std::move(disk_used)),
      thread_([this](std::stop_token stop) { stand(stop); }) {}

PlanningTurns Allocator::answer(const AskForPlanners& request) {
  const std::lock_guard lock(mutex_);
  if (!submissions_) throw Unavailable("this node is not the allocator");
  return submissions_->answer(request, Clock::now().time_since_epoch());
}

std::set<NodeId> Allocator::wanted_for_planning() {
  const std::lock_guard lock(mutex_);
  return submissions_ ? submissions_->wanted() : std::set<NodeId>{};
}

Planners Allocator::planning_large_jobs() {
  const std::lock_guard lock(mutex_);
  if (!submissions_) return {};
  return submissions_->planning_large_jobs(Clock::now().time_since_epoch());
}

void Allocator::stand(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "allocator");
  const hang_detection::WatchedThread watched(kMostCpuPerRound);
  bool failed = false;  // In office, and has not yet managed to step aside.
  do {
    hang_detection::beat();
    try {
      if (failed && office_.step_aside()) spdlog::info("leaving allocation to another voter");
      failed = false;
      if (!office_.hold()) continue;
      failed = true;
      serve(stop);
      failed = false;
    } catch (const Bug& bug) {
      spdlog::error("allocator: {}", bug.what());
    } catch (const Error& error) {
      spdlog::debug("allocator: {}", error.what());
    }
    const std::lock_guard lock(mutex_);
    submissions_.reset();
  } while (rest(kCampaignInterval, stop));
}

// Returns if it may have lost the role. Standing again then finds out, and reads all afresh.
void Allocator::serve(std::stop_token stop) {
  const Tenure& tenure = office_.tenure();
  // The book before the queue, so that a loan whose job is missing is that of an ended job.
  LoanBook book(ledger_, tenure);
  Inputs inputs(ledger_);
  CommitWatch commits;
  HealthJudge health;
  const DiskUse disk_used = [this, used = Bytes{}, until = Clock::time_point{}]() mutable {
    if (Clock::now() < until) return used;
    used = disk_used_();
    until = deadline_after(kCampaignInterval);
    return used;
  };
  const auto read_by = Clock::now() + kLedgerPatience;
  spdlog::info("allocating, in epoch {}", tenure.epoch);
  while (!stop.stop_requested() && office_.held()) {
    hang_detection::beat();
    const auto [queue, nodes] = inputs.next(stop);
    if (!queue || !nodes || inputs.queue_is_stale()) {
      if (Clock::now() > read_by) throw Unavailable("the queue or the nodes cannot be read");
      continue;
    }
    const auto silent = commits.look(ledger_, book.loans(), Clock::now().time_since_epoch());
    const Verdicts verdicts =
        health.judge(*queue, book.loans(), *nodes, Clock::now().time_since_epoch(),
                     std::bind_front(was_given_up, std::ref(ledger_)));
    const auto fewer = without_voters_hosts(*nodes, inputs.voters(), *queue, book.loans());
    const Planners planners = planning_large_jobs();
    const auto allocate_among = [&](const Nodes& some) {
      return allocate(*queue, book.loans(), some, inputs.full_disks(), tenure.holder, wall_now(),
                      silent, verdicts, disk_used, planners);
    };
    const Loans loans =
        commits.cluster_is_closed()
            ? allocate_while_closed(*queue, book.loans(), *nodes, wall_now(), silent)
            : spare_wanted_nodes(wanted_for_planning(), *queue, fewer ? *fewer : *nodes,
                                 book.loans(), wall_now(), allocate_among);
    if (const auto change = book.change_to(loans, Clock::now().time_since_epoch())) {
      const Outcome outcome = ledger_.commit_or_throw(*change);
      if (!outcome.committed()) return;
      book.committed(outcome.revision);
    }
    try {
      publish(verdicts, *nodes, ledger_);
    } catch (const Unavailable& error) {
      spdlog::debug("publishing the nodes' health: {}", error.what());
    }
    const std::lock_guard lock(mutex_);
    if (!submissions_) submissions_.emplace();
    submissions_->observe(*nodes, *queue, loans, inputs.full_disks(),
                          Clock::now().time_since_epoch());
  }
}

}  // namespace harrow::schedule
