// Improves a linear arrangement (arrangement.h) of one network, by searching outwards from a cut.
//
// A beam search (beam.h) carries a front forward, but sees only a few steps ahead. It does well
// where the network keeps its width or narrows. Where it widens, behind a neck or a hole, the front
// spreads as an arc, which is up to twice as long as a row. But the same stretch is easy backwards:
//
//      ---------+  +-------------          From the left, the front leaves the neck as an arc.
//               +--+ \     |               The narrowest cut in a window behind the arc is a row,
//      --->           |    | <--->         and the beam that goes left from that row runs downhill
//               +--+ /     |               into the neck, in straight rows.
//      ---------+  +-------------
//
// In a short room between two necks the list may have no good cut at all. Then it helps to draw the
// room (drawing.h), and to list its tensors along a straight line before looking for a cut.
#pragma once

#include <cstddef>

#include "plan/order/beam.h"
#include "plan/order/random.h"

namespace harrow::order {

// Places [begin, end) of a list.
struct Window {
  std::size_t begin = 0;
  std::size_t end = 0;

  // Between these shares of it.
  Window part(double from, double to) const;
};

// Of a list of so many tensors: one near its middle, and wide enough to straighten a front in.
Window wide_window(std::size_t tensors, Random& random);

class Arranger {
 public:
  // `closed` is from with_output(). All but `room` must outlive it.
  Arranger(const Graph& closed, const Shortcuts& shortcuts, Room room, Random& random,
           Effort& effort);

  // Along that direction of a drawing in which the cuts are narrowest, of a few.
  Tensors drawn_order();

  // Beams of up to so many states go both ways from the narrowest cut in `window`. Each is followed
  // for as long as that pays, and `order` from there on.
  Tensors search_outwards(Tensors order, Window window, std::size_t states);

  double cost_of(const Tensors& order);

 private:
  enum class Direction { kForwards, kBackwards };

  Tensors search_onwards(const Tensors& order, const BeamSettings& settings, Direction direction);
  Tensors with_best_arms(Tensors order);

  const Graph& closed_;
  const Shortcuts& shortcuts_;
  const Room room_;
  Random& random_;
  Effort& effort_;
};

}  // namespace harrow::order
