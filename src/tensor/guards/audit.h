// Audits find a processor that miscalculates, for a small share of the work that they guard.
//
// The signature of a pass's output (fold.h) can also be had from its input. Fold the modes that the
// pass does not touch, and take the small tensor that is left through a *shadow* of the pass, which
// folds each other mode as soon as no later step needs it. For a matrix product that is Freivalds'
// test. They serve only runs in doubles.
#pragma once

#include <optional>
#include <vector>

#include "tensor/guards/fold.h"
#include "tensor/matrix_product.h"
#include "tensor/run.h"

namespace harrow {

class PassAudit {
 public:
  // The shape is that of the pass alone, whose input may lie in the workspace from `input_offset`.
  PassAudit(const RunShape& shape, std::uint64_t input_offset, unsigned threads);

  struct Reading {
    Magnitude magnitude;  // Of the whole input, as is the seal.
    Seal seal;
    Signature of_input;
    Signature of_output;  // What it must be.
  };

  // The arguments are those of Run::execute(), whose workspace it must fit.
  Reading read(std::span<const Part> input, std::span<const Part> operands,
               std::span<std::byte> workspace, Workers& workers) const;

  bool fits(Bytes workspace) const;
  double weighted_multiply_adds() const { return weighted_multiply_adds_; }  // As in RunCost.
  Bytes table_bytes() const;

 private:
  // An operand of the shadow: one of the pass's, or else ones, times the weights of some modes.
  struct Operand {
    std::optional<std::size_t> step;
    Loops loops;                  // Over the source, the target and the weights.
    std::vector<double> weights;  // With none, it is the pass's operand as it is.
    std::uint64_t elements = 0;
  };

  void add_step(const RunStep& step, std::optional<std::size_t> number, const Modes& closed,
                const Modes& fresh, RunShape& shadow);
  void close(Modes modes, RunShape& shadow);
  std::vector<Part> weigh_operands(std::span<const Part> operands, std::byte* free) const;

  ElementType element_;
  Fold untouched_, rest_;
  // Places in the workspace, around the input. If they do not fit it, they are on the heap.
  Bytes folded_at_ = 0, shadow_at_ = 0;
  Bytes folded_bytes_ = 0, shadow_bytes_ = 0;
  double weighted_multiply_adds_ = 0;
  std::vector<Operand> operands_;
  std::uint64_t operand_elements_ = 0;
  std::optional<Run> shadow_;
};

// For the arguments of add_product().
class ProductAudit {
 public:
  explicit ProductAudit(const ProductShape& shape);

  // It serves single precision too.
  std::pair<Signature, Seal> sign_sum(const Part& sum, Workers& workers) const;
  // The seal is that of both factors.
  std::pair<Signature, Seal> sign_product(const Part& left, const Part& right,
                                          Workers& workers) const;

 private:
  ProductShape shape_;
  Fold left_, right_;  // Of one matrix of the batch.
  Fold sum_;
};

}  // namespace harrow
