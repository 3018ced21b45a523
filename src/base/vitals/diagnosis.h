// Whether a process is fit for work, from successive looks at its threads. It does no I/O and reads
// no clock. A thread is hung when, at every look for kHungAfter, it was
//
//   stopped, or held by a disk, and had not run;
//   on duty, and stopped or held with no beat, however often it ran; or
//   on duty, and asleep without Waiting, and had not run.
//
// So is one that has spent more processor time without a beat than its duty allows. A thread that
// could run is never hung for want of a processor, and a long step is never hung for its length.
#pragma once

#include "base/vitals/threads.h"

namespace harrow::vitals {

class Diagnosis {
 public:
  // Every kLookInterval.
  void look(const std::vector<ThreadSample>& threads, Seconds now);

  // Empty if the process is fit. It stays unfit for a while after a hang has ended.
  const std::string& ailment() const { return ailment_; }

 private:
  struct History {
    ThreadSample last;
    Seconds stuck_for{};
    Seconds cpu_at_beat{};
  };

  static History continued(const History& history, const ThreadSample& thread, Seconds elapsed);
  static std::string hang_of(const History& history);
  void conclude(const std::string& hang, Seconds now);

  std::map<pid_t, History> histories_;
  Seconds looked_at_{};
  std::string ailment_;
  std::optional<Seconds> last_hung_at_;
  Seconds probation_{};
};

}  // namespace harrow::vitals
