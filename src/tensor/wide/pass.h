// What both kinds of wide pass share: the scales of their steps, the second attempt after a faint
// step, and the running estimate. A subclass does the arithmetic.
//
// In each step one factor is in the lanes, at the run's level, and the other is a matrix. The
// matrix counts as being at the level of 1, so the step's output is at the run's level again.
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/passes/pass.h"
#include "tensor/wide/step.h"

namespace harrow::wide {

class WidePass : public Pass {
 public:
  Magnitude execute(const PassData& data, Workers& workers) const final;

 protected:
  // A tensor as a step is to read it.
  struct Factor {
    std::vector<Stored> parts;
    Magnitude magnitude;
  };

  struct Attempt {
    Factor input;
    std::vector<Factor> operands;
    std::vector<Stored> output;
    std::vector<std::int64_t> boosts_log2;  // By which each step enlarges its output.
    Row* scratch = nullptr;
    Dither dither;

    double scale_of(std::size_t step) const {
      return power_of_two(boosts_log2[step] - kMatrixLevelLog2);
    }
  };

  // What a step has seen: the squares of its factors and of their products, and its output.
  struct Seen {
    double input = 0, operand = 0, terms = 0;
    Extent output;
    bool underflowed = false;
  };

  virtual std::vector<Seen> compute(const Attempt& attempt, Workers& workers) const = 0;

  std::vector<ProductShape> shapes_;  // By step. The running tensor has the rows.
  bool input_is_matrix_ = false;      // Only in a pass of one step.

 private:
  static Factor factor_of(std::span<const Part> parts, const Magnitude& whole, bool is_matrix);
};

// The order in which to go through modes that no step touches. Its last ones, which make the lanes,
// are the input's innermost, and the output's innermost come next, so both move in whole lines.
Modes in_lane_order(const Modes& spectators, const Layout& input, const Layout& output);

}  // namespace harrow::wide
