#include "schedule/simulation/shell.h"

#include "ledger/jobs/keys.h"

namespace harrow::simulation {

using namespace schedule;

void Timeline::step() {
  const auto next = events_.extract(events_.begin());
  now_ = next.key();
  next.mapped()();
}

void Timeline::advance(Seconds stride) {
  now_ += stride;
  while (!events_.empty() && events_.begin()->first <= now_) {
    events_.extract(events_.begin()).mapped()();
  }
}

CoordinatorShell::CoordinatorShell(const Timeline& timeline, JobId job, Io io)
    : timeline_(timeline), job_(std::move(job)), io_(std::move(io)) {}

bool CoordinatorShell::take_office(Ledger& ledger, const Condition& duty,
                                   CoordinatorSettings settings, LeaseId lease) {
  const std::optional<Claim> claim = claim_job(ledger, job_, duty, lease);
  if (!claim) return false;
  coordinator_ = std::make_shared<Coordinator>(*claim, std::move(settings), timeline_.now());
  return true;
}

void CoordinatorShell::handle(const CoordinatorEvent& event) {
  if (!coordinator_) return;
  event(*coordinator_, timeline_.now());
  Actions actions = coordinator_->take_actions();
  if (coordinator_->over()) coordinator_.reset();
  io_.send(actions.messages);
  for (const Discard& discard : actions.discards) io_.discard(discard);
  if (io_.ask_for_shards && !actions.to_ask_for.empty())
    io_.ask_for_shards(std::exchange(actions.to_ask_for, {}));
  Healths healths;
  for (const Manifest& saved : actions.to_ask_for) healths[saved.id] = CaptureHealth::kWhole;
  if (!healths.empty()) handle([&](Coordinator& it, Seconds now) { it.on_asked(healths, now); });
  if (!actions.write) return;
  io_.commit(std::move(*actions.write),
             [this, writer = std::weak_ptr(coordinator_)](const Outcome& outcome) {
               if (writer.expired()) return;
               handle([&](Coordinator& it, Seconds now) { it.on_written(outcome, now); });
             });
}

Event CoordinatorShell::while_in_office(Event event) const {
  return [coordinator = std::weak_ptr(coordinator_), event = std::move(event)] {
    if (!coordinator.expired()) event();
  };
}

std::vector<Entry> read_queue_entries(Ledger& ledger) {
  std::vector<Entry> entries;
  ledger.scan(job_keys::kQueue, [&](Entry entry) { entries.push_back(std::move(entry)); });
  return entries;
}

Queue decode_queue(const std::vector<Entry>& entries) {
  Queue queue;
  for (const Entry& entry : entries) {
    queue[job_keys::job_in(entry.key, job_keys::kQueue)] = decode<QueueEntry>(entry.value);
  }
  return queue;
}

}  // namespace harrow::simulation
