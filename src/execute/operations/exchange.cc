#include "execute/operations/exchange.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/hang_detection/tick.h"
#include "execute/tunables.h"
#include "plan/cost/gang_rates.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

// Pieces often lie side by side in the pool, and the kernel and the MAC pay for each stretch.
void append_joined(Transport::Buffers& buffers, const auto& stretches, Bytes length) {
  for (std::span<std::byte> stretch : stretches) {
    if (length == 0) return;
    stretch = stretch.first(std::min<Bytes>(length, stretch.size()));
    length -= stretch.size();
    std::span<std::byte>& last = buffers.back();
    if (last.data() + last.size() == stretch.data()) {
      last = {last.data(), last.size() + stretch.size()};
    } else {
      buffers.push_back(stretch);
    }
  }
}

void clear_from(Allocation& piece, Bytes start) {
  for (const std::span<std::byte> stretch : piece.writable()) {
    const Bytes kept = std::min<Bytes>(start, stretch.size());
    std::memset(stretch.data() + kept, 0, stretch.size() - kept);
    start -= kept;
  }
}

}  // namespace

Exchange::Exchange(Context& context, const Phase& phase, Bytes freed_per_block,
                   std::uint64_t blocks_held, EntriesOfPiece entries)
    : context_(context),
      on_one_host_(is_on_one_host(context)),
      result_(context.values.start_share(phase.result)),
      entries_(std::move(entries)),
      phase_blocks_(volume(phase.block_modes)),
      result_blocks_(volume(context.program.values[phase.result].block_modes)),
      blocks_to_compute_(context.block_map.owned(context.rank, phase_blocks_).size()),
      blocks_to_allocate_(blocks_to_compute_ - blocks_held),
      blocks_at_once_(phase.blocks_at_once),
      link_ends_(context.dealer != nullptr),
      transfers_(context) {
  const ExchangeShape shape = exchange_shape(context.program, phase);
  const Value& result = context.program.values[phase.result];
  const Modes piece_modes(result.modes.begin(), result.modes.begin() + result.piece_modes);
  pieces_per_block_ = volume(shape.cutting);
  staying_ = Projection(phase.block_modes, result.block_modes);
  leaving_ = Projection(phase.block_modes, piece_modes);
  const Projection arriving(shape.cutting, result.block_modes), within(shape.cutting, piece_modes);
  piece_places_.resize(pieces_per_block_);
  for (std::uint64_t piece = 0; piece < pieces_per_block_; ++piece) {
    piece_places_[piece] = arriving(piece) * result_.pieces_per_block + within(piece);
  }
  narrow_ = NarrowPieces::if_planned(context.plan, phase, thread_dither());

  piece_room_ = round_up(piece_bytes(), Pool::kGrain);
  const Bytes block_room = pieces_per_block_ * piece_room_;
  context.values.pool().foresee(result_.pieces.size() * piece_room_);
  growth_per_block_ = block_room - std::min(block_room, freed_per_block);

  // Room for the output of the blocks in hand saves a copy of each. But between hosts the window
  // comes first, so that the links work while the cores do, unless their buffers hold a block.
  const bool output_first = on_one_host_ || block_room <= (context.gang_size - 1) * kMessageBytes;
  const Bytes free = context.values.pool().free_bytes();
  const Bytes spare = free - std::min(free, blocks_to_allocate_ * growth_per_block_);
  held_for_output_ =
      std::min(blocks_at_once_, spare / (output_first ? block_room : 2 * block_room)) * block_room;

  blocks_per_message_ = choose_blocks_per_message(shape, result);
  incoming_ = list_incoming();
  share_per_block_ = (incoming_.empty() ? 1 : 1 - progress_by_receiving()) /
                     std::max<double>(blocks_to_compute_, 1);
  receive_while_there_is_room();
}

// Other threads' blocks may need their room before this block's input is freed.
bool Exchange::has_room_for_block() const {
  const Bytes for_others = blocks_at_once_ == 1 ? 0 : (blocks_to_allocate_ - 1) * growth_per_block_;
  return context_.values.pool().free_bytes() >= for_others + pieces_per_block_ * piece_room_;
}

void Exchange::allocate_block(std::span<Piece> pieces) {
  context_.values.pool().allocate_each(elements_of(pieces), piece_bytes());
  --blocks_to_allocate_;
}

// Pieces that stay are rounded too, so that no bit depends on the gang.
void Exchange::narrow_if_planned(std::uint64_t block, std::span<Piece> pieces) const {
  if (!narrow_) return;
  const BlockRange own = pieces_for(context_.rank, block);
  for (std::uint64_t i = 0; i < pieces.size(); ++i) {
    const std::uint64_t number = block * pieces_per_block_ + i;
    NarrowPieces::note_in(pieces[i].magnitude);
    if (own.begin <= i && i < own.end) {
      narrow_->round(pieces[i].elements, bytes_to_send(number), number);
    } else {
      narrow_->pack(pieces[i].elements, bytes_to_send(number), number);
    }
  }
}

