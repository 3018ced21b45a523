// Several wide steps with small operands, on tiles that stay in the cache. A *tile* has every mode
// that the steps touch, and each of its lanes is one choice of the other modes, the spectators.
#pragma once

#include "tensor/run.h"
#include "tensor/wide/pass.h"

namespace harrow::wide {

// How a pass over some steps divides its input, from sizes alone.
struct Tiling {
  Tiling(const Modes& input, std::span<const RunStep> steps, ElementType type);

  bool fits() const;
  // Spectators may join a small tile, up to this many of its rows.
  std::uint64_t most_rows() const { return std::max(rows, kFilledTileRows); }
  std::uint64_t scratch_rows(unsigned threads) const {
    return matrix_rows + 2 * threads * most_rows();
  }

  Modes spectators;
  std::vector<ProductShape> shapes;  // By step.
  std::uint64_t rows = 0;            // The most that a tile has, before or after a step.
  std::uint64_t coefficients = 0;
  std::uint64_t matrix_rows = 0;  // Of scratch memory.
};

// A step as a matrix product: the running tensor has the rows, and the operand the columns.
ProductShape shape_of(const Modes& input, const RunStep& step, ElementType type);

class TilePass : public WidePass {
 public:
  TilePass(std::span<const RunStep> steps, const Tiling& tiling, const Layout& input,
           const Layout& output, unsigned threads);

  Bytes table_bytes() const override;

 private:
  // Over the tile before the step, the operand, and the tile after it.
  struct Step {
    Loops batch, rest, summed, fresh;
  };
  struct Tables;

  std::vector<Seen> compute(const Attempt& attempt, Workers& workers) const override;
  Tables make_tables(const Attempt& attempt, std::vector<Seen>& seen) const;
  void compute_tile(const Attempt& attempt, const Tables& tables, std::uint64_t tile, Row* buffers,
                    std::vector<Seen>& seen) const;

  std::uint64_t parts_;
  Loops spectators_;  // Over the input and the output.
  Loops input_rows_, output_rows_;
  std::vector<Step> steps_;
  std::uint64_t buffer_rows_;
  unsigned threads_;
};

}  // namespace harrow::wide
