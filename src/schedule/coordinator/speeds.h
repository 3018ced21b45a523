// How slow each of a job's nodes is, from the time that it takes over its blocks beside the other
// members of its gang. A node counts as sound until several spells in a row say otherwise, so that
// the luck of a busy host moves nothing.
#pragma once

#include <deque>
#include <map>

#include "schedule/coordinator/gang.h"

namespace harrow::schedule {

class Speeds {
 public:
  // Ends the gang's spell, if it has lasted long enough.
  void measure(Gang& gang, Seconds now);

  // Its time for a piece of work, against a sound node's: 1, or clearly more.
  double slowness(const NodeRef& node) const;
  void set_slowness(const NodeRef& node, double slowness) { nodes_[node] = {slowness}; }

 private:
  struct History {
    double slowness = 1;
    std::deque<double> spells;  // What the latest ones showed.

    void add(double seen, double least_slowness);
  };

  std::map<NodeRef, History> nodes_;
};

}  // namespace harrow::schedule
