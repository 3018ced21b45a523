// The shell in which both simulators run the real scheduler: a simulated clock, and a stand-in for
// schedule/coordinator/shell/coordinator_shell.h that needs no threads.
//
// The simulators differ only in what they put around it. The seeded one (cluster.h) delays and
// loses messages and transactions, to look for broken promises. The forecast (forecast/night.h)
// delivers them at once, to predict how long a night takes.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "schedule/allocator/allocate.h"
#include "schedule/coordinator/coordinator.h"

namespace harrow::simulation {

using Event = std::function<void()>;

// Simulated time, and the events that wait for it. Those of one time run in the order made.
class Timeline {
 public:
  Seconds now() const { return now_; }

  void at(Seconds time, Event event) { events_.emplace(time, std::move(event)); }
  void after(Seconds delay, Event event) { at(now_ + delay, std::move(event)); }

  // Jumps to the next event, and runs it.
  void step();
  // Jumps ahead by `stride`, and only then runs the events that have become due.
  void advance(Seconds stride);

 private:
  Seconds now_{};
  std::multimap<Seconds, Event> events_;
};

// Holds one job's Coordinator while that is in office, and carries out its actions.
class CoordinatorShell {
 public:
  using OnOutcome = std::function<void(const Outcome&)>;
  // What a simulator does in place of the network, the disks and the ledger.
  struct Io {
    std::function<void(const std::vector<schedule::Message>&)> send;
    std::function<void(const schedule::Discard&)> discard;
    std::function<void(Transaction, OnOutcome)> commit;  // It may answer at once, later or never.
    // Likewise, through Coordinator::on_asked. Without it, all shards are there.
    std::function<void(std::vector<schedule::Manifest>)> ask_for_shards;
  };

  CoordinatorShell(const Timeline& timeline, JobId job, Io io);
  CoordinatorShell(const CoordinatorShell&) = delete;

  // Returns false if `duty` does not hold, or the job has ended. Throws Unavailable.
  bool take_office(Ledger& ledger, const Condition& duty, schedule::CoordinatorSettings settings,
                   LeaseId lease = {});
  const JobId& job() const { return job_; }
  bool in_office() const { return coordinator_ != nullptr; }
  // The coordinator vanishes without a word, as when its node dies.
  void crash() { coordinator_.reset(); }

  // Gives the coordinator an event, if there is one in office, and carries out its actions.
  using CoordinatorEvent = std::function<void(schedule::Coordinator&, Seconds now)>;
  void handle(const CoordinatorEvent& event);

  // Wraps `event` so that it does nothing once the present coordinator is gone. The result may
  // outlive this shell.
  Event while_in_office(Event event) const;

 private:
  const Timeline& timeline_;
  const JobId job_;
  const Io io_;
  std::shared_ptr<schedule::Coordinator> coordinator_;  // Others hold only weak pointers.
};

// The allocator's queue, from the ledger's entries under job_keys::kQueue.
std::vector<Entry> read_queue_entries(Ledger& ledger);
schedule::Queue decode_queue(const std::vector<Entry>& entries);

}  // namespace harrow::simulation
