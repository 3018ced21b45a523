// How much of the compute thread's time on blocks went into waiting for a core. On a crowded host
// that is a matter of luck, and says nothing of the node.
#pragma once

#include "execute/executor.h"

namespace harrow::schedule {

class CoreWaits {
 public:
  // On the compute thread. Returns the total so far: zero if the kernel does not count it.
  Seconds sample(const ExecutionStats& so_far);

 private:
  Seconds running_{};  // These four are as at the last sample.
  Seconds queued_{};
  Seconds computing_{};
  Seconds on_blocks_{};
  Seconds total_{};
};

}  // namespace harrow::schedule
