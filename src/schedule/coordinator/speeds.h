// Finds stragglers. Over each *spell* of about a second, it takes every member's time for a flop,
// and divides it by that of a *sound* member: one that a third of the gang outruns. The quotient is
// the node's *slowness*.
//
// A node is judged slow only when three spells in a row agree, so that bad luck on a busy host
// moves no blocks. For example, spells of 2.1, 1.0 and 2.3 change nothing, while 2.1, 1.9 and 2.3
// give it their median, 2.1.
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
