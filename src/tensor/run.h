// A run: consecutive steps in which one tensor absorbs others, inside one process.
//
// Every local contraction is a run, from two scalars to a block that absorbs thirty site tensors.
// A Run is compiled from shapes once, and then executed on each block or slice without allocating.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "tensor/magnitude.h"
#include "tensor/modes.h"
#include "tensor/workers.h"

namespace harrow {

// Multiplies by the operand, matching shared modes, then sums over `summed`. A summed mode is on
// both; a shared mode that is not summed stays (a hyper-index).
struct RunStep {
  Modes operand;
  std::vector<std::uint64_t> strides;  // Of the operand's modes, in elements: it may be a view.
  Modes summed;
};

struct RunShape {
  Modes input;
  std::size_t input_part_modes = 0;  // This many leading modes choose the part, not the offset.
  Modes summed_first;                // Modes of the input to sum over before the first step.
  std::vector<RunStep> steps;        // With none, the run only permutes.
  Modes output;                      // The modes that remain, in any order.
  std::size_t output_part_modes = 0;
  ElementType element = ElementType::kComplex128;  // Of the input, the operands and the output.
  bool stages_input = true;                        // Whether the workspace has room for the input.
  // Its threads then give the very bits that one would, though fewer of them may find work.
  bool cut_for_one_thread = false;
};

struct RunCost {
  // Everything that executing needs: tiles, staging, intermediates. At most twice the largest
  // tensor of the run, plus a bounded amount for each thread. In elements of the run's type.
  std::uint64_t workspace_elements = 0;
  double multiply_adds = 0;
  // The time on one core, counted as multiply-adds of complex doubles at zgemm's speed, whatever
  // the run's type, and as elements of its own type that passes over memory read and write.
  double weighted_multiply_adds = 0;
  double elements_moved = 0;
};

// Cheap, for the planner: builds no tables. The same on every processor.
RunCost run_cost(const RunShape& shape, unsigned threads);

// How many of the threads have work, on average.
double busy_threads(const RunShape& shape, unsigned threads);

// How a tile pass divides its input and its output. Each list is in the order of the pass's work.
struct TileModes {
  struct Side {
    Modes chunks, rows;  // Those that choose the chunk within a tile, and the row within a chunk.
  };

  Modes lanes;  // Those that choose the tile, and the lane within it.
  Side input, output;
};

struct PassWatch;

class Run {
 public:
  struct Compiled;

  // Between two passes the running tensor is one part, in the workspace.
  struct Stop {
    std::size_t steps_done = 0;
    Modes layout;
    std::uint64_t offset = 0;  // In elements.
  };
  // It may change the tensor, and use the rest of the workspace.
  using AtStop = std::function<void(std::size_t stop, Part& tensor)>;

  Run(const RunShape& shape, unsigned threads, std::vector<Stop>* stops = nullptr);
  explicit Run(std::unique_ptr<Compiled> compiled);
  Run(Run&&) noexcept;
  ~Run();

  // Offsets in the workspace, in elements, where the caller may, if it likes, put the whole input
  // and the whole output: for when its own memory is scattered or not yet free.
  std::uint64_t input_staging() const;
  std::uint64_t output_staging() const;

  // Null unless that is a tile pass.
  const TileModes* tile_modes(std::size_t pass) const;

  // Heap memory that this object holds. Under 256 KiB, plus a little for each step and part.
  Bytes table_bytes() const;

  // Whether the input is no longer needed when the writing of the output begins.
  bool frees_input_early() const;

  // Input parts may have different exponents. Gives all output parts one magnitude. Leaves the
  // operands unchanged, and the input too unless it is staged. Input and output do not overlap.
  // The output parts need no memory until `before_writing`, if it is given, has returned.
  // Only the blocks of a symmetric tensor differ in shape, and need their number.
  // Each tile pass serves the `watch` as it then is (guards/pass_watch.h).
  // It is fastest if the parts and the workspace start on cache lines.
  void execute(std::span<const Part> input, std::span<const Part> operands, std::span<Part> output,
               std::span<std::byte> workspace, Workers& workers,
               const std::function<void()>& before_writing = {}, std::uint64_t block = 0,
               const AtStop& at_stop = {}, PassWatch* watch = nullptr) const;

 private:
  std::unique_ptr<Compiled> compiled_;
};

}  // namespace harrow
