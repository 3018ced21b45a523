// A program: what a gang does for one slice. It fixes the blocks but not who holds them, so it
// runs on a gang of any size that has the memory. See docs/engine.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "network/network.h"
#include "tensor/modes.h"
#include "tensor/run.h"
#include "tensor/sectors/shape.h"

namespace harrow {

// An index's value is the sum over its modes of digit * stride. Where a size has a large prime
// factor its modes may span a little more than the size; the elements beyond it are zeros.
struct ModeOrigin {
  IndexId index = 0;
  std::uint64_t stride = 0;
};

// Places and pieces are rounded up to this many elements, which fill whole cache lines.
inline constexpr std::uint64_t kGrainElements = 8;

using ValueId = std::uint32_t;

// Where a value lies, and how it outlives its gang. Only a blocked value of a program for
// environments can be other than saved: see backward/remaking.h.
enum class Keeping : std::uint8_t {
  kSaved,   // In memory, and in checkpoints.
  kRemade,  // In memory. A new gang computes it again.
  kOnDisk,  // Likewise, but on its owners' own disks. Only a Copy makes it or reads it.
};

// A tensor that one operation makes and one later operation uses, or several of them in a program
// for environments, a sweep or steps in parts. Sliced modes are on no value.
//
// A replicated value is whole on every member, at a planned place. A blocked value is cut along
// `block_modes`: the block numbered by their digits is held by BlockMap::owner(). Blocks are also
// what lets a gang of one work in place.
struct Value {
  Modes block_modes;              // Empty for a replicated value.
  Modes modes;                    // The layout of the value, or of each block.
  std::uint64_t offset = 0;       // Of a replicated value, in elements.
  std::uint32_t piece_modes = 0;  // Of a blocked value: how many of `modes` choose a piece.
  Keeping keeping = Keeping::kSaved;

