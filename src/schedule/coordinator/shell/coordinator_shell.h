// Runs one job's Coordinator on this node, and gives it the clock and the I/O that it lacks. Events
// reach it under one lock, which is never held during I/O. One thread sends it ticks, another
// commits its transactions, and a third looks for holders that are away.
//
// A *duty* is the ledger key by which the allocator tells a node to coordinate a job. It holds a
// copy of the job's loan.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "schedule/coordinator/shell/message_sender.h"
#include "schedule/follower.h"

namespace harrow::schedule {

// Commits a coordinator's write, but no result that lies on a drained node. Throws for that, and
// the result is then put together and stored anew.
Outcome commit_unless_drained(Ledger& ledger, const JobId& job, Transaction transaction);

class CoordinatorShell {
 public:
  CoordinatorShell(const NodeParts& parts, MessageSender& sender, JobId job,
                   const Versioned<Loan>& duty);

  // Whether `duty` is the placement that this shell was made for.
  bool serves(const Versioned<Loan>& duty) const;

  void on_duty(const Versioned<Loan>& duty);
  Order on_report(const Report& report);
  bool on_save_request(const SaveRequest& request);
  void on_unreachable(const Message& message, SendFailure failure);

  // Dismisses its gangs, and lets its threads end. Does not wait for them.
  void relieve();
  bool has_stopped() const { return stopped_; }
  void join() { writer_.join(); }

 private:
  struct Asking {
    std::atomic<bool> is_under_way = false;
    std::jthread thread;
  };

  void work(std::stop_token stop);
  bool take_office(std::stop_token stop);
  void write_until_over(std::stop_token stop);
  Healths ask_for_shards(const std::vector<Manifest>& manifests, std::stop_token stop) const;
  void keep_time(std::stop_token stop);
  void look_for_holders(std::stop_token stop);
  void keep_asking_for_plan(Asking& asking);
  void ask_for_plan(const AskForPlan& request, std::stop_token stop);

  // Gives the coordinator an event, if there is one, and carries out its actions.
  void handle(const std::function<void(Coordinator&, Seconds now)>& event);

  const NodeParts& parts_;
  MessageSender& sender_;
  const JobId job_;
  const Revision duty_created_;
  const std::uint64_t placement_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Versioned<Loan> duty_;
  std::optional<Coordinator> coordinator_;
  std::optional<Transaction> write_;
  std::vector<Manifest> to_ask_for_;
  std::atomic<bool> stopped_ = false;
  std::jthread writer_;
};

}  // namespace harrow::schedule
