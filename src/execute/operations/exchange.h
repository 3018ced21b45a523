// The all-to-all that ends a phase, and lays a tensor out for the next one. It is done in place,
// and overlaps the phase's computing.
//
// Each block that a member computes is written as *pieces*, one for each block of the next layout
// that it feeds. For example, let T[a, b, c] be cut into blocks by a, and let the next phase sum
// over a, so that it wants blocks by b. Block a = 0 is then written as the pieces T[0, 0, :], T[0,
// 1, :] and so on, and each goes to the owner of its b. A piece is never unpacked: the next phase
// reads it where it arrived.
//
// A block's output takes the room that its input frees, so computing never waits for the network. A
// member posts a receive whenever it has room to spare, and gets room back as its own pieces leave.
// docs/engine.md shows why this cannot deadlock.
//
// Within a host the members' own cores move the bytes, so overlapping gains nothing. There the room
// goes first to the output of the block in hand, and messages are few and large.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "execute/context.h"
#include "execute/dealing/link_ends.h"
#include "execute/operations/narrow_pieces.h"
#include "execute/transfers.h"
#include "plan/geometry.h"

namespace harrow {

// By block and piece: the elements before the zeros that pad it, which are then not sent.
using EntriesOfPiece = std::function<std::uint64_t(std::uint64_t block, std::uint64_t piece)>;

class Exchange {
 public:
  // Computing a block frees `freed_per_block` of the pool. Starts the result's share.
  // `blocks_held` of this member's have their pieces already: see execute/stages.h.
  Exchange(Context& context, const Phase& phase, Bytes freed_per_block,
           std::uint64_t blocks_held = 0, EntriesOfPiece entries = {});

  // For one that sends nothing, and runs together with another that sets the pace.
  void count_no_progress() { share_per_block_ = 0; }

  std::uint64_t pieces_per_block() const { return pieces_per_block_; }
  Bytes piece_bytes() const { return result_.piece_bytes; }

  // Whether a block's pieces can be allocated before its input is freed.
  bool has_room_for_block() const;
  // There is always room once the block's input is freed.
  void allocate_block(std::span<Piece> pieces);

  // Comes before deliver(), and may be called by several threads at once: see Checks::narrow.
  void narrow_if_planned(std::uint64_t block, std::span<Piece> pieces) const;

  // Takes the pieces of this member's next block, in the order of the cutting modes. One run has
  // written them, so they all have the same magnitude.
  void deliver(std::uint64_t block, std::vector<Piece> pieces);

  // Returns once the result's share is whole and every piece has left.
  void finish();

 private:
  // The pieces that a few consecutive blocks of a peer have for this member. They are never more
  // than one block makes, which is the window that the memory bound allows for. It travels as one
  // magnitude for each of those blocks, and then the pieces' elements.
  struct Message {
    BlockRange blocks;
    std::uint64_t pieces = 0;
  };

  struct Outgoing {
    std::vector<Magnitude> magnitudes;
    std::vector<Allocation> pieces;
    std::vector<Bytes> lengths;
  };

  std::uint64_t choose_blocks_per_message(const ExchangeShape& shape, const Value& result) const;
  BlockRange pieces_for(Rank member, std::uint64_t block) const;
  Message message_from(Rank peer, std::uint64_t turn) const;
  std::vector<Message> list_incoming() const;
  // Returns a function from each of the block's pieces for this member to its destination.
  auto destinations(std::uint64_t block);
  // Calls `visit` with each piece's destination, that of its block's first piece, and its number.
  template <typename Visit>
  void for_each_piece(const Message& message, Visit visit);
  Bytes bytes_to_send(std::uint64_t number) const;
  void send_gathered();
  void on_departure(std::list<Outgoing>::iterator message);
  double progress_by_receiving() const;
  void allocate_for(std::span<const Message> messages);
  void receive(const Message& message);
  Rank sender_of(const Message& message) const;
  void on_arrival(const Message& message);
  void receive_while_there_is_room();

  Context& context_;
  const bool on_one_host_;
  Share& result_;
  const EntriesOfPiece entries_;
  std::uint64_t phase_blocks_;
  std::uint64_t result_blocks_;
  std::uint64_t pieces_per_block_ = 1;
  // A piece's place among all the result's pieces is the sum of its block's and its own.
  Projection staying_;  // From a block of the phase to the first result block that it feeds,
  Projection leaving_;  // and to its first place inside those blocks.
  std::vector<std::uint64_t> piece_places_;
  std::optional<NarrowPieces> narrow_;

  // Of the pool.
  Bytes piece_room_ = 0;
  Bytes growth_per_block_ = 0;
  Bytes held_for_output_ = 0;

  std::uint64_t blocks_to_compute_;
  std::uint64_t blocks_to_allocate_;
  const std::uint64_t blocks_at_once_;
  // What one block adds to the phase's progress.
  double share_per_block_ = 0;
  std::uint64_t blocks_per_message_ = 1;
  std::uint64_t blocks_gathered_ = 0;
  std::map<Rank, Outgoing> gathered_;  // For the next message to each peer.
  std::vector<Message> incoming_;
  std::size_t receives_posted_ = 0;
  std::list<Outgoing> outgoing_;
  LinkEnds link_ends_;
  Transfers transfers_;
};

}  // namespace harrow
