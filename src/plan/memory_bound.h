// The most memory that any member of a gang needs, at any moment of a program.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "plan/block_map.h"
#include "plan/program.h"
#include "plan/run_costs.h"

namespace harrow {

// What the executor needs of the pool's allocated part, counting each piece rounded up to
// kGrainElements. With n(v) = ceil(blocks of v * share), and besides all other live blocked
// values (a kept invariant input is one of those, and then counts as `in` = 0):
//
//   Load      n(result) * block
//   Phase     max(n(phase) * max(in, out), n(result) * block of result) + window
//             where `in` and `out` are a block before and after the run. The window is `out` for
//             each of the blocks at once when there is an exchange, else 0.
//             Gathering needs n(phase) * max(in, out).
//   Gradient  n(phase) * max(in + the adjoint that it reads, the adjoint that it makes)
//   Multiply  all three values, and its window, but no less than a round needs at once
struct BlockedBytes {
  Bytes worked = 0;      // The operation's own input and result.
  Bytes waiting = 0;     // Values that later operations use.
  Bytes in_transit = 0;  // An exchange's window, or a multiply's.

  Bytes total() const { return worked + waiting + in_transit; }
};

struct MemoryBound {
  // The pool. Its allocated part is as large as the worst operation needs.
  std::size_t worst_operation = 0;
  BlockedBytes blocked;
  Bytes replicated = 0;
  Bytes workspace = 0;

  // Outside the pool.
  Bytes plan = 0;
  Bytes piece_records = 0;
  Bytes packing = 0;  // Of matrix products.
  Bytes process = 0;  // Threads, the node's other duties, tables and checkpoint buffers.

  // What `process` allows a checkpoint: see execute/capture_image.h.
  unsigned large_streams = 0;
  std::uint64_t pinned_pieces = 0;

  // A gang of one has nearly all that again for each further slice that it runs at once.
  Bytes further_slices = 0;

  Bytes pool() const { return blocked.total() + replicated + workspace; }
  Bytes total() const { return pool() + plan + piece_records + packing + process + further_slices; }
};

// Of one member. Its total never shrinks as the share grows.
MemoryBound bound_memory(const Program& program, BlockShare block_share);

// Of each member of an even gang.
inline MemoryBound bound_memory(const Program& program, Rank gang_size) {
  return bound_memory(program, BlockShare{1, gang_size});
}

// By operation. The rest of the bound is the same throughout.
std::vector<BlockedBytes> blocked_memory_over_time(const Program& program, Rank gang_size);

// The part of MemoryBound::process that every program has.
Bytes fixed_overhead(unsigned threads);

// For a member with these blocks. Zero stands for one with small buffers.
unsigned count_large_streams(Bytes blocks, unsigned threads);

// The least workspace that serves a program on its `threads`.
std::uint64_t needed_workspace(const Program& program);
std::uint64_t needed_workspace(const Program& program, RunCosts& runs);

// The part of a node's cap that a gang may use. The rest is for planning and uploads meanwhile.
Bytes gang_allowance(Bytes cap);

}  // namespace harrow
