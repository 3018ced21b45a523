#include "tensor/sectors/piece_pass.h"

#include <cstring>
#include <numeric>

#include "base/error.h"
#include "base/hang_detection/tick.h"
#include "tensor/noise.h"

namespace harrow::sectors {

Magnitude CopyingPass::execute(const PassData& data, Workers& workers) const {
  struct Tally {
    void include(Tally other) { underflowed |= other.underflowed; }
    bool underflowed = false;
  };
  const Tally tally = tally_tasks<Tally>(workers, tasks(), [&](std::uint64_t task) {
    const UnderflowWatch watch(data.element);
    copy(data, task);
    return Tally{watch.underflowed()};
  });
  if (!to_block()) return data.input.parts.front().magnitude;
  Magnitude magnitude = data.magnitude;
  if (tally.underflowed) cover_underflow(data.element, data.output, part_elements_, magnitude);
  return magnitude;
}

PiecePass::PiecePass(const ChargeTable& charges, const SectorTensor& tensor, const Cut& block_cut,
                     const Cut& cut, Direction direction, std::uint64_t piece_elements,
                     unsigned threads)
    : CopyingPass(direction, count_stored(charges, tensor, {block_cut})),
      parts_(cut.parts),
      piece_elements_(piece_elements),
      group_(charges.group),
      threads_(std::min(threads, parts_)) {
  HARROW_CHECK(count_stored(charges, tensor, {block_cut, cut}) <= piece_elements);
  const ChargeGroup& group = charges.group;
  Levels levels = levels_of(charges, tensor.legs, {block_cut});
  if (cut.legs > 0)
    outer_levels_ = std::ranges::find(levels, cut.first_index, &Level::index) - levels.begin();
  HARROW_CHECK(outer_levels_ + cut.legs <= levels.size());
  const std::span legs(std::ranges::find(tensor.legs, cut.first_index, &SectorLeg::index),
                       cut.legs);
  dealt_ = StatesByCharge(group, dense_axes(charges, legs));
  owners_.reserve(dealt_.all().size());
  for (const Sector& sector : dealt_.sectors()) {
    for (std::uint64_t i = 0; i < sector.states; ++i) owners_.push_back(owners_.size() % parts_);
    std::ranges::sort(std::span(owners_).last(sector.states));  // So that a hand has neighbours.
  }
  inner_.emplace_back();
  for (const Level& level : std::span(levels).subspan(outer_levels_ + cut.legs)) {
    if (level.parts > 1) inner_cut_ = level;
    if (level.parts == 1) inner_ = combined(group, level.values, inner_);
  }
  levels.resize(outer_levels_);
  const Sectors before = sectors_of(group, levels);
  slabs_ = combined(group, dealt_.sectors(), combined(group, inner_cut_.values, inner_));
  std::erase_if(slabs_, [&](const Sector& one) {
    return !find_sector(before, group.subtract(tensor.total, one.charge));
  });
  levels.push_back({.values = slabs_});
  for (Sector& slab : levels.back().values) slab.states = 1;
  outer_ = Trellis(group, levels, {&tensor.total, 1}, Trellis::Edges::kAllowed);
}

std::vector<Slab> PiecePass::slabs_for(const Sectors& inner, unsigned task) const {
  std::vector<Slab> slabs;
  slabs.reserve(slabs_.size());
  std::vector<std::uint32_t> offsets(dealt_.all().size() + 1);
  std::vector<Stretch> stretches;
  const auto [first, end] = pieces_of(task);
  for (const Sector& whole : slabs_) {
    hang_detection::tick();
    for (const std::uint32_t* state = dealt_.all().data();
         const Sector& sector : dealt_.sectors()) {
      const std::uint64_t elements =
          count_states(inner, group_.subtract(whole.charge, sector.charge));
      for (std::uint64_t i = 0; i < sector.states; ++i) offsets[*state++ + 1] = elements;
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    stretches.clear();
    for (const std::uint32_t* owner = owners_.data(); const std::uint32_t state : dealt_.all()) {
      const Stretch stretch{*owner++, offsets[state], offsets[state + 1] - offsets[state]};
      if (stretch.elements == 0 || stretch.piece < first || stretch.piece >= end) continue;
      Stretch* const last = stretches.empty() ? nullptr : &stretches.back();
      if (last && last->piece == stretch.piece && last->offset + last->elements == stretch.offset) {
        last->elements += stretch.elements;
      } else {
        stretches.push_back(stretch);
      }
    }
    slabs.push_back({stretches, offsets.back()});
  }
  return slabs;
}

Bytes PiecePass::table_bytes() const {
  return sizeof(*this) + outer_.heap_bytes() + heap_bytes(slabs_) + heap_bytes(inner_) +
         3 * heap_bytes(owners_);
}

Bytes PiecePass::block_bytes() const {
  const Sectors inner = combined(group_, inner_cut_.values, inner_);
  Bytes bytes = 0;
  for (unsigned task = 0; task < threads_; ++task) {
    bytes +=
        outer_.heap_bytes() + parts_ * sizeof(Part) + 3 * dealt_.all().size() * sizeof(Stretch);
    for (const Slab& slab : slabs_for(inner, task))
      bytes += 2 * sizeof(Slab) + heap_bytes(slab.stretches);
  }
  return bytes;
}

// It goes through the block in order, and so through each piece too.
class PiecePass::Copier {
 public:
  Copier(const PiecePass& pass, const PassData& data, unsigned task)
      : size_(size_of(data.element)),
        copy_(pass.to_block() ? tile_moves(data.element).to_block
                              : tile_moves(data.element).from_block),
        outer_levels_(pass.outer_levels_),
        outer_(pass.outer_.of_part(data.block)),
        block_((pass.to_block() ? data.output : data.input.parts).front().data) {
    Sectors own = pass.inner_cut_.values;
    const Hand hand = hand_of(own, data.block % pass.inner_cut_.parts, pass.inner_cut_.parts);
    for (std::size_t i = 0; i < own.size(); ++i) own[i].states = hand[i];
    std::erase_if(own, [](const Sector& one) { return one.states == 0; });
    slabs_ = pass.slabs_for(combined(pass.group_, own, pass.inner_), task);

    const std::span parts = pass.to_block() ? data.input.parts : data.output;
    HARROW_CHECK(parts.size() == 1 || parts.size() == pass.parts_);
    const Bytes piece_bytes = pass.piece_elements_ * size_;
    const auto start = [&](std::size_t i) {
      return parts.size() == 1 ? parts[0].data + i * piece_bytes : parts[i].data;
    };
    for (std::size_t i = 0; i < pass.parts_; ++i) {
      pieces_.push_back({start(i)});
      if (pass.to_block())
        pieces_[i].scale = scale_for(parts[i % parts.size()].magnitude, data.input.exp2);
    }
    if (outer_.nodes[0].states > 0) visit(0, 0);
    for (auto [i, end] = pass.pieces_of(task); !pass.to_block() && i < end; ++i) {
      std::fill(pieces_[i].next, start(i) + piece_bytes, std::byte());
    }
  }

 private:
  void visit(std::size_t level, std::uint32_t node) {
    const std::span edges = outer_.edges_of(node);
    if (level == outer_levels_) return copy_slabs(node, 1);
    hang_detection::tick();
    for (const Trellis::Edge& edge : edges) {
      const std::uint32_t end =
          &edge == &edges.back() ? outer_.nodes[node].states : (&edge)[1].offset;
      if (level + 1 == outer_levels_) {
        copy_slabs(edge.next, end - edge.offset);
        continue;
      }
      for (auto done = edge.offset; done < end; done += outer_.nodes[edge.next].states)
        visit(level + 1, edge.next);
    }
  }

  void copy_slabs(std::uint32_t node, std::uint32_t count) {
    const Slab& slab = slabs_[outer_.edges_of(node).front().value];
    copy_(slab, count, block_, pieces_.data());
    block_ += count * slab.elements * size_;
  }

  const Bytes size_;
  decltype(TileMoves::to_block) copy_;
  std::size_t outer_levels_;
  const Trellis outer_;
  std::vector<Slab> slabs_;
  std::byte* block_;  // Where the next slab begins.
  std::vector<PieceCursor> pieces_;
};

void PiecePass::copy(const PassData& data, unsigned task) const {
  Copier(*this, data, task);
}

DensePass::DensePass(const ChargeTable& charges, const SectorTensor& tensor,
                     std::vector<std::uint32_t> strides, Direction direction,
                     std::uint64_t dense_elements)
    : CopyingPass(direction, direction == Direction::kToBlock ? count_stored(charges, tensor, {})
                                                              : dense_elements),
      trellis_(charges.group, levels_of(charges, tensor.legs, {}), {&tensor.total, 1},
               Trellis::Edges::kAllowed),
      strides_(std::move(strides)) {}

void DensePass::copy(const PassData& data, unsigned) const {
  visit_element(data.element, [&]<class T>(T) {
    T* const output = data.output.front().as<T>();
    if (!to_block()) std::fill_n(output, part_elements_, T());
    std::uint64_t stored = 0;
    const auto visit = [&](auto& self, std::size_t level, std::uint32_t node,
                           std::uint64_t dense) -> void {
      hang_detection::tick();
      if (level == strides_.size()) {
        if (to_block()) output[stored++] = data.input.at<T>(dense);
        if (!to_block()) output[dense] = data.input.parts.front().as<T>()[stored++];
      }
      for (const Trellis::Edge& edge : trellis_.edges_of(node)) {
        self(self, level + 1, edge.next, dense + std::uint64_t{edge.value} * strides_[level]);
      }
    };
    if (trellis_.nodes[0].states > 0) visit(visit, 0, 0, 0);
  });
}

std::unique_ptr<CopyingPass> copying_pass(const ChargeTable& charges, const SectorTensor& tensor,
                                          const Cut& block_cut, const Packing& packing,
                                          Direction direction, unsigned threads) {
  if (packing.strides) {
    return std::make_unique<DensePass>(charges, tensor, *packing.strides, direction,
                                       packing.elements);
  }
  return std::make_unique<PiecePass>(charges, tensor, block_cut, packing.cut, direction,
                                     packing.elements / packing.cut.parts, threads);
}

}  // namespace harrow::sectors
