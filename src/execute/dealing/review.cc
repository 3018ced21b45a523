#include "execute/dealing/review.h"

#include <algorithm>

#include "base/hang_detection/watched_thread.h"
#include "execute/transfers.h"
#include "plan/geometry.h"

namespace harrow {
namespace {

Bytes blocked_bytes(Context& context) {
  Bytes bytes = 0;
  for (const ValueId id : context.values.blocked_values()) {
    bytes += context.values.bytes(whole_elements(context.program.values[id]));
  }
  return bytes;
}

// The value's share follows `before`, and the context has the new block map.
void move_blocks(Context& context, ValueId id, const BlockMap& before) {
  Pool& pool = context.values.pool();
  const std::uint64_t blocks = volume(context.program.values[id].block_modes);
  Share old = std::move(context.values.share(id));
  Share& share = context.values.start_share(id);
  Transfers transfers(context);

  for (std::uint64_t block = old.blocks.begin; block < old.blocks.end; ++block) {
    const std::span<Piece> pieces = old.block(block);
    if (share.blocks.contains(block)) {
      std::ranges::move(pieces, share.block(block).begin());
      continue;
    }
    Transport::Buffers buffers;
    for (const Piece& piece : pieces) append_piece(buffers, piece);
    transfers.send(context.block_map.owner(block, blocks), std::move(buffers),
                   [&pool, pieces] { pool.free_each(elements_of(pieces)); });
  }

  const Bytes block_room = share.pieces_per_block * round_up(share.piece_bytes, Pool::kGrain);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    if (old.blocks.contains(block)) continue;
    while (pool.free_bytes() < block_room) transfers.wait();
    const std::span<Piece> pieces = share.block(block);
    pool.allocate_each(elements_of(pieces), share.piece_bytes);
    Transport::Buffers buffers;
    for (Piece& piece : pieces) append_room(buffers, piece);
    transfers.receive(before.owner(block, blocks), std::move(buffers));
  }
  transfers.finish();
}

}  // namespace

Effort effort_of(const Context& context) {
  const ExecutionStats& stats = context.stats;
  return {.flops = stats.block_work.flops,
          .computing = stats.block_work.time,
          .time = context.time_on_blocks - context.waited_for_late_peers,
          .working = stats.computing + stats.waiting,
          .bytes_sent = stats.bytes_sent};
}

bool review_shares(Context& context) {
  Dealer& dealer = *context.dealer;
  std::vector<Effort> efforts(context.gang_size, effort_of(context));
  efforts.front().room = dealer.room();
  gather_across_gang(context, std::as_writable_bytes(std::span(efforts)));

  Weights weights(context.gang_size);  // Zeros say that nothing changes.
  if (context.rank == 0) {
    const auto dealt = dealer.deal(efforts, context.block_map.weights(), blocked_bytes(context));
    if (dealt) weights = *dealt;
    HARROW_CHECK(weights.size() == context.gang_size);
  }
  broadcast(context, {std::as_writable_bytes(std::span(weights))});
  if (weights.front() == 0) return false;

  const Clock::time_point start = Clock::now();
  const BlockMap before = std::exchange(context.block_map, BlockMap(weights));
  context.values.make_room_for(context.block_map.block_share(context.rank));
  for (const ValueId id : context.values.blocked_values()) {
    move_blocks(context, id, before);
    hang_detection::beat();
    context.supervisor.check_alive();
  }
  // One that went ahead would wait for the movers in its next exchange, and seem slow.
  or_across_gang(context, 0);
  dealer.dealt(weights, Clock::now() - start);
  return true;
}

}  // namespace harrow
