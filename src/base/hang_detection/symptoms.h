// Troubles that do not yet make a node unfit, but on which the coordinator of its gang may act.
#pragma once

namespace harrow::hang_detection {

struct Symptoms {
  // A thread that computes has lately waited for its disk more than not.
  bool disk_delays_work = false;
  // A watched thread would be hung, were its disk held to the pace of a sound one. Beats do not
  // excuse one that computes: with a step between any two slow calls, its job still crawls.
  bool disk_crawls = false;
  // A thread that computes is past its Allowance. It is hung only kHungAfter later, so that its job
  // hears the cause before the node withdraws.
  bool work_spins = false;
};

}  // namespace harrow::hang_detection
