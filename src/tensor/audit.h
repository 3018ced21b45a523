// Audits find a processor that miscalculates, for a small share of the work that they guard.
//
// A *signature* is the sum of a tensor's elements, each times a product of random weights, one for
// each mode. That of a run's output can also be had from its input, by a *shadow* of the run in
// which each mode is summed with its weights as soon as no later step needs it. The shadow's tensor
// shrinks with nearly every step, so it is cheap. Matrix products are audited by Freivalds' test.
#pragma once

#include <optional>
#include <vector>

#include "tensor/loops.h"
#include "tensor/matrix_product.h"
#include "tensor/run.h"

namespace harrow {

// Both numbers are in units of 2^exp2.
struct Signature {
  Complex sum;
  double slack = 0;  // What rounding may have changed it by.
  std::int64_t exp2 = 0;
};

Signature operator+(const Signature& first, const Signature& second);
Signature operator-(const Signature& first, const Signature& second);
bool agree(const Signature& first, const Signature& second);

// Only for runs in doubles.
class RunAudit {
 public:
  RunAudit(const RunShape& shape, unsigned threads);

  // What the output's signature must be. The arguments are those of Run::execute(), which must come
  // afterwards. None if the workspace is too small for the shadow.
  std::optional<Signature> expect(std::span<const Part> input, std::span<const Part> operands,
                                  std::span<std::byte> workspace, Workers& workers) const;

  Signature sign(std::span<const Part> output) const;

  bool fits(Bytes workspace) const;
  double weighted_multiply_adds() const { return weighted_multiply_adds_; }  // As in RunCost.
  Bytes table_bytes() const;

 private:
  // An operand of the shadow: one of the run's, or else ones, times the weights of some modes.
  struct Operand {
    std::optional<std::size_t> step;
    Loops loops;                  // Over the source, the target and the weights.
    std::vector<double> weights;  // With none, it is the run's operand as it is.
    std::uint64_t elements = 0;
  };

  void add_step(const RunStep& step, std::optional<std::size_t> number, const Modes& closed,
                const Modes& fresh, RunShape& shadow);
  void close(Modes modes, RunShape& shadow);

  ElementType element_;
  Bytes input_bytes_;
  Bytes workspace_bytes_ = 0;
  double weighted_multiply_adds_ = 0;
  std::vector<Operand> operands_;
  std::uint64_t operand_elements_ = 0;
  std::optional<Run> shadow_;
  Modes outer_;                      // The output's modes that choose a row.
  std::vector<double> row_weights_;  // Of its other modes.
};

// Of the sum that add_product() adds to, and of what it will add.
Signature sign_sum(const ProductShape& shape, const Part& sum);
Signature sign_product(const ProductShape& shape, const Part& left, const Part& right);

}  // namespace harrow
