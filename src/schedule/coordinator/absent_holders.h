// The checkpoints and committed sums that a job cannot reach, though no holder has said that they
// are gone. They stay in the ledger. The job waits for them briefly, then goes on from what it can
// reach, and goes back to them if their holders return before they are superseded.
//
// None of this is stored: a new coordinator tries the furthest checkpoint, and learns it again.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <variant>

#include "store/capture_store.h"

namespace harrow::schedule {

class AbsentHolders {
 public:
  // A checkpoint, or the sum of a task.
  using Work = std::variant<CheckpointId, std::uint64_t>;

  // A gang that was formed at this time could not read saved work. The first begins the wait.
  void note_failed_read(Seconds formed_at);
  void note_work_saved();
  void stop_waiting() { wait_until_ = Seconds::min(); }
  // Whether the job should hand out no work yet.
  bool waiting(Seconds now) const { return !away_.empty() && now < wait_until_; }

  void add(const Work& work, Seconds now);
  bool contains(const Work& work) const { return away_.contains(work); }
  // Returns whether it was away.
  bool remove(const Work& work) { return away_.erase(work) > 0; }
  std::vector<Work> all() const;

  // What to look for now. Going back costs a gang its unsaved work, so work that has seemed to be
  // back, and still could not be read, is left alone for twice as long each time.
  std::vector<Work> due(Seconds now) const;

 private:
  std::map<Work, Seconds> away_;  // With the time from which to look for each.
  std::map<Work, unsigned> times_away_;
  std::optional<Seconds> wait_until_;
};

}  // namespace harrow::schedule
