// Troubles that do not yet make a node unfit, but on which the coordinator of its gang may act.
#pragma once

namespace harrow::hang_detection {

struct Symptoms {
  // A thread that computes has lately waited for its disk more than not.
  bool disk_delays_work = false;
  // The disk moves data, but far more slowly than a healthy one, and holds a watched thread up. For
  // a thread that computes, beats do not clear this: even if it completes a step between any two
  // slow calls, its job is far too slow.
  bool disk_crawls = false;
  // A thread that computes is past its Allowance. It is hung only kHungAfter later, so that its job
  // hears the cause before the node withdraws.
  bool work_spins = false;
  // The processor time that such a thread has spent since its last beat, over what it is likely to
  // need at most. Above 1 it may be in a loop that ticks, but its numbers may also just be slow.
  double overrun = 0;
};

}  // namespace harrow::hang_detection
