// Decides what is worth doing about slow members and gangs.
//
// A gang with a slow member is formed anew, with a spare in its place or with fewer blocks for it,
// once that saves more time than it costs. A gang that lags when no range is left to hand out, or
// is late to resume, gets a duplicate: see duplicates.cc.
#pragma once

#include "schedule/coordinator/saved_work.h"

namespace harrow::schedule {

class Stragglers {
 public:
  Stragglers(const CoordinatedJob& job, const SavedWork& saved) : job_(job), saved_(saved) {}

  std::size_t count_slow_members(const Gang& gang) const;
  std::size_t spares_worth_asking_for(const Gang& gang) const;
  bool should_rebalance(Gang& gang, std::span<const Borrowed> spares);
  // For the job's status: a slow member that costs its gang much, and has not been got round.
  std::string hindrance() const;

  void note_pace(Gang& gang);  // When it has finished a range.
  std::vector<Epoch> laggards(Seconds pace = {}) const;
  bool worth_racing(const Gang& gang) const;

 private:
  bool worth_rebalancing(const Gang& gang, std::span<const Borrowed> spares) const;
  bool worth_changing_to(const Gang& gang, const std::vector<MemberCapacity>& capacities) const;
  std::uint64_t invariant_steps_at_stake(const Gang& gang) const;
  void log_slow_members(const Gang& gang) const;
  bool worth_duplicating(const Gang& gang, Seconds pace) const;

  const CoordinatedJob& job_;
  const SavedWork& saved_;
  unsigned times_rebalanced_ = 0;
  std::deque<Seconds> paces_;  // For a step, in the latest ranges to finish.
  Seconds usual_pace_{};
};

}  // namespace harrow::schedule
