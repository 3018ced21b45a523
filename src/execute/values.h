// The values that one member holds, all in its pool, and when each is let go.
#pragma once

#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/pool.h"
#include "plan/block_map.h"
#include "plan/liveness.h"
#include "plan/program.h"
#include "tensor/magnitude.h"

namespace harrow {

struct Piece {
  Allocation elements;
  Magnitude magnitude;

  // The piece where it lies, or a copy at `staging` if it is scattered. It may only be read.
  Part contiguous(std::byte* staging) const;
  // The same, once no checkpoint is reading it.
  Part writable(std::byte* staging);

  // Takes over `part`, which may be what writable() returned, with any changes.
  void update(const Part& part);
};

std::vector<Allocation*> elements_of(std::span<Piece> pieces);

// One member's blocks of a blocked value.
struct Share {
  BlockRange blocks;
  std::uint64_t pieces_per_block = 1;
  std::uint64_t piece_elements = 0;
  Bytes piece_bytes = 0;
  std::vector<Piece> pieces;

  std::span<Piece> block(std::uint64_t number) {
    return std::span(pieces).subspan((number - blocks.begin) * pieces_per_block, pieces_per_block);
  }
};

// The share of `rank`, with no pieces.
Share share_shape(const Value& value, ElementType element, Rank rank, const BlockMap& block_map);

class Values {
 public:
  // The program and the block map must outlive it. The member's share may grow to `room`.
  Values(const Program& program, Rank rank, const BlockMap& block_map,
         std::optional<BlockShare> room = {});

  // Before its share grows to this, which is within that room.
  void make_room_for(BlockShare share);

  Pool& pool() { return pool_; }
  std::span<std::byte> workspace() const;

  ElementType element() const { return program_.element; }
  Bytes bytes(std::uint64_t elements) const { return elements * size_of(element()); }

  Part& replicated(ValueId value) { return replicated_[value]; }

  // A new share's pieces have no elements yet.
  Share& start_share(ValueId value) { return start_share(value, program_.values[value]); }
  Share& start_share(ValueId id, const Value& shape);
  void drop_share(ValueId id) { shares_.erase(id); }
  Share& share(ValueId value) { return shares_.at(value); }

  std::vector<ValueId> blocked_values() const;  // That have a share here, ascending.

  // Says which operation is in hand.
  void begin_operation(std::size_t number) { operation_ = number; }

  // Whether the value serves other slices or later operations, so that this one must leave it
  // whole.
  bool kept(ValueId value) const { return lifetimes_.outlives(value, operation_); }
  const Lifetimes& lifetimes() const { return lifetimes_; }

  // Its user has finished with it.
  void release(ValueId value);

  // Lets every value go.
  void start_again() { shares_.clear(); }

  // After start_again(): copies the values that `other` holds before this operation.
  void copy_live_values(const Values& other, std::size_t operation);

  // Between operations or stages: brings the free room together, and mends scattered pieces where
  // it allows.
  void compact();

  // The values that exist before an operation, ascending.
  std::vector<ValueId> live_before(std::size_t operation) const;

 private:
  const Program& program_;
  Rank rank_;
  const BlockMap& block_map_;
  Pool pool_;
  std::vector<Part> replicated_;
  std::unordered_map<ValueId, Share> shares_;
  Lifetimes lifetimes_;
  std::size_t operation_ = 0;
};

}  // namespace harrow
