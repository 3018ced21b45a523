// The passes that begin and end a run on a symmetric tensor. They only copy: between a block and its
// pieces (shape.h), or between the allowed entries and a dense array.
#pragma once

#include "tensor/passes/pass.h"
#include "tensor/sectors/trellis.h"

namespace harrow::sectors {

enum class Direction { kToBlock, kFromBlock };

class CopyingPass : public Pass {
 public:
  Magnitude execute(const PassData& data, Workers& workers) const final;

 protected:
  // Each of the output's parts has `part_elements`.
  CopyingPass(Direction direction, std::uint64_t part_elements) : direction_(direction), part_elements_(part_elements) {}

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
  PiecePass(const ChargeTable& charges, const SectorTensor& tensor, const Cut& block_cut, const Cut& cut,
            Direction direction, std::uint64_t piece_elements, unsigned threads);

  Bytes table_bytes() const override;

 private:
  // What follows one state of the levels before the cut. That depends only on its charge.
  struct Slab {
    std::vector<std::uint32_t> runs;  // By sector of the cut legs: the elements after each state.
    bool one_sector = false;  // Whether only one of those is not zero.
    std::uint64_t in_block = 0, in_piece = 0;
  };

  template <class T, Direction kDirection>
  class Copier;

  unsigned tasks() const override { return threads_; }
  void copy(const PassData& data, unsigned task) const override;

  std::uint32_t parts_;
  std::uint64_t piece_elements_;
  unsigned threads_;
  Sectors sectors_;                         // Of the cut legs.
  std::vector<std::uint16_t> sector_of_;    // By their state, if any slab needs it.
  std::size_t outer_levels_ = 0;
  Trellis outer_;                           // Of those, and then one whose values are the slabs.
  std::vector<Slab> slabs_;
};

class DensePass : public CopyingPass {
 public:
  DensePass(const ChargeTable& charges, const SectorTensor& tensor, std::vector<std::uint32_t> strides,
            Direction direction, std::uint64_t dense_elements);

  Bytes table_bytes() const override { return sizeof(*this) + trellis_.heap_bytes(); }

 private:
  void copy(const PassData& data, unsigned task) const override;

  Trellis trellis_;
  std::vector<std::uint32_t> strides_;
};

}  // namespace harrow::sectors
