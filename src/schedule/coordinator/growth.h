// When a job gains by more nodes. Within a task a gang must save and restore to take them in, so it
// grows only in steps that repay that. Between two runs it has nothing to save.
// See journal/decisions/ending-together.md.
#pragma once

#include "schedule/coordinator/saved_work.h"

namespace harrow::schedule {

class Growth {
 public:
  Growth(const CoordinatedJob& job, const SavedWork& saved) : job_(job), saved_(saved) {}

  // What one node would take for a run, at the job's pace so far.
  Seconds run_time() const;
  // Of a gang's task. Zero until it has begun to compute.
  Seconds time_left(const Gang& gang) const;

  // Whether a gang should save, and be formed anew with `size` members.
  bool pays(const Gang& gang, std::size_t size) const;
  // Whether a gang that has just finished its task should make way for a larger one.
  bool pays_between_tasks(const Gang& gang) const;
  // The fewest further nodes that the job would put to work.
  Rank least_step() const;

 private:
  bool pays(const Gang& gang, std::size_t size, Seconds left) const;
  Rank least_step(const Gang& gang) const;
  bool next_task_starts_afresh(const Gang& gang) const;

  const CoordinatedJob& job_;
  const SavedWork& saved_;
};

}  // namespace harrow::schedule
