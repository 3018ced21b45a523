#include "worker/saving_turn.h"

#include "base/deadline.h"
#include "schedule/tunables.h"
#include "store/capture_store.h"
#include "store/tunables.h"

namespace harrow::schedule {

store::DiskQueue::Turn& SavingTurn::take(Bytes capture_size, const std::stop_token& stop) {
  store::DiskQueue::Turn& turn = turn_.emplace(disk_.queue("saves"), store::kSavingPace,
                                               std::max(shard_bytes(capture_size), MiB), stop);
  spills_from_ = deadline_after(turn.has_waited() ? store::kSavingPace.lapse : Seconds{});
  return turn;
}

bool SavingTurn::admit() {
  const Clock::time_point now = Clock::now();
  if (cached_ || now >= spills_from_.load() || store::is_quick(disk_)) return true;
  if (Clock::time_point first{}; !first_refusal_.compare_exchange_strong(first, now)) {
    held_up_ = now - first;
  }
  std::this_thread::sleep_for(kStepSampleInterval);
  return false;
}

}  // namespace harrow::schedule
