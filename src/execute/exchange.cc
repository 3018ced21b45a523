#include "execute/exchange.h"

#include <algorithm>
#include <ranges>

namespace harrow {

Exchange::Exchange(Context& context, const Phase& phase, std::uint64_t freed_per_block)
    : context_(context),
      result_(context.values.start_share(phase.result)),
      phase_blocks_(volume(phase.block_modes)),
      result_blocks_(volume(context.program.values[phase.result].block_modes)),
      blocks_to_compute_(context.deal.owned(context.rank, phase_blocks_).size()),
      transfers_(context) {
  const ExchangeShape shape = exchange_shape(context.program, phase);
  const Value& result = context.program.values[phase.result];
  const Modes piece_modes(result.modes.begin(), result.modes.begin() + result.piece_modes);
  pieces_per_block_ = volume(shape.cutting);
  staying_ = Projection(phase.block_modes, result.block_modes);
  arriving_ = Projection(shape.cutting, result.block_modes);
  leaving_ = Projection(phase.block_modes, piece_modes);
  within_ = Projection(shape.cutting, piece_modes);

  piece_room_ = round_up(piece_elements(), Pool::kGrain);
  const std::uint64_t block_room = pieces_per_block_ * piece_room_;
  growth_per_block_ = block_room - std::min(block_room, freed_per_block);

  // Room for one block's output saves a copy of every block, but the window comes first.
  const std::uint64_t with_both = blocks_to_compute_ * growth_per_block_ + 2 * block_room;
  if (context.values.pool().free_elements() >= with_both) held_for_output_ = block_room;

  incoming_ = list_incoming();
  receive_while_there_is_room();
}

bool Exchange::has_room_for_block() const {
  return context_.values.pool().free_elements() >= pieces_per_block_ * piece_room_;
}

void Exchange::deliver(std::uint64_t block, std::vector<Piece> pieces) {
  for (std::uint64_t first = 0; first < pieces.size();) {
    const Rank member = context_.deal.owner(staying_(block) + arriving_(first), result_blocks_);
    const std::uint64_t end = message_for(member, block).pieces.end;
    if (member == context_.rank) {
      for (std::uint64_t i = first; i < end; ++i) destination(block, i) = std::move(pieces[i]);
    } else {
      send(member, std::span(pieces).subspan(first, end - first));
    }
    first = end;
  }
  --blocks_to_compute_;
  transfers_.poll();
  receive_while_there_is_room();
}

void Exchange::finish() {
  while (receives_posted_ < incoming_.size()) {
    transfers_.wait();
    receive_while_there_is_room();
  }
  transfers_.finish();
}

// The arriving modes are in the result's order, so a block's pieces go to ascending blocks.
Exchange::Message Exchange::message_for(Rank member, std::uint64_t block) const {
  const BlockRange owned = context_.deal.owned(member, result_blocks_);
  const std::uint64_t base = staying_(block);
  const auto pieces = std::views::iota(std::uint32_t{0}, std::uint32_t(pieces_per_block_));
  const auto pieces_before = [&](std::uint64_t result_block) -> std::uint64_t {
    const auto goes_earlier = [&](auto piece) { return base + arriving_(piece) < result_block; };
    return std::ranges::partition_point(pieces, goes_earlier) - pieces.begin();
  };
  return {block, {pieces_before(owned.begin), pieces_before(owned.end)}};
}

// In the order in which they will be ready: every peer's first block, then every peer's second.
std::vector<Exchange::Message> Exchange::list_incoming() const {
  std::vector<Message> incoming;
  const Rank size = context_.gang_size;
  if (result_.pieces.empty()) return incoming;
  for (std::uint64_t turn = 0; turn < context_.deal.most_blocks(phase_blocks_); ++turn) {
    for (Rank distance = 1; distance < size; ++distance) {
      const BlockRange theirs =
          context_.deal.owned((context_.rank + distance) % size, phase_blocks_);
      if (turn >= theirs.size()) continue;
      const Message message = message_for(context_.rank, theirs.begin + turn);
      if (message.pieces.size() > 0) incoming.push_back(message);
    }
  }
  return incoming;
}

Piece& Exchange::destination(std::uint64_t block, std::uint64_t piece) {
  return result_.block(staying_(block) + arriving_(piece))[leaving_(block) + within_(piece)];
}

void Exchange::send(Rank member, std::span<Piece> pieces) {
  const auto message = outgoing_.emplace(outgoing_.end(), std::move_iterator(pieces.begin()),
                                         std::move_iterator(pieces.end()));
  Transport::Buffers buffers;
  for (Piece& piece : *message) append_piece(buffers, piece);
  transfers_.send(member, std::move(buffers), [this, message] { outgoing_.erase(message); });
}

void Exchange::receive_while_there_is_room() {
  Pool& pool = context_.values.pool();
  const std::uint64_t reserved =
      blocks_to_compute_ == 0 ? 0 : blocks_to_compute_ * growth_per_block_ + held_for_output_;
  for (; receives_posted_ < incoming_.size(); ++receives_posted_) {
    const Message& message = incoming_[receives_posted_];
    if (pool.free_elements() < reserved + message.pieces.size() * piece_room_) return;
    Transport::Buffers buffers;
    for (std::uint64_t i = message.pieces.begin; i < message.pieces.end; ++i) {
      Piece& piece = destination(message.block, i);
      piece.elements = pool.allocate(piece_elements());
      append_piece(buffers, piece);
    }
    transfers_.receive(context_.deal.owner(message.block, phase_blocks_), std::move(buffers));
  }
}

}  // namespace harrow
