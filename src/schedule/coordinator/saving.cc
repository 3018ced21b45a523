// When a gang saves: by the clock, to be formed anew, because a member's node is about to stop, or
// for a backup.
#include <algorithm>
#include <ranges>

#include "schedule/coordinator/coordinator.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

// The interval bounds the work that is unsaved, and a gang that waits for its disk adds none.
Seconds Coordinator::checkpoint_interval(const Gang& gang) const {
  const JobCosts& costs = progress_.costs;
  const Seconds gang_time = (costs.computing + costs.waiting + costs.checkpointing) / gang.size();
  Seconds interval = checkpoints_.interval(gang_time, progress_.recoveries, gang.size());
  // A long calm must not hide a stream of failures that has just begun.
  if (const Breaks& lately = progress_.breaks; lately.count > 0) {
    const Seconds stretch = std::chrono::abs(wall_time() - lately.first_at);
    interval = std::min(interval, checkpoints_.interval(stretch, lately.count, gang.size()));
  }
  return interval + gang.held_up;
}

void Coordinator::add_saving(const Gang& gang, Order& order) const {
  // One that seems about to end need not save. But steps say little of the time of a long
  // operation.
  const Seconds until_its_end = now_ - gang.retiring_since + gang.time_left(now_);
  const bool stops = gang.retiring && until_its_end > checkpoints_.regroup_time();
  const bool is_asked = backup_.awaits(gang, now_);
  order.checkpoint_interval = stops ? Seconds{0} : checkpoint_interval(gang);
  if (gang.duplicate) order.checkpoint_interval = Seconds::max();
  if (is_asked) order.checkpoints_wanted = gang.checkpoints + 1;
  order.in_haste = is_asked || (stops && (gang.awaited_since || !gang.leaving.empty()));
  order.without_disk = gang.without_disk;
  order.leaving = gang.leaving;
}

// The others must hear of it before they choose holders for their shards.
void Coordinator::note_leaving(Gang& gang, Rank rank) {
  if (std::ranges::count(gang.leaving, rank) > 0) return;
  gang.leaving.push_back(rank);
  if (gang.leaving.size() > 1) return;
  for (Rank other = 0; other < gang.size(); ++other) {
    if (other != rank) ask_member(gang, other, JoinRequest::Purpose::kReport);
  }
}

bool Coordinator::on_save_request(const SaveRequest& request, Seconds now) {
  now_ = now;
  backup_.renew(request, now);
  const auto is_awaited = [&](const Gang& gang) { return backup_.awaits(gang, now); };
  return std::ranges::none_of(std::views::values(gangs_), is_awaited) &&
         book_.checkpoints_are_committed();
}

}  // namespace harrow::schedule
