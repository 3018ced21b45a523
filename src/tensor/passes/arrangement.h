// Which modes go in a tile pass's lanes, and how a tensor is laid out between two passes.
//
// A row moves fastest when its lanes are one cache line of the tensor. But a pass cannot have a
// mode in its lanes that one of its steps touches, so the lanes must change from time to time. That
// is cheap if the tensor's innermost modes are all in the tile, since whole squares of rows and
// lanes can then be transposed (simd/copy.inc). It is slow if those modes are a mixture. The
// choices here avoid mixtures. They affect the speed alone.
#pragma once

#include "tensor/loops.h"
#include "tensor/passes/pass_plan.h"
#include "tensor/simd/simd.h"

namespace harrow {

// The modes of a pass's operands, in the order in which it first meets them.
Modes touched_by(const PassPlan& plan);

// The last modes of `order`, as many as fill the lanes evenly or at least several times.
Modes lane_modes(const Modes& order, std::uint64_t lanes);

// `modes`, with those of `last` moved to the end in their own order.
Modes ending_with(const Modes& modes, const Modes& last);

// The last modes, as few as have `elements` between them.
Modes innermost(const Modes& modes, std::uint64_t elements);

// The modes that vary within a cache line.
Modes line_modes(const Layout& layout, ElementType type);

// The spectators that stay outside the tile, in the order of the loops over them: consecutive
// choices of their digits make the lanes of a tile. The other spectators ride along in the tile, to
// fill whole cache lines and to make a small tile worth starting. A panel pass takes in none.
Modes outer_spectators(const PassPlan& plan, const Layout& input, const Layout& output,
                       RowForm form);

// In cycles, roughly: see copy_cost.h. `output` is null if the pass may write what suits it.
double cost_of_copies(const PassPlan& plan, const Layout& input, const Layout* output);

// The layout in which `writer` should leave its output for `reader`. `last_output` is the layout
// that the reader must write, or null if that is still open.
Layout layout_between(const Layout& input, const PassPlan& writer, const PassPlan& reader,
                      const Layout* last_output);

}  // namespace harrow
