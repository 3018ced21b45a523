// Sweeps, found from the graph alone: a list of the tensors whose cuts are all narrow.
// arrangement.h says which contraction tree a list stands for.
//
// A beam search (beam.h) carries a front forward, but sees only a few steps ahead. It does well
// where the network keeps its width or narrows. Where it widens, behind a neck or a hole, the front
// spreads as an arc, which is up to twice as long as a row. So the search works outwards from cuts:
//
// 1. Kets are merged with their bras, and the first list is breadth first from a far end.
// 2. The narrowest cut near its middle is found by maximum flow, and beams go from it to both ends.
// 3. The dearest step is repaired, again and again. A cut is chosen on the hill around it, beams
//    go outwards from that cut, and the list keeps as much of each as makes it cheaper.
//
//        width    ____/\__________              A strip with a neck, swept from the left. A cut
//                     |  \                      at x is a row. The beam that goes left from there
//        ______   ___/    x                     runs downhill into the neck, and the arc is gone.
//              \_/
//
// In a wide room between two necks the list may have no good cut at all. So every other repair
// first draws the room (drawing.h), and lists its tensors along a straight line.
#pragma once

#include <vector>

#include "plan/order/beam.h"
#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/simplify.h"

namespace harrow::order {

class Sweep {
 public:
  // Tensors wider than `fitting` are avoided even at the cost of work. `random` and `effort` must
  // outlive the sweep.
  Sweep(const Graph& graph, double fitting, Random& random, Effort& effort);

  // Stages 2 and 3. `scale` is 1 at first, and multiplies the beams' widths and the repairs.
  void improve(std::size_t scale);

  SsaPath path() const;

 private:
  // Places [begin, end) of the list.
  struct Stretch {
    std::size_t begin = 0;
    std::size_t end = 0;

    std::size_t size() const { return end - begin; }
    // Between these shares of it.
    Stretch part(double from, double to) const;
  };

  void repair_dearest_steps(std::size_t scale);
  void repair(std::size_t place);
  Stretch hill_around(std::size_t place);
  Tensors drawn_order(Stretch region);
  void search_outwards(Tensors order, Stretch window, std::size_t patience);
  Tensors search_onwards(const Tensors& order, const BeamSettings& settings, bool backwards);
  double cost_of(const Tensors& order, bool backwards = false);
  void keep_if_cheaper(Tensors order);

  const Simplified merged_;
  const Graph closed_;  // Its core, with the outputs.
  const Shortcuts shortcuts_;
  const double fitting_;
  Random& random_;
  Effort& effort_;
  std::size_t beam_states_ = 1;
  Tensors order_;
  double cost_;  // Of `order_`.
};

}  // namespace harrow::order
