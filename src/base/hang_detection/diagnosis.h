// Whether a process is fit for work, from successive looks at its threads. It does no I/O and reads
// no clock. A thread is *stuck* at a look if it is stopped or held by a disk; or, watched, if it
// has slept since the last look without Waiting. It is hung once, since its last beat, it has been
// stuck for kHungAfter longer than not. For a thread that is not watched, to run at all is a beat.
//
// So is one that has spent more processor time without a beat than its WatchedThread allows. A
// thread that could run is never hung for want of a processor, and a long step is never hung for
// its length.
#pragma once

#include "base/hang_detection/symptoms.h"
#include "base/hang_detection/threads.h"
#include "base/hang_detection/tunables.h"

namespace harrow::hang_detection {

class Diagnosis {
 public:
  // Every kLookInterval.
  void look(const std::vector<ThreadSample>& threads, Seconds now);

  // Empty if the process is fit. It stays unfit for a while after a hang has ended.
  const std::string& ailment() const { return ailment_; }

  Symptoms symptoms() const;

 private:
  // The time that a thread has lost, on balance, since it last got somewhere.
  struct LostTime {
    Bytes enough = 0;  // Moving this much to or from files clears them.
    Seconds most = kHungAfter;
    Seconds time{};
    Bytes file_bytes_then = 0;

    void add(Seconds change, Bytes file_bytes);
    void clear(Bytes file_bytes);
  };

  struct History {
    ThreadSample last;
    LostTime hang{kLeastBytes};
    LostTime crawl{kLeastBytesOfASoundDisk};
    LostTime spin{kLeastBytes, Seconds::max()};

    bool computes() const { return last.pulse && last.pulse->computes; }
    Seconds excess_cpu()
        const;  // Over what its WatchedThread allows. Negative if it is within that.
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

}  // namespace harrow::hang_detection
