#include "node/accept/marks.h"

#include "base/rest.h"
#include "base/start_thread.h"
#include "ledger/jobs/keys.h"
#include "ledger/tunables.h"

namespace harrow {

Marks::Marks(Ledger& ledger) : ledger_(ledger) {}

bool Marks::set(const LiveNode& self, const std::string& key, const std::string& value,
                std::vector<Put> lasting) {
  std::vector<Put> puts = std::move(lasting);
  puts.push_back({key, value, self.lease});
  const std::string fence = job_keys::marks_fence(self.profile.id);
  while (true) {
    const Outcome outcome = ledger_.commit(
        {.conditions = {modified_at(fence, fence_)}, .puts = puts, .reads = {fence}});
    if (outcome.committed()) return true;
    if (outcome.reads.empty()) return false;
    const Revision seen = revision_of(outcome.reads.front());
    if (std::exchange(fence_, seen) == seen) return false;
  }
}

void Marks::remove(const NodeId& self, const std::string& key) {
  Transaction removal{.puts = {{job_keys::marks_fence(self), ""}}, .deletes = {key}};
  if (const Outcome outcome = ledger_.commit(removal); outcome.committed()) {
    fence_ = outcome.revision;
    return;
  }
  const std::lock_guard lock(mutex_);
  unconfirmed_.push_back(std::move(removal));
  more_.notify_one();
  if (!repeater_.joinable()) {
    repeater_ = start_thread(std::bind_front(&Marks::repeat_removals, this));
  }
}

void Marks::repeat_removals(std::stop_token stop) {
  while (rest(kRetryInterval, stop)) {
    std::unique_lock lock(mutex_);
    if (!more_.wait(lock, stop, [&] { return !unconfirmed_.empty(); })) return;
    const Transaction removal = unconfirmed_.front();
    lock.unlock();
    const bool removed = ledger_.commit(removal).committed();
    lock.lock();
    if (removed) unconfirmed_.pop_front();
  }
}

}  // namespace harrow