auto Exchange::destinations(std::uint64_t block) {
  // It may wrap around, but its sum with the place of a piece for this member does not.
  const std::uint64_t start =
      (staying_(block) - result_.blocks.begin) * result_.pieces_per_block + leaving_(block);
  return [this, start](std::uint64_t piece) -> Piece& {
    return result_.pieces[start + piece_places_[piece]];
  };
}

void Exchange::deliver(std::uint64_t block, std::vector<Piece> pieces) {
  for (const Piece& piece : pieces) {
    HARROW_CHECK(std::memcmp(&piece.magnitude, &pieces[0].magnitude, sizeof(Magnitude)) == 0);
  }
  for (std::uint64_t first = 0; first < pieces.size();) {
    const Rank member = context_.block_map.owner(
        staying_(block) + piece_places_[first] / result_.pieces_per_block, result_blocks_);
    const std::uint64_t end = pieces_for(member, block).end;
    if (member == context_.rank) {
      const auto destination = destinations(block);
      for (std::uint64_t i = first; i < end; ++i) destination(i) = std::move(pieces[i]);
    } else {
      Outgoing& message = gathered_[member];
      if (message.pieces.empty()) {
        message.pieces.reserve(end - first);
        message.lengths.reserve(end - first);
      }
      message.magnitudes.push_back(pieces[first].magnitude);
      for (std::uint64_t i = first; i < end; ++i) {
        message.pieces.push_back(std::move(pieces[i].elements));
        message.lengths.push_back(bytes_to_send(block * pieces_per_block_ + i));
      }
    }
    first = end;
  }
  --blocks_to_compute_;
  context_.count_done(share_per_block_);
  if (++blocks_gathered_ == blocks_per_message_ || blocks_to_compute_ == 0) send_gathered();
  transfers_.poll();
  receive_while_there_is_room();
}

void Exchange::finish() {
  link_ends_.note_computed();
  while (receives_posted_ < incoming_.size()) {
    transfers_.wait();
    receive_while_there_is_room();
  }
  transfers_.finish();
  context_.waited_for_late_peers += link_ends_.time_for_late_peers();
}

// The same on every member. A block feeds result blocks that are at least `spacing` apart, which
// bounds what it has for any one member.
std::uint64_t Exchange::choose_blocks_per_message(const ExchangeShape& shape,
                                                  const Value& result) const {
  const Modes arriving = shared_with(shape.cutting, result.block_modes);
  if (arriving.empty()) return 1;
  const std::uint64_t spacing = strides_in(arriving, result.block_modes).back();
  const std::uint64_t blocks_fed =
      divide_up(context_.block_map.most_blocks(result_blocks_), spacing);
  const std::uint64_t most_pieces = blocks_fed * (pieces_per_block_ / volume(arriving));
  if (on_one_host_) {
    const Bytes size = std::min<Bytes>(pieces_per_block_ * piece_bytes() / kHostMessagesInWindow,
                                       kHostMessageBytes);
    return std::max<std::uint64_t>(size / (most_pieces * piece_bytes()), 1);
  }
  return blocks_per_message(pieces_per_block_ * piece_bytes(), most_pieces * piece_bytes(),
                            context_.block_map.most_blocks(phase_blocks_));
}

// The cutting modes are in the result's order, so a block's pieces go to ascending blocks.
BlockRange Exchange::pieces_for(Rank member, std::uint64_t block) const {
  hang_detection::tick();
  const BlockRange owned = context_.block_map.owned(member, result_blocks_);
  const std::uint64_t base = staying_(block);
  const auto pieces_before = [&](std::uint64_t result_block) -> std::uint64_t {
    const std::uint64_t limit = (std::max(result_block, base) - base) * result_.pieces_per_block;
    const auto goes_earlier = [&](std::uint64_t place) { return place < limit; };
    return std::ranges::partition_point(piece_places_, goes_earlier) - piece_places_.begin();
  };
  return {pieces_before(owned.begin), pieces_before(owned.end)};
}

Exchange::Message Exchange::message_from(Rank peer, std::uint64_t turn) const {
  const BlockRange theirs = context_.block_map.owned(peer, phase_blocks_);
  const std::uint64_t first = theirs.begin + turn * blocks_per_message_;
  Message message{.blocks = {first, std::min(first + blocks_per_message_, theirs.end)}};
  for (std::uint64_t block = first; block < message.blocks.end; ++block) {
    message.pieces += pieces_for(context_.rank, block).size();
  }
  HARROW_CHECK(message.pieces <= pieces_per_block_);
  return message;
}

// In the order in which they will be ready: every peer's first message, then every peer's second.
std::vector<Exchange::Message> Exchange::list_incoming() const {
  std::vector<Message> incoming;
  const Rank size = context_.gang_size;
  if (result_.pieces.empty()) return incoming;
  const std::uint64_t turns =
      divide_up(context_.block_map.most_blocks(phase_blocks_), blocks_per_message_);
  for (std::uint64_t turn = 0; turn < turns; ++turn) {
    for (Rank distance = 1; distance < size; ++distance) {
      const Message message = message_from((context_.rank + distance) % size, turn);
      if (message.pieces > 0) incoming.push_back(message);
    }
  }
  return incoming;
}

