// The last touch to a program: the order of the modes within the pieces that pass from one phase
// to the next. It decides only how fast tiles are copied, so the search for a layout leaves it out.
#pragma once

#include "plan/program.h"

namespace harrow::layout {

void order_pieces(Program& program);

}  // namespace harrow::layout
