#include "tensor/sectors/tile_moves.h"

#include <cstring>
#include <utility>

#include "base/hang_detection/tick.h"

// As in simd/simd.cc.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/sectors/tile_moves.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::sectors::HWY_NAMESPACE {
namespace {

#include "tensor/simd/summation.inc"
#include "tensor/simd/vector.inc"

#include "tensor/sectors/short_product.inc"

// Walks the allowed states of the active levels in order, and follows each lane through the
// tensor's trellis meanwhile. At the end either some rows are neighbours in the tensor, and are
// transposed, or the lanes may be.
template <class T, bool kGather>
class Walker {
 public:
  Walker(const Walk& walk, const Trellis& block, const TileLanes& lanes, std::byte* tensor,
         Row* rows, const RowNumber* order, Scale<RealOf<T>> scale)
      : walk_(walk),
        block_(block),
        lanes_(lanes),
        tensor_(tensor),
        rows_(rows),
        order_(order),
        scale_(scale) {
    Places start{};
    for (std::size_t i = 0; i < kLanes; ++i)
      start.offsets[i] = lanes.digits[walk.spectators][i].offset;
    visit(0, lanes.sector, start);
  }

 private:
  static constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);

  struct Places {
    std::uint32_t nodes[kLanes], offsets[kLanes];
  };

  // A copy in local variables, which the compiler knows that no store changes.
  struct Ends {
    HWY_INLINE std::byte* in_tile(std::size_t row, std::size_t lane) const {
      return rows[kGather ? row : order[row]].bytes + lane * sizeof(T);
    }
    HWY_INLINE std::byte* in_tensor(std::size_t offset) const {
      return tensor + offset * sizeof(T);
    }

    template <std::size_t kBytes>
    HWY_INLINE void move(std::byte* stored, std::byte* buffer) const {
      using V = Vector<RealOf<T>, std::min(kBytes, kVectorBytes)>;
#pragma GCC unroll 4
      for (std::size_t done = 0; done < kBytes; done += sizeof(V)) {
        if (kGather) store(load<V>(stored + done) * scale.excess * scale.most, buffer + done);
        if (!kGather) store(load<V>(buffer + done), stored + done);
      }
    }

    std::byte* tensor;
    Row* rows;
    const RowNumber* order;
    Scale<RealOf<T>> scale;
  };

  HWY_INLINE Ends take_rows(std::size_t count) {
    const Ends ends{tensor_, rows_, order_, scale_};
    if (kGather) rows_ += count;
    if (!kGather) order_ += count;
    return ends;
  }

  HWY_INLINE const Trellis::Edge* edges_of(std::uint32_t node) const {
    return block_.edges.data() + block_.nodes[node].first_edge;
  }

  void visit(std::size_t level, std::uint32_t tile_node, Places& places) {
    for (; walk_.levels[level] != Walk::kActive; ++level) {
      for (std::size_t i = 0; i < kLanes; ++i) {
        const TileLanes::Digit& digit = lanes_.digits[walk_.levels[level]][i];
        const Trellis::Edge edge = edges_of(places.nodes[i])[digit.value];
        places.offsets[i] += edge.offset + digit.state * block_.nodes[edge.next].states;
        places.nodes[i] = edge.next;
      }
    }
    if (level == walk_.first_contiguous)
      return move_stretch(walk_.tile.nodes[tile_node].states, places);
    if (level + 1 == walk_.levels.size()) return move_rows(walk_.tile.edges_of(tile_node), places);
    for (const Trellis::Edge& own : walk_.tile.edges_of(tile_node)) {
      Places next;
      for (std::size_t i = 0; i < kLanes; ++i) {
        const Trellis::Edge edge = edges_of(places.nodes[i])[own.value];
        next.offsets[i] = places.offsets[i] + edge.offset;
        next.nodes[i] = edge.next;
      }
      visit(level + 1, own.next, next);
    }
  }

  HWY_INLINE void move_rows(std::span<const Trellis::Edge> values, const Places& places) {
    const Ends ends = take_rows(values.size());
    for (std::uint32_t lane = 0, end = 1; lane < lanes_.count; lane = end++) {
      while (end < lanes_.count && places.nodes[end] == places.nodes[lane] &&
             places.offsets[end] == places.offsets[end - 1] + 1)
        ++end;
      move_lanes(ends, values, edges_of(places.nodes[lane]), places.offsets[lane], lane,
                 end - lane);
    }
    for (std::size_t row = 0; kGather && lanes_.count < kLanes && row < values.size(); ++row) {
      T* const own = reinterpret_cast<T*>(ends.in_tile(row, 0));
      std::fill(own + lanes_.count, own + kLanes, own[lanes_.count - 1]);
    }
  }

  // Lanes that are neighbours. If their number is no power of two, two moves overlap.
  template <std::size_t kBytes = sizeof(Row)>
  HWY_INLINE void move_lanes(const Ends& ends, std::span<const Trellis::Edge> values,
                             const Trellis::Edge* edges, std::size_t start, std::size_t lane,
                             std::size_t lanes) {
    if constexpr (kBytes > sizeof(T)) {
      if (lanes * sizeof(T) < kBytes)
        return move_lanes<kBytes / 2>(ends, values, edges, start, lane, lanes);
    }
    const std::size_t beyond = lanes * sizeof(T) - kBytes;
    for (std::size_t row = 0; row < values.size(); ++row) {
      std::byte* const stored = ends.in_tensor(start + edges[values[row].value].offset);
      constexpr int kIntoL2 = 2;
      if (kBytes == sizeof(Row))
        __builtin_prefetch(stored + 2 * sizeof(Row) - 1, 0, kIntoL2);  // For the next tile.
      std::byte* const buffer = ends.in_tile(row, lane);
      ends.template move<kBytes>(stored, buffer);
      if (kBytes > sizeof(T) && kBytes < sizeof(Row))
        ends.template move<kBytes>(stored + beyond, buffer + beyond);
    }
  }

