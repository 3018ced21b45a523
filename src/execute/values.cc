#include "execute/values.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "plan/geometry.h"
#include "plan/memory_bound.h"

namespace harrow {
namespace {

Bytes replicated_bytes(const Program& program) {
  return round_up(program.replicated_elements, kGrainElements) * size_of(program.element);
}

}  // namespace

Part Piece::contiguous(std::byte* staging) const {
  if (elements.contiguous()) return {only_to_read(elements.stretches()[0]).data(), magnitude};
  elements.copy_to(staging);
  return {staging, magnitude};
}

Part Piece::writable(std::byte* staging) {
  return elements.contiguous() ? Part{elements.writable_data(), magnitude} : contiguous(staging);
}

void Piece::update(const Part& part) {
  if (part.data != elements.data()) elements.copy_from(part.data);
  magnitude = part.magnitude;
}

std::vector<Allocation*> elements_of(std::span<Piece> pieces) {
  std::vector<Allocation*> elements(pieces.size());
  std::ranges::transform(pieces, elements.begin(), [](Piece& piece) { return &piece.elements; });
  return elements;
}

Share share_shape(const Value& value, ElementType element, Rank rank, const BlockMap& block_map) {
  const auto first_inner = value.modes.begin() + value.piece_modes;
  const std::uint64_t piece_elements = volume({first_inner, value.modes.end()});
  return {.blocks = block_map.owned(rank, volume(value.block_modes)),
          .pieces_per_block = count_block_pieces(value),
          .piece_elements = piece_elements,
          .piece_bytes = piece_elements * size_of(element)};
}

Values::Values(const Program& program, Rank rank, const BlockMap& block_map,
               std::optional<BlockShare> room)
    : program_(program),
      rank_(rank),
      block_map_(block_map),
      pool_(replicated_bytes(program) + bytes(program.workspace_elements),
            bound_memory(program, block_map.block_share(rank)).blocked.total(),
            room ? bound_memory(program, *room).blocked.total() : 0),
      replicated_(program.values.size()),
      lifetimes_(program) {
  for (ValueId value = 0; value < program.values.size(); ++value) {
    const Value& planned = program.values[value];
    replicated_[value].data =
        pool_.planned().data() + (planned.blocked() ? 0 : bytes(planned.offset));
  }
}

void Values::make_room_for(BlockShare share) {
  pool_.grow_to(bound_memory(program_, share).blocked.total());
}

std::vector<ValueId> Values::blocked_values() const {
  std::vector<ValueId> ids;
  for (const auto& [id, share] : shares_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

std::span<std::byte> Values::workspace() const {
  return pool_.planned().subspan(replicated_bytes(program_));
}

Share& Values::start_share(ValueId id, const Value& shape) {
  Share& share = shares_[id] = share_shape(shape, element(), rank_, block_map_);
  share.pieces.resize(share.blocks.size() * share.pieces_per_block);
  return share;
}

void Values::release(ValueId value) {
  if (program_.values[value].blocked() && !kept(value)) shares_.erase(value);
}

void Values::copy_live_values(const Values& other, std::size_t operation) {
  for (const ValueId id : live_before(operation)) {
    const Value& value = program_.values[id];
    if (!value.blocked()) {
      hang_detection::copy_ticking(other.replicated_[id].data, bytes(volume(value.modes)),
                                   replicated_[id].data);
      replicated_[id].magnitude = other.replicated_[id].magnitude;
      continue;
    }
    Share& share = start_share(id);
    for (std::size_t i = 0; i < share.pieces.size(); ++i) {
      share.pieces[i].elements = pool_.allocate(share.piece_bytes);
      share.pieces[i].update(other.shares_.at(id).pieces[i].contiguous(workspace().data()));
    }
  }
}

void Values::compact() {
  std::vector<Allocation*> all;
  for (auto& [value, share] : shares_) {
    for (Piece& piece : share.pieces) all.push_back(&piece.elements);
  }
  pool_.compact(all);
  for (auto& [value, share] : shares_) {
    if (pool_.free_bytes() < share.piece_bytes) continue;
    for (Piece& piece : share.pieces) {
      // Between two stages, a piece may have no elements.
      if (piece.elements.stretches().size() <= 1) continue;
      Allocation whole = pool_.allocate(share.piece_bytes);
      if (!whole.contiguous()) continue;
      piece.elements.copy_to(whole.writable_data());
      piece.elements = std::move(whole);
    }
  }
  pool_.compact(all);
}

std::vector<ValueId> Values::live_before(std::size_t operation) const {
  std::set<ValueId> live;
  for (std::size_t number = 0; number < operation; ++number) {
    const Operation& done = program_.operations[number];
    for (ValueId input : inputs_of(done)) {
      if (!lifetimes_.outlives(input, number)) live.erase(input);
    }
    for (ValueId result : results_of(done)) live.insert(result);
  }
  return {live.begin(), live.end()};
}

}  // namespace harrow
