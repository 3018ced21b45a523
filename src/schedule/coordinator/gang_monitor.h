// Watches a job's gangs for members that have failed without saying so.
//
// Progress is the test. A gang that hardly gets on, or saves nothing, may have a member whose link
// is bad but not cut. It may as well be reading a large checkpoint, or share a busy host. So the
// suspicion only has its links tested, which disturbs nothing, and a member is blamed only on that
// evidence. Those that the job then excludes are its report to allocator/health.h.
#pragma once

#include "schedule/coordinator/saved_work.h"

namespace harrow::schedule {

class GangMonitor {
 public:
  GangMonitor(CoordinatedJob& job, const SavedWork& saved) : job_(job), saved_(saved) {}

  // At each tick. If so, the members to blame are marked as lost or failed.
  bool has_failed(Gang& gang);
  // Likewise, when this member reports it.
  bool has_failed_for_slow_disk(const Gang& gang, GangMember& member);

  // If one is due. The gang's members hear of it in their orders.
  void start_a_link_test();
  void note_link_test(Gang& gang, Rank rank, const LinkTest& test);

  // The nodes to ask for in place of members that hinder it.
  std::size_t replacements_wanted(const Gang& gang) const;
  std::string hindrance() const;

 private:
  bool saves_for_a_departure(const Gang& gang) const;
  bool has_silent_member(Gang& gang) const;
  bool has_holdout(Gang& gang);
  bool has_overrunner(Gang& gang);
  bool has_slow_restorer(Gang& gang);
  bool has_full_disk(Gang& gang) const;
  bool has_bad_link(Gang& gang);
  void take_pace(Gang& gang);
  double least_pace() const;
  std::vector<Rank> members_that_delay_resuming(const Gang& gang) const;
  std::size_t members_worth_dropping(const Gang& gang) const;

  CoordinatedJob& job_;
  const SavedWork& saved_;
  unsigned holdouts_ = 0;
  unsigned overruns_ = 0;
  Seconds link_test_due_{};
};

}  // namespace harrow::schedule
