#include "schedule/allocator/allocator.h"

#include "ledger/live_nodes.h"
#include "schedule/allocator/loan_book.h"
#include "schedule/follower.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// The queue and the live nodes, as the watches last told of them.
class Inputs {
 public:
  explicit Inputs(Ledger& ledger)
      : nodes_(ledger, [this] { announce(nullptr); }),
        follower_(ledger, job_keys::kQueue, [this](const Follower<QueueEntry>::Records& records) {
          auto queue = std::make_shared<Queue>();
          for (const auto& [job, entry] : records) queue->emplace(job, entry.record);
          announce(std::move(queue));
        }) {}

  // Returns at a change, or after a while, since jobs age. Either part is null until it is read.
  std::pair<std::shared_ptr<const Queue>, std::shared_ptr<const Nodes>> next(std::stop_token stop) {
    std::unique_lock lock(mutex_);
    signal_.wait_for(lock, stop, kCampaignInterval, [&] { return changed_; });
    changed_ = false;
    return {queue_, nodes_.snapshot()};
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
};

}  // namespace

Allocator::Allocator(const NodeParts& parts)
    : parts_(parts), thread_([this](std::stop_token stop) { stand(stop); }) {}

void Allocator::stand(std::stop_token stop) {
  do {
    try {
      const auto self = parts_.self();
      if (!self || !parts_.may_allocate()) continue;
      const Tenure tenure = campaign(parts_.ledger, kAllocatorRole, *self);
      if (holds(tenure)) serve(tenure, stop);
    } catch (const Error& error) {
      spdlog::debug("allocator: {}", error.what());
    }
  } while (rest(kCampaignInterval, stop));
}

// Returns at any doubt. Standing again then finds out who holds the role, and reads all afresh.
void Allocator::serve(const Tenure& tenure, std::stop_token stop) {
  // The book before the queue, so that a loan whose job is missing is that of an ended job.
  LoanBook book(parts_.ledger, tenure);
  Inputs inputs(parts_.ledger);
  spdlog::info("allocating, in epoch {}", tenure.epoch);
  while (!stop.stop_requested() && holds(tenure)) {
    const auto [queue, nodes] = inputs.next(stop);
    if (!queue || !nodes) continue;
    const auto change =
        book.change_to(allocate(*queue, book.loans(), *nodes, tenure.holder, wall_now()));
    if (!change) continue;
    const Outcome outcome = parts_.ledger.commit(*change);
    if (!outcome.committed()) return;
    book.committed(outcome.revision);
  }
}

bool Allocator::holds(const Tenure& tenure) const {
  const auto self = parts_.self();
  return self && ref_of(*self) == NodeRef{tenure.holder, tenure.incarnation};
}

}  // namespace harrow::schedule