  bool blocked() const { return !block_modes.empty(); }
  bool on_disk() const { return keeping == Keeping::kOnDisk; }
};

// Reads a leaf: fixes its sliced modes, takes diagonals, and sums the modes that `result` lacks.
// A blocked result's blocks are in one piece.
struct Load {
  std::uint32_t leaf = 0;
  ValueId result = 0;
  // A run that checks the answer scales each leaf once. So it must not scale the second half of an
  // outer product: see backward/factoring.h.
  bool scaled = true;
};

struct Absorb {
  ValueId operand = 0;      // Replicated.
  Modes summed;             // On both the running tensor and the operand; never block modes.
  bool joins_next = false;  // These two operands have one adjoint: see backward/factoring.h.
};

// A run of steps on each block with no communication, then at most one exchange.
//
// A blocked input has exactly `block_modes`. A replicated one is cut along those that it has; the
// others must come with operands. With no block modes, every member does the whole run, from a
// replicated input to a replicated result.
//
// The result's block modes may differ from the phase's. Those that leave (in the phase's order)
// must lead `result.modes`, and be among its piece modes. So each *piece* of the result's block
// comes from one block of the phase. A replicated result is gathered, and one with the phase's
// block modes needs no exchange.
struct Phase {
  ValueId input = 0;
  Modes block_modes;
  Modes summed_first;  // Modes of the input's layout, summed before the first step.
  std::vector<Absorb> steps;
  ValueId result = 0;
  // If above 1, a member runs up to so many blocks at once, each on one thread and in an equal part
  // of the workspace. Otherwise its threads share each block. See plan/layout/threads.h.
  std::uint32_t blocks_at_once = 1;
};

// A fat step: all three values are blocked, and the operands' blocks are in one piece. A block mode
// of one value is a block mode of each that has the mode. Blocks are laid out as
// left[batch, rows, inner], right[batch, inner, columns], result[batch, rows, columns].
//
// Each result block is computed by its owner, from operand blocks that their owners send. The order
// of the result's block modes thus makes the process grid. To split the inner dimension over the
// grid too, keep some inner block modes on the result, and sum them in the next phase.
struct Multiply {
  ValueId left = 0;
  ValueId right = 0;
  ValueId result = 0;
  // A member works on this many of its consecutive result blocks at once. A *round* is such a group
  // with one choice of the summed block modes.
  std::uint32_t blocks_per_group = 1;
  // Memory for operand blocks that are asked for ahead. A round gets what it needs in any case.
  std::uint64_t window_elements = 0;
};

// The other four are for environments alone: see backward/differentiate.h. A value's *adjoint* is
// the derivative of the network's value by it.

// Fills a replicated value with 1.
struct Ones {
  ValueId result = 0;
};

// A phase backwards: from the adjoint of its result to those of its input and its operands. There
// is no exchange, but the gang adds up the operands' adjoints. backward/gradient_shape.h has the
// layouts.
struct Gradient {
  // The forward phase, except that `result` is read: it is the adjoint, with the phase's block
  // modes. Its `blocks_at_once` are the Gradient's lanes.
  Phase phase;
  // With the phase's block modes. A phase that has some has a blocked input, or else a replicated
  // scalar, whose adjoint is not wanted.
  std::optional<ValueId> input_adjoint;
  std::vector<ValueId> operand_adjoints;  // By step, or pair of joined steps. Replicated.
};

// Adds the adjoint of a leaf, in this slice, to that leaf's environment in the range's sum. If it
// is blocked, its blocks are in one piece. In a sweep it adds a reading, whose number is `leaf`.
struct Collect {
  ValueId adjoint = 0;
  std::uint32_t leaf = 0;
};

// Writes a snapshot to disk, or reads it back. Both values have the same blocks and pieces.
struct Copy {
  ValueId input = 0;
  ValueId result = 0;
};

// For a sweep alone. Each term gives the number conj(input) * matrix * input: see
// tensor/expectation.h. There is no exchange, but the gang adds up the numbers.
struct Observe {
  struct Term {
    ValueId matrix = 0;  // Replicated.
    // They pair up. Columns are modes of the input. A row is its column's own mode where the matrix
    // is diagonal, as it must be in a block mode.
    Modes rows;
    Modes columns;
    ValueId result = 0;
  };
  ValueId input = 0;
  std::vector<Term> terms;
};

// The next two are for steps that run in *parts*, once for each choice of some modes: see
// parts/stretches.h. A part's number is those modes' digits, row-major.

// Copies one part of a replicated value. The result has its other modes, in any order.
struct Take {
  ValueId input = 0;
  Modes fixed;
  std::uint64_t part = 0;
  ValueId result = 0;
};

// Makes one value of all its parts, which have one layout and no later use. The fixed modes lead
// the result's. If it is blocked they are piece modes, so no element moves.
struct Join {
  std::vector<ValueId> parts;
  Modes fixed;
  ValueId result = 0;
};

// For a search for eigenvalues alone: see krylov/product.h. The state and the basis are the only
// values that change after they are made.
struct KrylovStep {
  enum class Stage : std::uint8_t {
    kBegin,  // Makes the state and the basis. It is the one invariant operation.
    kGive,   // Makes `vector`, which the row is to multiply.
    kTake,   // Takes the product as `vector`, and makes the program's result.
  };
  Stage stage = Stage::kBegin;
  ValueId state = 0;           // Replicated. It holds bytes, and only rank 0's count.
  std::vector<ValueId> basis;  // Each is laid out like `vector`.
  ValueId vector = 0;
  ValueId finished = 0;  // Its first byte says whether the search has ended.
};

struct Operation {
  std::variant<Load, Phase, Multiply, Ones, Gradient, Collect, Copy, Observe, Take, Join,
               KrylovStep>
      action;
  std::uint32_t steps = 0;        // Steps of the contraction tree that it completes.
  bool checkpoint_after = false;  // Live data is small here, compared with the neighbourhood.
  // Its result is the same for so many slices in a row, from each multiple of this number, and is
  // made once for those of them in a range. Each period in a slice divides the one before.
  std::uint32_t period = 1;
  // Predicted, for one slice on the plan's gang. It spaces the checkpoints, and weighs progress.
  float seconds = 0;
};

// What a Phase does if its running tensor is symmetric, and stores only its allowed entries. The
// modes of such a value stand for no index: they only count its blocks, its pieces and their
// elements.
struct SectorPhase {
  SectorRunShape shape;
  RunCost cost;                       // Of a block, on one thread.
  std::uint64_t thread_elements = 0;  // Of workspace, for each further one.
  Bytes table_bytes = 0;
  Bytes block_bytes = 0;  // Of further tables, for each block in hand.
  // Only in a program for environments: a block's elements before each step, and after the last.
  std::vector<std::uint64_t> tape;
};

// The leaves [begin, end) of a sweep, which are contracted with all earlier leaves that belong to
// no reading. See sweep/readings.h.
struct Reading {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  bool is_quadratic = false;  // It is then one matrix, between those leaves and their conjugates.
};

// The network is one row of a lattice, whose largest eigenvalues are wanted: see krylov/product.h.
struct Krylov {
  Indices before, after;  // after[k] of one row joins before[k] of the next.
  std::uint32_t eigenvalues = 1;
  std::uint32_t vectors = 0;  // That the basis has, besides the next one. 0: the planner chooses.
  std::uint32_t most_products = 0;  // Likewise.
  bool gives_vectors = false;

