// What all passes share that take tiles through several steps: the scaling of the operands, the
// second attempt after an underflow, and the error estimate. A subclass says what the tiles are.
#pragma once

#include "tensor/matrix_product.h"
#include "tensor/passes/pass.h"
#include "tensor/passes/tile_worker.h"

namespace harrow {

// Keeps only the real parts of complex elements, if that is all they have. Returns the type left.
ElementType drop_zero_parts(ElementType type, std::byte* elements, std::uint64_t count);

class FusedPass : public Pass {
 public:
  Magnitude execute(const PassData& data, Workers& workers) const final;

 protected:
  explicit FusedPass(std::uint64_t output_elements) : output_elements_(output_elements) {}

 private:
  // The batch, terms and columns of a step's operand, and how many of its elements are packed.
  virtual ProductShape shape_of(std::size_t step) const = 0;
  virtual std::uint64_t packed_elements(std::size_t step) const = 0;

  // The start of the scratch memory, which is for tiles. The operands are packed after it.
  virtual std::uint64_t rows_of_threads() const = 0;

  // Packs one step's operand, scaled as `packed.magnitude` says. Returns the squares of the matrix
  // that has the most.
  virtual double pack(ElementType type, std::size_t step, const Part& operand,
                      PackedOperand& packed) const = 0;

  virtual TileTally process_tiles(const PassData& data, const PackedOperands& operands, Weigh weigh,
                                  Workers& workers) const = 0;

  void raise_to_level(ElementType type, std::size_t step, const Part& operand, bool is_last,
                      PackedOperand& packed) const;
  PackedOperands pack_all(const PassData& data) const;
  Magnitude magnitude_after(const PassData& data, const PackedOperands& operands,
                            const TileTally& tally) const;

  std::uint64_t output_elements_;
};

}  // namespace harrow
