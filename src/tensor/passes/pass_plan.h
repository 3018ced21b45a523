// Cuts a run into passes, from sizes alone. Both the cost of a run and its tables start from here.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "tensor/matrix_product.h"
#include "tensor/run.h"

namespace harrow {

enum class PassKind {
  kTile,    // Several steps with small operands, on tiles that stay in cache.
  kPanel,   // One step, as a matrix product.
  kDirect,  // One step that is tiny, or has too few rows and columns for SIMD.
};

struct PassPlan {
  PassKind kind = PassKind::kDirect;
  std::span<const RunStep> steps;
  ProductShape first_shape;  // The running tensor has the rows, and the operand the columns.
  bool has_operands = true;  // Otherwise its one step multiplies by ones.
  unsigned threads = 1;
  // Of a tile pass: the rows that its steps need, and the room in each tile.
  std::uint64_t touched_rows = 0, tile_rows = 0;
  std::uint64_t spectators = 0;
  double multiply_adds = 0;
  ProductShape
      panel;  // Of a panel pass: its largest panel. Its rows are counted in groups of lanes.
  std::uint64_t scratch_rows = 0;
  std::uint64_t output_elements = 0;
};

// Turns the modes of the running tensor before a step into those after it.
void apply(const RunStep& step, Modes& modes);

// Passes read and write two buffers in turn, and the first also stages the input.
// It refers to the shape, which must outlive it.
class RunPlan {
 public:
  RunPlan(const RunShape& shape, unsigned threads);

  const std::vector<PassPlan>& passes() const { return passes_; }
  const RunCost& cost() const { return cost_; }

  // Offsets in the workspace, in elements.
  std::uint64_t second_buffer() const { return buffer_room(0); }
  std::uint64_t scratch() const { return buffer_room(0) + buffer_room(1); }

 private:
  void add_pass(std::span<const RunStep> steps);
  std::uint64_t buffer_room(std::size_t buffer) const;

  unsigned threads_;
  unsigned cut_for_;  // The threads that decide the passes, the tiles and the panels.
  ElementType element_;
  Modes modes_;                    // Of the running tensor, after the passes so far.
  std::unique_ptr<RunStep> ones_;  // Stands for `summed_first`, or for a bare permutation.
  std::vector<PassPlan> passes_;
  std::uint64_t buffer_elements_[2] = {};
  RunCost cost_;
};

}  // namespace harrow