  // A guess from physical rows, since nothing tells beforehand: journal/decisions/eigenvalues.md.
  std::uint32_t usual_products() const { return std::min(most_products, 20 + 20 * eigenvalues); }
};

// What a corrected run (plan/certificate.h) holds on a member's heap.
struct CorrectionBytes {
  std::uint64_t shared = 0;
  std::uint64_t per_block = 0;  // For each that the member has in hand.

  bool operator==(const CorrectionBytes&) const = default;
};

struct Program {
  static constexpr std::size_t kFirstFields = 14;

  std::vector<ModeOrigin> origins;  // By mode id.
  Modes modes;                      // By mode id.
  Modes sliced;                     // A slice's number is their digits, row-major. Open ones lead.
  std::vector<Value> values;
  std::vector<Operation> operations;

  // The first operations touch no sliced mode and run once. Their values that later operations use
  // are kept for all slices. With a single slice this is 0.
  std::uint32_t invariant_operations = 0;

  // Has exactly the unsliced modes of the output, in any layout. It is made after the invariant
  // operations.
  ValueId result = 0;

  // The axes of each output after the result. For environments, by leaf, in the order that the user
  // gave them. A sweep has a number for each reading but the last.
  std::vector<Indices> environments;

  // The planned part of the pool: replicated values, then the workspace. The workspace serves every
  // run, and holds at least what needed_workspace() asks for the other operations.
  std::uint64_t replicated_elements = 0;
  std::uint64_t workspace_elements = 0;
  ElementType element = ElementType::kComplex128;
  unsigned threads = 1;  // The most that work on one slice.
  // A gang of one runs up to so many slices side by side, as far as it has the threads. Each has a
  // pool of its own. See execute/batch.h.
  unsigned slices_at_once = 1;
  // For compiled phases and sliced leaves, which are kept from one slice to the next.
  std::uint64_t cache_bytes = 0;

  ChargeTable charges;
  std::map<ValueId, SectorPhase> sector_phases;  // By the value that the phase makes.

  // By the adjoint that the Gradient reads. Each has the forward shape, and its own costs.
  std::map<ValueId, SectorPhase> sector_gradients;

  bool cut_for_one_thread = false;  // As in RunShape.

  std::vector<Reading> readings;  // Of a sweep: at least two. The last is the result.
  std::optional<Krylov> krylov;
  // What a sweep's readings mean to the client that asked for them. It is copied into the result.
  std::vector<double> legend;

  CorrectionBytes correction_bytes;

  // Whether it stores half of each large tensor, which needs every bra to be its ket's conjugate.
  bool is_mirrored() const { return !charges.images.empty(); }

  const SectorPhase* sectors_of_gradient(const Phase& phase) const {
    const auto found = sector_gradients.find(phase.result);
    return found == sector_gradients.end() ? nullptr : &found->second;
  }

  // Null unless such a phase makes the value.
  const SectorPhase* sectors_of(ValueId value) const {
    const auto found = sector_phases.find(value);
    return found == sector_phases.end() ? nullptr : &found->second;
  }

  // That share each of a phase's runs.
  unsigned threads_per_run(const Phase& phase) const {
    return phase.blocks_at_once > 1 ? 1 : threads;
  }
};

}  // namespace harrow
