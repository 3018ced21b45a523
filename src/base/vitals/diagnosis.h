// Whether a process is fit for work, from successive looks at its threads. It does no I/O and reads
// no clock. A thread is *stuck* at a look if it is stopped or held by a disk; or, on duty, if it
// has slept since the last look without Waiting. It is hung once, since its last beat, it has been
// stuck for kHungAfter longer than not. For a thread that is not on duty, to run at all is a beat.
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

  // Whether a thread on duty would be hung, were its disk held to the pace of a sound one.
  bool disk_crawls() const;

 private:
  // How long a thread has been stuck, on balance, since it last got somewhere.
  struct Arrears {
    Seconds time{};
    Bytes file_bytes_then = 0;

    void add(const ThreadSample& before, const ThreadSample& after, Seconds elapsed, Bytes enough);
  };

  struct History {
    ThreadSample last;
    Seconds cpu_at_beat{};
    Arrears hang;
    Arrears crawl;
  };

  static History continued(History history, const ThreadSample& thread, Seconds elapsed);
  std::string find_hang() const;
  void conclude(const std::string& hang, Seconds now);

  std::map<pid_t, History> histories_;
  Seconds looked_at_{};
  std::string ailment_;
  std::optional<Seconds> last_hung_at_;
  Seconds probation_{};
};

}  // namespace harrow::vitals
