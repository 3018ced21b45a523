// Where the entries of one block of a symmetric tensor lie.
//
// The cut legs are stored outermost. So for each of their states there is one *slab*, which has the
// allowed entries of the other legs in row-major order. Between two passes, a block is the slabs of
// the states that it was dealt. In an exchange two cuts are fixed, and the piece that block i sends
// to block j is
//
//     for each state that i was dealt:  for each state that j was dealt:  a slab.
//
// Passes read and write those slabs in place, so nothing is packed or unpacked. In a norm, each of
// i's states is followed by its image, which no block has computed. The slabs for that are the
// images of the ones that i has computed for the states that j's cut leaves out.
//
// For a state that is its own image, i has computed both an entry and the entry's image, with
// different roundings. It sends their mean, so that the whole tensor is Hermitian again. The next
// cut would otherwise keep a part of their difference, without the terms that cancel it, and that
// part could outgrow the tensor. See journal/decisions/shortcuts.md.
#pragma once

#include <memory>

#include "tensor/magnitude.h"
#include "tensor/sectors/conjugator.h"

namespace harrow::sectors {

// Which states of a cut each of its parts has.
struct Deal {
  struct State {
    std::uint32_t dense = 0, image = 0;
    std::uint32_t sector = 0;  // Its number among `sectors`.
  };

  Deal(const ChargeTable& charges, const Cut& cut);

  std::span<const State> hand(std::uint64_t part) const {
    return {states.data() + starts[part], states.data() + starts[part + 1]};
  }

  Cut cut;
  Sectors sectors;
  std::vector<State> states;
  std::vector<std::uint32_t> starts{0};  // Of each hand, and then their end.
  std::vector<std::uint8_t> turns;       // By row-major state: see turns_of_states().
  std::uint32_t largest_hand = 0;
  std::uint32_t dense_states;
};

// Lets the passes of a run share theirs.
class Deals {
 public:
  std::shared_ptr<const Deal> of(const ChargeTable& charges, const Cut& cut);

 private:
  std::vector<std::shared_ptr<const Deal>> made_;
};

// How a pass finds its input, or leaves its output.
struct Packing {
  // Of a run's input or output, with so many elements. If both cuts are the same, none is sent.
  static Packing of(const Cut& pieces, const Cut& blocks, std::uint64_t elements) {
    if (pieces == blocks) return {.room = elements};
    return {pieces, elements / pieces.parts};
  }

  std::optional<Cut> pieces;  // None between two passes.
  std::uint64_t room = 0;     // Of each piece, or of the block. Zeros follow its entries.
};

// One of the threads that share a pass.
struct Share {
  std::uint64_t task = 0, tasks = 1;
};

class Storage {
 public:
  enum class Side { kInput, kOutput };

  struct Slab {
    std::uint32_t offset = 0, piece = 0;
    std::uint32_t total = 0;  // Its number among totals().
  };

  Storage(const ChargeTable& charges, const SectorTensor& tensor, const Cut& blocks,
          const Packing& packing, Side side, Deals& deals);

  const SectorLegs& piece_legs() const { return piece_legs_; }
  const SectorLegs& slab_legs() const { return slab_legs_; }
  std::vector<Charge> totals() const;  // That slabs have.
  std::uint32_t pieces() const { return others_->cut.parts; }

  // Of the states that the block was dealt.
  std::vector<Charge> hand(std::uint64_t block) const;
  // By state of the hand, and then by row-major state of the pieces' legs.
  std::vector<Slab> slabs(std::uint64_t block) const;
  std::uint32_t slabs_per_state() const { return others_->dense_states; }

  // Of an output. The rest of the piece's room is zeros.
  std::uint32_t piece_elements(std::uint64_t block, std::uint32_t piece) const;

  // They are the parts, or lie one after the other in the only part.
  std::byte* start_of_piece(std::span<const Part> parts, std::uint32_t piece,
                            ElementType element) const;

  // Once a pass has written the slabs, this makes the images and the zeros.
  void finish(std::uint64_t block, std::span<const Part> parts, ElementType element, Complex twist,
              std::byte* scratch, Share share) const;
  std::uint64_t scratch_elements() const;

  Bytes heap_bytes() const;
  Bytes block_bytes() const;  // Of slabs() and hand().

 private:
  using State = Deal::State;
  struct Slot;
  // Of a slab. One that the charges forbid has no entries.
  struct Size {
    std::uint32_t total = 0, entries = 0;
  };

  // Returns their elements.
  std::uint32_t for_each_slot(std::uint64_t block, std::uint32_t piece, auto visit) const;

  ChargeGroup group_;
  Charge total_;
  Side side_;
  std::uint64_t room_;
  bool adds_images_;
  SectorLegs piece_legs_, slab_legs_;
  std::shared_ptr<const Deal> own_, others_;
  Sectors totals_;
  std::vector<Size> sizes_;  // By the sender's sector, itself or its image, and the receiver's.
  std::vector<std::uint32_t> opposites_;  // By total, if images are made.
  std::optional<Conjugator> conjugator_;
};

}  // namespace harrow::sectors
