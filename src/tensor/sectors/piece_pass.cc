#include "tensor/sectors/piece_pass.h"

#include <cstring>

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
  if (direction_ == Direction::kFromBlock) return data.input.parts.front().magnitude;
  Magnitude magnitude = data.magnitude;
  if (tally.underflowed) cover_underflow(data.element, data.output, part_elements_, magnitude);
  return magnitude;
}

PiecePass::PiecePass(const ChargeTable& charges, const SectorTensor& tensor, const Cut& block_cut, const Cut& cut,
                     Direction direction, std::uint64_t piece_elements, unsigned threads)
    : CopyingPass(direction, count_stored(charges, tensor, {block_cut})),
      parts_(cut.parts),
      piece_elements_(piece_elements),
      threads_(threads) {
  HARROW_CHECK(count_stored(charges, tensor, {block_cut, cut}) <= piece_elements);
  const ChargeGroup& group = charges.group;
  Levels levels = levels_of(charges, tensor.legs, {block_cut});
  if (cut.legs > 0) outer_levels_ = std::ranges::find(levels, cut.first_index, &Level::index) - levels.begin();
  HARROW_CHECK(outer_levels_ + cut.legs <= levels.size());
  sectors_ = sectors_of(group, std::span(levels).subspan(outer_levels_, cut.legs));
  const Sectors inner = sectors_of(group, std::span(levels).subspan(outer_levels_ + cut.legs));
  levels.resize(outer_levels_);
  levels.push_back({.values = combined(group, sectors_, inner)});
  outer_ = Trellis(group, levels, {&tensor.total, 1}, Trellis::Edges::kAllowed);

  for (const Sector& whole : levels.back().values) {
    Slab& slab = slabs_.emplace_back(Slab{.in_block = whole.states});
    for (const Sector& sector : sectors_) {
      const std::uint64_t run = count_states(inner, group.subtract(whole.charge, sector.charge));
      slab.one_sector |= run * sector.states == whole.states;
      slab.runs.push_back(run);
      slab.in_piece += run * divide_up(sector.states, parts_);
    }
  }
  if (std::ranges::all_of(slabs_, &Slab::one_sector)) return;
  const std::span legs(std::ranges::find(tensor.legs, cut.first_index, &SectorLeg::index), cut.legs);
  if (sectors_.size() > UINT16_MAX) throw TooWideForTiles();
  const StatesByCharge states(group, dense_axes(charges, legs));
  sector_of_.resize(dense_volume(charges, legs));
  for (std::size_t sector = 0; sector < sectors_.size(); ++sector) {
    for (const std::uint32_t state : states.with_charge(sectors_[sector].charge)) sector_of_[state] = sector;
  }
}

// The list of states that the constructor makes counts too.
Bytes PiecePass::table_bytes() const {
  return sizeof(*this) + heap_bytes(sectors_) + 4 * heap_bytes(sector_of_) + outer_.heap_bytes() +
         heap_bytes(slabs_) + slabs_.size() * heap_bytes(slabs_.front().runs) +
         threads_ * (parts_ + sectors_.size()) * 3 * sizeof(double);
}

// Each thread walks all the slabs, and copies those that begin in its stretch of the block.
template <class T, Direction kDirection>
class PiecePass::Copier {
 public:
  Copier(const PiecePass& pass, const PassData& data, unsigned task)
      : pass_(pass),
        block_((kToBlock ? data.output : data.input.parts).front().template as<T>()),
        begin_(pass.part_elements_ * task / pass.threads_),
        end_(pass.part_elements_ * (task + 1) / pass.threads_) {
    const std::span parts = kToBlock ? data.input.parts : data.output;
    HARROW_CHECK(parts.size() == 1 || parts.size() == pass.parts_);
    for (std::size_t i = 0; i < pass.parts_; ++i) {
      const Part& part = parts[parts.size() == 1 ? 0 : i];
      pieces_.push_back({part.as<T>() + (parts.size() == 1 ? i * pass.piece_elements_ : 0)});
      if (kToBlock) pieces_.back().scale = scale_for<Real>(part.magnitude, data.input.exp2);
    }
    for (const Sector& sector : pass.sectors_) cursors_.push_back({divide_up(sector.states, pass.parts_)});
    visit(0, 0);
    if (kToBlock || task > 0) return;
    for (const Piece& piece : pieces_) std::fill(piece.data + in_piece_, piece.data + pass.piece_elements_, T());
  }

 private:
  using Real = RealOf<T>;
  static constexpr bool kToBlock = kDirection == Direction::kToBlock;

  struct Piece {
    T* data = nullptr;
    Scale<Real> scale;
  };
  // Of one sector of the cut legs.
  struct Cursor {
    std::uint64_t share = 0;  // Its states in each piece.
    std::uint32_t piece = 0, state = 0;
    std::uint64_t start = 0;  // In a piece.
  };

