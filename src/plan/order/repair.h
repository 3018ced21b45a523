// Improves a sweep's tree where it is dearest: a large neighbourhood search.
//
// A repair takes the hill around the dearest step (hill.h), arranges that as a small network of its
// own (arranger.h), and puts the new steps in place of the old if they are cheaper. A step's cost
// doubles with each bit of width, so a front that has gone wrong anywhere has the dearest steps,
// and the effort goes there.
#pragma once

#include <cstddef>

#include "plan/order/arrangement.h"
#include "plan/order/effort.h"
#include "plan/order/random.h"
#include "plan/order/shortcuts.h"
#include "plan/order/tree.h"

namespace harrow::order {

// Goes on until several repairs in a row have failed. `scale` is 1 at first; a larger one allows
// more failures, wider beams and larger hills. The tree must not be sliced.
void repair_tree(Tree& tree, const Shortcuts& shortcuts, Room room, std::size_t scale,
                 Random& random, Effort& effort);

}  // namespace harrow::order
