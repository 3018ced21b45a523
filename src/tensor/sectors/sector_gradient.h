// Compiles what takes a block of a symmetric tensor forward and then backward through a phase, as
// plan/backward/gradient_shape.h describes for dense ones.
//
// An adjoint has the same allowed entries as its tensor, and is stored alike. So a step backward is
// a step too: it sums the legs that were made, makes those that were summed, and takes the
// operand's charges out again.
#pragma once

#include "tensor/sectors/operand_adjoint.h"
#include "tensor/sectors/sector_run.h"

namespace harrow {

struct SectorGradient {
  // To the tensor before each step: from the input's pieces, and then from the one before.
  std::vector<Run> forward;
  std::optional<Run> last_adjoint;  // From its pieces.
  std::vector<Run> backward;        // By step, as is the next.
  std::vector<sectors::OperandAdjoint> operand_adjoints;
  SectorNeeds needs;  // Beside the tape.
};

// `stored` is as for sector_run(), but its output is the result's adjoint. `tape` has the room for
// the tensor before each step, and after the last. Throws TooWideForTiles.
SectorGradient sector_gradient(const ChargeTable& charges, const SectorRunShape& shape,
                               const RunShape& stored, std::span<const std::uint64_t> tape,
                               unsigned threads);

}  // namespace harrow