  void visit(std::size_t level, std::uint32_t node) {
    const Trellis& outer = pass_.outer_;
    const std::span edges = outer.edges_of(node);
    if (level == pass_.outer_levels_) return copy_slab(pass_.slabs_[edges.front().value]);
    const std::uint64_t start = in_block_;
    for (const Trellis::Edge& edge : edges) {
      const std::uint64_t end = start + (&edge == &edges.back() ? outer.nodes[node].states : (&edge)[1].offset);
      while (in_block_ < end) visit(level + 1, edge.next);
    }
  }

  void copy_slab(const Slab& slab) {
    hang_detection::tick();
    if (begin_ <= in_block_ && in_block_ < end_) {
      slab.one_sector ? copy_sector(slab) : copy_states(slab);
    }
    in_block_ += slab.in_block;
    in_piece_ += slab.in_piece;
  }

  void copy_sector(const Slab& slab) {
    std::uint64_t done = 0;
    for (const Piece& piece : pieces_) {
      const std::uint64_t count = std::min(slab.in_piece, slab.in_block - done);
      copy_run(piece, in_piece_, in_block_ + done, count);
      if (!kToBlock && count < slab.in_piece) std::fill_n(piece.data + in_piece_ + count, slab.in_piece - count, T());
      done += count;
    }
  }

  void copy_states(const Slab& slab) {
    if (!kToBlock) {
      for (const Piece& piece : pieces_) std::fill_n(piece.data + in_piece_, slab.in_piece, T());
    }
    std::uint64_t start = in_piece_, done = in_block_;
    for (std::size_t sector = 0; sector < cursors_.size(); ++sector) {
      cursors_[sector] = {.share = cursors_[sector].share, .start = start};
      start += cursors_[sector].share * slab.runs[sector];
    }
    for (const std::uint16_t sector : pass_.sector_of_) {
      const std::uint64_t run = slab.runs[sector];
      if (run == 0) continue;
      Cursor& cursor = cursors_[sector];
      copy_run(pieces_[cursor.piece], cursor.start + cursor.state * run, done, run);
      done += run;
      if (++cursor.state < cursor.share) continue;
      hang_detection::tick();
      cursor.state = 0;
      ++cursor.piece;
    }
  }

  void copy_run(const Piece& piece, std::uint64_t in_piece, std::uint64_t in_block, std::uint64_t count) const {
    if constexpr (kToBlock) {
      const Real* __restrict from = reinterpret_cast<const Real*>(piece.data + in_piece);
      Real* __restrict to = reinterpret_cast<Real*>(block_ + in_block);
      const Scale<Real> scale = piece.scale;
      for (std::size_t i = 0; i < count * sizeof(T) / sizeof(Real); ++i) to[i] = from[i] * scale.excess * scale.most;
    } else {
      std::memcpy(piece.data + in_piece, block_ + in_block, count * sizeof(T));
    }
  }

  const PiecePass& pass_;
  T* block_;
  std::uint64_t begin_, end_;
  std::vector<Piece> pieces_;
  std::vector<Cursor> cursors_;
  std::uint64_t in_block_ = 0, in_piece_ = 0;  // Where the next slab begins.
};

void PiecePass::copy(const PassData& data, unsigned task) const {
  visit_element(data.element, [&]<class T>(T) {
    if (direction_ == Direction::kToBlock) {
      Copier<T, Direction::kToBlock>(*this, data, task);
    } else {
      Copier<T, Direction::kFromBlock>(*this, data, task);
    }
  });
}

DensePass::DensePass(const ChargeTable& charges, const SectorTensor& tensor, std::vector<std::uint32_t> strides,
                     Direction direction, std::uint64_t dense_elements)
    : CopyingPass(direction, direction == Direction::kToBlock ? count_stored(charges, tensor, {}) : dense_elements),
      trellis_(charges.group, levels_of(charges, tensor.legs, {}), {&tensor.total, 1}, Trellis::Edges::kAllowed),
      strides_(std::move(strides)) {}

void DensePass::copy(const PassData& data, unsigned) const {
  visit_element(data.element, [&]<class T>(T) {
    T* const output = data.output.front().as<T>();
    const bool to_block = direction_ == Direction::kToBlock;
    if (!to_block) std::fill_n(output, part_elements_, T());
    std::uint64_t stored = 0;
    const auto visit = [&](auto& self, std::size_t level, std::uint32_t node, std::uint64_t dense) -> void {
      hang_detection::tick();
      if (level == strides_.size()) {
        if (to_block) output[stored++] = data.input.at<T>(dense);
        if (!to_block) output[dense] = data.input.parts.front().as<T>()[stored++];
      }
      for (const Trellis::Edge& edge : trellis_.edges_of(node)) {
        self(self, level + 1, edge.next, dense + std::uint64_t{edge.value} * strides_[level]);
      }
    };
    visit(visit, 0, 0, 0);
  });
}

}  // namespace harrow::sectors
