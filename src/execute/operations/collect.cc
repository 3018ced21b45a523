#include "execute/operations/collect.h"

#include "execute/accuracy/guarding.h"
#include "execute/environments.h"
#include "execute/transfers.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

void send_blocks(Context& context, Share& share) {
  Transfers transfers(context);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    Transport::Buffers buffers;
    for (Piece& piece : share.block(block)) append_piece(buffers, piece);
    transfers.send(0, std::move(buffers));
  }
  transfers.finish();
}

// The block's pieces, from its owner if that is another member. They may lie in the workspace.
std::vector<Part> fetch_block(Context& context, Share& share, std::uint64_t block, Rank owner) {
  std::vector<Part> parts(share.pieces_per_block);
  Transport::Buffers buffers;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    std::byte* staging = context.values.workspace().data() + i * share.piece_bytes;
    if (owner == context.rank) {
      parts[i] = share.block(block)[i].contiguous(staging);
    } else {
      parts[i].data = staging;
      append_part(buffers, parts[i], share.piece_bytes);
    }
  }
  Transfers transfers(context);
  if (owner != context.rank) transfers.receive(owner, std::move(buffers));
  transfers.finish();
  return parts;
}

// With one exponent, in the workspace unless it is a single piece.
Part fetch_whole_block(Context& context, Share& share, std::uint64_t block, Rank owner) {
  std::vector<Part> parts = fetch_block(context, share, block, owner);
  if (parts.size() == 1) return parts.front();
  for (std::byte* place = context.values.workspace().data(); Part & part : parts) {
    if (part.data != place) std::copy_n(std::exchange(part.data, place), share.piece_bytes, place);
    place += share.piece_bytes;
  }
  return {parts.front().data, unify(context.values.element(), parts, share.piece_elements)};
}

void collect_output(Context& context, const SumLayout& layout, std::size_t output, ValueId id,
                    std::uint64_t slice, RangeSum* sum) {
  std::optional<OutputAdder> adder;
  if (sum)
    adder.emplace(context.plan, context.modes_by_index, layout, output, context.program.values[id],
                  slice);
  pass_through_rank_0(context, id, [&](std::uint64_t block, const Part& part) {
    const DitherScope of_block(thread_dither().at(slice).at(block));
    adder.value().add(block, context.values.element(), part, *sum);
  });
}

}  // namespace

void pass_through_rank_0(Context& context, ValueId id,
                         const std::function<void(std::uint64_t, const Part&)>& take) {
  const Value& value = context.program.values[id];
  Values& values = context.values;
  if (context.rank != 0 && value.blocked()) send_blocks(context, values.share(id));
  const std::uint64_t blocks = volume(value.block_modes);
  for (std::uint64_t block = 0; context.rank == 0 && block < blocks; ++block) {
    const Rank owner = context.block_map.owner(block, blocks);
    take(block, value.blocked() ? fetch_whole_block(context, values.share(id), block, owner)
                                : values.replicated(id));
    context.supervisor.check_alive();
  }
  values.release(id);
}

// A chunk at a time, so that a dismissed member is soon free for its next gang, even on a slow
// disk.
void add_to_sum(Context& context, const SumLayout& layout, RangeSum& sum, std::uint64_t chunk,
                const Part& term, std::uint64_t elements) {
  const Magnitude magnitude = magnitude_to_collect(context, term, elements);
  for (std::uint64_t done = 0; done < elements; done += layout.chunk_elements) {
    sum.add(chunk++, {term.data + context.values.bytes(done), magnitude});
    context.supervisor.check_alive();
  }
  if (layout.audited && magnitude_to_collect(context, term, elements) != magnitude) fail_memory();
}

void collect_environment(Context& context, const SumLayout& layout, const Collect& collect,
                         std::uint64_t slice, RangeSum* sum) {
  collect_output(context, layout, collect.leaf + 1, collect.adjoint, slice, sum);
}

void collect_result(Context& context, const SumLayout& layout, std::uint64_t slice, RangeSum* sum) {
  const ValueId result = context.program.result;
  if (layout.has_environments()) return collect_output(context, layout, 0, result, slice, sum);
  const Value& value = context.program.values[result];
  const DitherScope of_slice(slice);
  std::uint64_t chunk = layout.first_chunk(slice);
  if (!value.blocked()) {
    const Part& whole = context.values.replicated(result);
    if (sum) add_to_sum(context, layout, *sum, chunk, whole, volume(value.modes));
    return;
  }

  Share& share = context.values.share(result);
  if (!sum) send_blocks(context, share);
  const std::uint64_t blocks = volume(value.block_modes);
  for (std::uint64_t block = 0; sum && block < blocks; ++block) {
    const Rank owner = context.block_map.owner(block, blocks);
    for (const Part& part : fetch_block(context, share, block, owner)) {
      add_to_sum(context, layout, *sum, chunk, part, share.piece_elements);
      chunk += share.piece_elements / layout.chunk_elements;
    }
  }
  context.values.release(result);
}

}  // namespace harrow
