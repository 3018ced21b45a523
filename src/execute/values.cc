#include "execute/values.h"

#include <set>

#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"

namespace harrow {

Part Piece::contiguous(Complex* staging) const {
  if (elements.contiguous()) return {elements.data(), magnitude};
  elements.copy_to(staging);
  return {staging, magnitude};
}

void Piece::update(const Part& part) {
  if (part.data != elements.data()) elements.copy_from(part.data);
  magnitude = part.magnitude;
}

Share share_shape(const Value& value, Rank rank, const Deal& deal) {
  const auto first_inner = value.modes.begin() + value.piece_modes;
  return {.blocks = deal.owned(rank, volume(value.block_modes)),
          .pieces_per_block = count_block_pieces(value),
          .piece_elements = volume({first_inner, value.modes.end()})};
}

Values::Values(const Program& program, Rank rank, const Deal& deal)
    : program_(program),
      rank_(rank),
      deal_(deal),
      pool_(round_up(program.replicated_elements, Pool::kGrain) + program.workspace_elements,
            bound_memory(program, deal.portion(rank)).allocated_elements() + hx("HX_POOL", 0) * 65536),
      replicated_(program.values.size()),
      kept_(kept_values(program)) {
  for (ValueId value = 0; value < program.values.size(); ++value) {
    const Value& planned = program.values[value];
    replicated_[value].data = pool_.planned().data() + (planned.blocked() ? 0 : planned.offset);
  }
}

std::span<Complex> Values::workspace() const {
  return pool_.planned().subspan(round_up(program_.replicated_elements, Pool::kGrain));
}

Share& Values::start_share(ValueId value) {
  Share& share = shares_[value] = share_shape(program_.values[value], rank_, deal_);
  share.pieces.resize(share.blocks.size() * share.pieces_per_block);
  return share;
}

void Values::release(ValueId value) {
  if (program_.values[value].blocked() && !kept(value)) shares_.erase(value);
}

void Values::compact() {
  std::vector<Allocation*> all;
  for (auto& [value, share] : shares_) {
    for (Piece& piece : share.pieces) all.push_back(&piece.elements);
  }
  pool_.compact(all);
  for (auto& [value, share] : shares_) {
    if (pool_.free_elements() < round_up(share.piece_elements, Pool::kGrain)) continue;
    for (Piece& piece : share.pieces) {
      if (piece.elements.contiguous()) continue;
      Allocation whole = pool_.allocate(share.piece_elements);
      if (!whole.contiguous()) continue;
      piece.elements.copy_to(whole.data());
      piece.elements = std::move(whole);
    }
  }
  pool_.compact(all);
}

std::vector<ValueId> Values::live_before(std::size_t operation) const {
  std::set<ValueId> live;
  for (const Operation& done : std::span(program_.operations).first(operation)) {
    for (ValueId input : inputs_of(done)) {
      if (!kept(input)) live.erase(input);
    }
    live.insert(result_of(done));
  }
  return {live.begin(), live.end()};
}

}  // namespace harrow