  // The last square may overlap the one before.
  template <std::size_t kSide = kVectorBytes / sizeof(T)>
  HWY_INLINE void move_stretch(std::size_t rows, const Places& places) {
    if constexpr (kSide > 1) {
      if (rows < kSide) return move_stretch<kSide / 2>(rows, places);
    }
    using V = Vector<RealOf<T>, kSide * sizeof(T)>;
    const Ends ends = take_rows(rows);
    for (std::size_t done = 0; done < rows; done += kSide) {
      const std::size_t row = std::min(done, rows - kSide);
      for (std::size_t lane = 0; lane < kLanes; lane += kSide) {
        V lines[kSide];
#pragma GCC unroll 16
        for (std::size_t i = 0; i < kSide; ++i) {
          lines[i] = kGather ? load<V>(ends.in_tensor(places.offsets[lane + i] + row)) *
                                   ends.scale.excess * ends.scale.most
                             : load<V>(ends.in_tile(row + i, lane));
        }
        if constexpr (kSide > 1) transpose(lines);
#pragma GCC unroll 16
        for (std::size_t i = 0; i < kSide; ++i) {
          store(lines[i], kGather ? ends.in_tile(row + i, lane)
                                  : ends.in_tensor(places.offsets[lane + i] + row));
        }
      }
    }
  }

  const Walk& walk_;
  const Trellis& block_;
  const TileLanes& lanes_;
  std::byte* tensor_;
  Row* rows_;
  const RowNumber* order_;
  Scale<RealOf<T>> scale_;
};

template <class T>
void gather(const Walk& walk, const Trellis& block, const TileLanes& lanes, const Source& tensor,
            Row* rows) {
  const Part& part = tensor.parts.front();
  Walker<T, true>(walk, block, lanes, part.data, rows, nullptr,
                  scale_for<RealOf<T>>(part.magnitude, tensor.exp2));
}

template <class T>
void scatter(const Walk& walk, const Trellis& block, const TileLanes& lanes, const Row* rows,
             const RowNumber* order, std::byte* tensor) {
  Walker<T, false>(walk, block, lanes, tensor, const_cast<Row*>(rows), order, {});
}

void pick(const Row* rows, std::span<const RowNumber> numbers, Row* picked) {
#pragma GCC unroll 4
  for (const RowNumber number : numbers) {
#pragma GCC unroll 4
    for (std::size_t done = 0; done < sizeof(Row); done += kVectorBytes) {
      store(load<Vector<double>>(rows[number].bytes + done), picked->bytes + done);
    }
    ++picked;
  }
}

// The last vector may overlap the one before.
template <class T, bool kToBlock, std::size_t kBytes = kVectorBytes>
HWY_INLINE void copy_stretch(PieceCursor& cursor, std::byte* block, Bytes bytes) {
  if constexpr (kBytes > sizeof(T)) {
    if (bytes < kBytes) return copy_stretch<T, kToBlock, kBytes / 2>(cursor, block, bytes);
  }
  using V = Vector<RealOf<T>, kBytes>;
  std::byte* const piece = std::exchange(cursor.next, cursor.next + bytes);
  const RealOf<T> excess = cursor.scale.excess, most = cursor.scale.most;
  const auto copy = [&](Bytes at) __attribute__((always_inline)) {
    if (kToBlock) store(load<V>(piece + at) * excess * most, block + at);
    if (!kToBlock) store(load<V>(block + at), piece + at);
  };
  copy(0);
  for (Bytes done = kBytes; kBytes == kVectorBytes && done + kBytes < bytes; done += kBytes) {
    if (done % kBytesPerTick == 0) hang_detection::tick();
    copy(done);
  }
  if (kBytes > sizeof(T) || kBytes == kVectorBytes) copy(bytes - kBytes);
}

template <class T, bool kToBlock>
void copy_slabs(const Slab& slab, std::uint32_t count, std::byte* block, PieceCursor* pieces) {
  for (const std::span stretches(slab.stretches); count > 0; --count) {
    hang_detection::tick();
    for (const Stretch one : stretches) {
      // There are more pieces than the processor follows by itself.
      __builtin_prefetch(pieces[one.piece].next + (one.elements * sizeof(T) + 2 * sizeof(Row)));
      copy_stretch<T, kToBlock>(pieces[one.piece], block + one.offset * sizeof(T),
                                one.elements * sizeof(T));
    }
    block += slab.elements * sizeof(T);
  }
}

template <class T>
const TileMoves kMoves{gather<T>,
                       scatter<T>,
                       pick,
                       copy_slabs<T, true>,
                       copy_slabs<T, false>,
                       list_short_products<T>(std::make_index_sequence<kPlainTerms>())};

}  // namespace

const TileMoves& moves(ElementType type) {
  return *visit_element(type, []<class T>(T) { return &kMoves<T>; });
}

}  // namespace harrow::sectors::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow::sectors {

HWY_EXPORT(moves);

const TileMoves& tile_moves(ElementType type) {
  return HWY_DYNAMIC_DISPATCH(moves)(type);
}

}  // namespace harrow::sectors
#endif
