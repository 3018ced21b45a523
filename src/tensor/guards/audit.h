// Audits find a processor that miscalculates, for a small share of the work that they guard.
//
// The signature of a pass's output (fold.h) can also be had from its input: fold the modes that the
// pass does not touch, and multiply the small tensor that is left by the pass's *shadow*. That is
// what the steps, taken backwards, make of the other modes' weights, and it serves all blocks with
// the same operands. For a matrix product this is Freivalds' test. Audits serve only doubles.
#pragma once

#include <optional>
#include <vector>

#include "tensor/guards/pass_watch.h"
#include "tensor/matrix_product.h"
#include "tensor/run.h"

namespace harrow {

class PassAudit {
 public:
  // The shape is that of the pass alone. A pass with `tiles` reads its input for the audit itself.
  PassAudit(const RunShape& shape, const TileModes* tiles, unsigned threads);

  Bytes shadow_bytes() const { return shadow_bytes_; }
  Bytes room_bytes() const { return room_bytes_; }  // What the next two need.

  // The arguments are those of Run::execute().
  void cast_shadow(std::span<const Part> operands, Part& shadow, std::span<std::byte> room,
                   Workers& workers) const;

  struct Reading {
    Magnitude magnitude;  // Of the whole input, as is the seal.
    Seal seal;
    Signature of_input;
    Signature of_output;  // What it must be.
  };
  Reading read(std::span<const Part> input, const Part& shadow, std::span<std::byte> room,
               Workers& workers) const;
  // After a pass that was watched with a shadow of this magnitude.
  Reading read(const PassWatch& watch, const Magnitude& shadow) const;

  // Of casting the shadow, as in RunCost.
  double weighted_multiply_adds() const { return weighted_multiply_adds_; }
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
                const Modes& fresh, RunShape& forwards);
  void close(Modes modes, RunShape& forwards);
  Signature expected(Complex sum, const Magnitude& input, const Magnitude& shadow) const;
  std::vector<Part> weigh_operands(std::span<const Part> operands, std::byte* free) const;

  ElementType element_;
  std::uint64_t input_elements_;
  std::optional<Fold> untouched_, rest_;  // Unless it has tiles.
  Bytes shadow_bytes_ = 0, room_bytes_ = 0;
  double weighted_multiply_adds_ = 0;
  std::vector<Operand> operands_;
  std::uint64_t operand_elements_ = 0;
  std::optional<Run> backwards_;
};

// For the arguments of add_product().
class ProductAudit {
 public:
  explicit ProductAudit(const ProductShape& shape);

  std::pair<Signature, Seal> sign_sum(const Part& sum, Workers& workers) const;
  // A factor, summed over all but its inner axis. With no batch it serves further products too.
  struct Folded {
    std::vector<Complex> memory;  // For elements of either type.
    Seal seal;
  };
  // The seal is that of both factors.
  std::pair<Signature, Seal> sign_product(const Part& left, const Part& right, Folded& of_left,
                                          Folded& of_right, Workers& workers) const;

 private:
  ProductShape shape_;
  Fold left_, right_;  // Of one matrix of the batch.
  Fold sum_;
};

}  // namespace harrow