template <typename Visit>
void Exchange::for_each_piece(const Message& message, Visit visit) {
  for (std::uint64_t block = message.blocks.begin; block < message.blocks.end; ++block) {
    const BlockRange pieces = pieces_for(context_.rank, block);
    if (pieces.size() == 0) continue;
    const auto destination = destinations(block);
    Piece& first = destination(pieces.begin);
    for (std::uint64_t i = pieces.begin; i < pieces.end; ++i)
      visit(destination(i), first, block * pieces_per_block_ + i);
  }
}

Bytes Exchange::bytes_to_send(std::uint64_t number) const {
  if (!entries_) return piece_bytes();
  return context_.values.bytes(entries_(number / pieces_per_block_, number % pieces_per_block_));
}

void Exchange::send_gathered() {
  for (auto& [peer, gathered] : gathered_) {
    const auto message = outgoing_.insert(outgoing_.end(), std::move(gathered));
    Transport::Buffers buffers{std::as_writable_bytes(std::span(message->magnitudes))};
    for (auto length = message->lengths.begin(); Allocation & piece : message->pieces) {
      narrow_ ? narrow_->append_packed(buffers, piece, *length++)
              : append_joined(buffers, std::views::transform(piece.stretches(), only_to_read),
                              *length++);
    }
    transfers_.send(peer, std::move(buffers), [this, message, peer] {
      on_departure(message);
      link_ends_.note_message(peer);
    });
  }
  gathered_.clear();
  blocks_gathered_ = 0;
}

void Exchange::on_departure(std::list<Outgoing>::iterator message) {
  std::vector<Allocation*> pieces(message->pieces.size());
  std::iota(pieces.begin(), pieces.end(), message->pieces.data());
  context_.values.pool().free_each(pieces);
  outgoing_.erase(message);
}

double Exchange::progress_by_receiving() const {
  return on_one_host_ ? 1 - kProgressByReceiving : kProgressByReceiving;
}

// The pieces for one block lie side by side, since they will be freed together. The pool then has
// few holes, and the next messages few stretches. One message often has only one piece for each
// block, so all that fit are allocated together.
void Exchange::allocate_for(std::span<const Message> messages) {
  std::vector<Allocation*> pieces;
  pieces.reserve(std::transform_reduce(messages.begin(), messages.end(), std::uint64_t{0},
                                       std::plus(), std::mem_fn(&Message::pieces)));
  for (const Message& message : messages) {
    for_each_piece(message,
                   [&](Piece& piece, Piece&, std::uint64_t) { pieces.push_back(&piece.elements); });
  }
  std::ranges::sort(pieces);
  context_.values.pool().allocate_each(pieces, piece_bytes());
}

void Exchange::receive(const Message& message) {
  Transport::Buffers buffers;
  for_each_piece(message, [&](Piece& piece, Piece& first_of_block, std::uint64_t) {
    if (&piece == &first_of_block) buffers.push_back(bytes_at(piece.magnitude));
  });
  for_each_piece(message, [&](Piece& piece, Piece&, std::uint64_t number) {
    const Bytes length = bytes_to_send(number);
    if (length < piece_bytes()) clear_from(piece.elements, length);
    narrow_ ? narrow_->append_room(buffers, piece.elements, length)
            : append_joined(buffers, piece.elements.writable(), length);
  });
  transfers_.receive(sender_of(message), std::move(buffers),
                     [this, &message] { on_arrival(message); });
}

Rank Exchange::sender_of(const Message& message) const {
  return context_.block_map.owner(message.blocks.begin, phase_blocks_);
}

void Exchange::on_arrival(const Message& message) {
  link_ends_.note_message(sender_of(message));
  for_each_piece(message, [&](Piece& piece, Piece& first, std::uint64_t number) {
    piece.magnitude = first.magnitude;
    if (narrow_) narrow_->unpack(piece.elements, bytes_to_send(number), number);
  });
  context_.count_done(progress_by_receiving() / incoming_.size());
}

void Exchange::receive_while_there_is_room() {
  Pool& pool = context_.values.pool();
  const Bytes reserved =
      blocks_to_allocate_ == 0 ? 0 : blocks_to_allocate_ * growth_per_block_ + held_for_output_;
  const std::size_t first = receives_posted_;
  for (Bytes needed = reserved; receives_posted_ < incoming_.size(); ++receives_posted_) {
    needed += incoming_[receives_posted_].pieces * piece_room_;
    if (needed > pool.free_bytes()) break;
  }
  const auto messages = std::span(incoming_).subspan(first, receives_posted_ - first);
  allocate_for(messages);
  for (const Message& message : messages) receive(message);
}

}  // namespace harrow
