// The passes that begin and end a run on a symmetric tensor. They only copy: between a block and
// its pieces (shape.h), or between the allowed entries and a dense array.
#pragma once

#include "tensor/passes/pass.h"
#include "tensor/sectors/tile_moves.h"

namespace harrow::sectors {

enum class Direction { kToBlock, kFromBlock };

class CopyingPass : public Pass {
 public:
  Magnitude execute(const PassData& data, Workers& workers) const final;

  // That it takes beside its tables while it copies a block.
  virtual Bytes block_bytes() const { return 0; }

 protected:
  // Each of the output's parts has `part_elements`.
  CopyingPass(Direction direction, std::uint64_t part_elements)
      : direction_(direction), part_elements_(part_elements) {}

  bool to_block() const { return direction_ == Direction::kToBlock; }

  const Direction direction_;
  const std::uint64_t part_elements_;

 private:
  virtual unsigned tasks() const { return 1; }
  // Towards the block it scales to the source's exponent. From the block it changes no number.
  virtual void copy(const PassData& data, unsigned task) const = 0;
};

class PiecePass : public CopyingPass {
 public:
  // The pieces are the parts of the other side, or lie `piece_elements` apart in its only part.
  PiecePass(const ChargeTable& charges, const SectorTensor& tensor, const Cut& block_cut,
            const Cut& cut, Direction direction, std::uint64_t piece_elements, unsigned threads);

  Bytes table_bytes() const override;
  Bytes block_bytes() const override;

 private:
  class Copier;

  std::pair<std::uint32_t, std::uint32_t> pieces_of(unsigned task) const {
    return {parts_ * task / threads_, parts_ * (task + 1) / threads_};
  }
  std::vector<Slab> slabs_for(const Sectors& inner, unsigned task) const;
  unsigned tasks() const override { return threads_; }
  void copy(const PassData& data, unsigned task) const override;

  std::uint32_t parts_;
  std::uint64_t piece_elements_;
  std::size_t outer_levels_ = 0;  // Before the cut.
  Trellis outer_;                 // Of those, and then one whose values are the slabs.
  Sectors slabs_;
  StatesByCharge dealt_;               // The states of the cut legs.
  std::vector<std::uint32_t> owners_;  // The piece of each.
  Sectors inner_;                      // Of the levels after them, but for:
  Level inner_cut_{.values = Sectors(1)};
  ChargeGroup group_;
  unsigned threads_;  // Each has some pieces to itself.
};

class DensePass : public CopyingPass {
 public:
  DensePass(const ChargeTable& charges, const SectorTensor& tensor,
            std::vector<std::uint32_t> strides, Direction direction, std::uint64_t dense_elements);

  Bytes table_bytes() const override { return sizeof(*this) + trellis_.heap_bytes(); }

 private:
  void copy(const PassData& data, unsigned task) const override;

  Trellis trellis_;
  std::vector<std::uint32_t> strides_;
};

// A block outside its run: in the pieces of a cut, or dense with these strides.
struct Packing {
  Cut cut;
  std::optional<std::vector<std::uint32_t>> strides;
  std::uint64_t elements = 0;
};

std::unique_ptr<CopyingPass> copying_pass(const ChargeTable& charges, const SectorTensor& tensor,
                                          const Cut& block_cut, const Packing& packing,
                                          Direction direction, unsigned threads);

}  // namespace harrow::sectors
