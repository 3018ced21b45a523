// Finds the stretches of a tree that must run in parts, if its tensors are to fit some room.
//
// A sweep's tensor breathes. Between two rows of a norm with bonds of D it has N elements, and in
// mid-row D^2 N. So keep the tensor from before the row, and go through the row D^2 times, each
// time with the new bond below its first site fixed. Each part then runs on N elements, and makes
// its own share of the next narrow tensor:
//
//      whole:      N --> D^2 N --> D^2 N --> N           at most D^2 N
//
//      in parts:   N -+-> N --> N --> N / D^2 -+-> N     under 3 N: the input, the finished
//                     +-> N --> N --> N / D^2 -+         parts, and the one in hand
//
// That is a slice which spans only a *stretch* of steps. It costs no flops, since the fixed bond is
// in every step of the row. A mode that is fixed may also be summed within the stretch, as is the
// bond that closes a cylinder's ring. The parts are then added up.
//
// Nothing here knows of rows. Each stem is a shortest path over the places between its steps. An
// edge is a step that fits, or a stretch between two narrow places. A stretch fixes one more of the
// modes that arise in it, the one that repeats the least work, until it fits.
#pragma once

#include <optional>
#include <vector>

#include "plan/layout/mode_tree.h"

namespace harrow::parts {

// In elements.
struct Room {
  double gang = 0;  // For the tensors that are live at once.
  double node = 0;  // One member's pool.
};

struct Stretches {
  std::vector<layout::Stretch> all;  // None if the tree seems to fit as it is.
  double growth = 1;                 // Of the work.
  double peak = 0;                   // The most elements that one of them holds.
  double program_bytes = 0;          // That writing out their parts takes, roughly.
};

// None if no stretches would fit the room without multiplying the work by over `most_growth`.
std::optional<Stretches> find_stretches(const layout::ModeTree& tree, Room room,
                                        double most_growth);

}  // namespace harrow::parts
