#include <algorithm>
#include <deque>
#include <numeric>

#include "ledger/tunables.h"
#include "node/backup/errands.h"
#include "node/backup/tunables.h"
#include "store/tunables.h"

namespace harrow::backup {

// A sample is enough to keep a file system busy, and costs the same in any cluster.
std::vector<std::size_t> Dispatcher::refresh_workers() {
  const auto self = parts_.self();
  if (!self) throw Unavailable("this node has lost its place in the cluster");
  std::set<NodeId> ids;
  for (const auto& [id, worker] : workers_) ids.insert(id);
  for (const NodeProfile& node : sample_live_nodes(parts_.ledger)) {
    if (ids.size() < self->profile.memory_cap / kCapPerErrand) ids.insert(node.id);
  }
  std::map<NodeId, Worker> live;
  for (const LiveNode& node : find_live_nodes(parts_.ledger, ids)) {
    const auto known = workers_.find(node.profile.id);
    if (known != workers_.end() && known->second.incarnation == node.incarnation) {
      live.insert(workers_.extract(known));
    } else {
      live[node.profile.id] = {Address::parse(node.profile.address), node.incarnation};
    }
  }
  std::vector<std::size_t> orphans;
  for (const auto& [id, gone] : std::exchange(workers_, std::move(live))) {
    if (gone.task) orphans.push_back(*gone.task);
  }
  refreshed_at_ = Clock::now();
  return orphans;
}

// Nothing if the best are busy. A node that fails at once would otherwise be given every task.
Dispatcher::Worker* Dispatcher::choose_worker(const std::set<Address>& tried) {
  const auto best = std::ranges::min_element(workers_, {}, [&](const auto& one) {
    const Worker& worker = one.second;
    return std::tuple(tried.contains(worker.address), worker.failures >= kTriesOfAFile,
                      !tried.empty() && worker.failures > 0, worker.task.has_value(),
                      worker.errands);
  });
  return best == workers_.end() || best->second.task ? nullptr : &best->second;
}

std::vector<Errand::Reply> Dispatcher::run(const std::vector<Errand::Task>& tasks,
                                           const std::function<void()>& meanwhile) {
  std::vector<Errand::Reply> replies(tasks.size());
  std::map<std::size_t, std::set<Address>> tried;
  std::deque<std::size_t> waiting(tasks.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  for (auto& [id, worker] : workers_) worker.task.reset();  // The last run may have thrown.
  HttpBatch batch(parts_.client, stop_);
  while (!waiting.empty() || batch.in_flight() > 0) {
    if (Clock::now() - refreshed_at_ >= kRenewalInterval) {
      for (const std::size_t task : refresh_workers()) {
        batch.cancel(task);
        waiting.push_back(task);
      }
      meanwhile();
    }
    while (!waiting.empty() && batch.has_room()) {
      const std::size_t task = waiting.front();
      Worker* const worker = choose_worker(tried[task]);
      if (worker == nullptr) break;
      waiting.pop_front();
      worker->task = task;
      ++worker->errands;
      batch.start(task, make_call(worker->address, Errand{folder_.path(), tasks[task]},
                                  store::kLongestTransfer));
    }

    const auto finished = batch.next(kPollPeriod);
    if (!finished) continue;
    const std::size_t task = finished->tag;
    const auto ran_it = [&](const auto& one) { return one.second.task == task; };
    Worker& worker = std::ranges::find_if(workers_, ran_it)->second;
    worker.task.reset();
    tried[task].insert(worker.address);
    const bool is_last_try =
        tried[task].size() >= std::min<std::size_t>(kTriesOfAFile, workers_.size());
    try {
      replies[task] = read_reply<Errand>(finished->result);
      worker.failures = 0;
      if (replies[task].unreadable.empty() || is_last_try) continue;
    } catch (const Refused&) {
      throw;
    } catch (const Error& error) {
      ++worker.failures;
      if (is_last_try) {
        refresh_workers();  // If it is the ledger that fails them all, another try may do.
        throw HttpError(409, "{} nodes in turn failed with one file: {}", tried[task].size(),
                        error.what());
      }
    }
    waiting.push_back(task);
  }
  return replies;
}

}  // namespace harrow::backup
