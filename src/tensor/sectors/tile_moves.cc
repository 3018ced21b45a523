#include "tensor/sectors/tile_moves.h"

#include <cstring>
#include <utility>

// As in simd/simd.cc.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/sectors/tile_moves.cc"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harrow::sectors::HWY_NAMESPACE {
namespace {

#include "tensor/simd/summation.inc"
#include "tensor/simd/vector.inc"

// With zeros after its numbers.
template <class V, std::size_t... kPlaces>
HWY_INLINE auto widened(V numbers, std::index_sequence<kPlaces...>) {
  return __builtin_shufflevector(numbers, V(), std::min(kPlaces, kNumbersIn<V>)...);
}

// Adds up squares, none of which underflows.
class Squares {
 public:
  // Each `chain` waits only for itself.
  template <class V>
  HWY_INLINE void add(std::size_t chain, V numbers) {
    Whole whole = widened(numbers, std::make_index_sequence<kNumbersIn<Whole>>());
    if constexpr (!HWY_NATIVE_FMA)
      whole = summation::sizes(whole) + std::sqrt(kSquaresFloor<double>);
    sums_[chain % 4] = multiply_add(whole, whole, sums_[chain % 4]);
  }

  HWY_INLINE double total() const {
    return summation::among<kNumbersIn<Whole>, true>(sums_[0] + sums_[1] + sums_[2] + sums_[3])[0];
  }

 private:
  using Whole = Vector<double>;
  static constexpr Whole kFloor = Whole() + kSquaresFloor<double>;

  Whole sums_[4] = {kFloor, kFloor, kFloor, kFloor};
};

// A scale seldom has an excess.
enum class Move { kScatter, kGather, kGatherWithExcess };

template <bool kGather>
HWY_INLINE std::byte* row_at(const TileCopy& copy, std::size_t place) {
  return copy.rows[kGather ? place : copy.order[place]].bytes;
}

// If the number of lanes is no power of two, two moves overlap.
template <class T, Move kMove, std::size_t kBytes = sizeof(Row)>
double move_run(const TileCopy copy, const LaneRun run) {
  constexpr bool kGather = kMove != Move::kScatter;
  if constexpr (kBytes > sizeof(T)) {
    if (run.lanes * sizeof(T) < kBytes) return move_run<T, kMove, kBytes / 2>(copy, run);
  }
  using V = Vector<RealOf<T>, std::min(kBytes, kVectorBytes)>;
  const std::size_t beyond = run.lanes * sizeof(T) - kBytes;
  Squares squares;
  for (std::size_t i = 0; i < copy.count; ++i) {
    const PieceStart& piece = copy.pieces[copy.places[i].piece];
    const RealOf<T> excess = piece.scale.excess, most = piece.scale.most;
    std::byte* const stored = piece.data + (copy.places[i].offset + run.shift) * sizeof(T);
    std::byte* const in_tile = row_at<kGather>(copy, i) + run.first * sizeof(T);
    const auto move = [&](std::size_t start) __attribute__((always_inline)) {
#pragma GCC unroll 4
      for (std::size_t done = 0; done < kBytes; done += sizeof(V)) {
        const std::size_t at = start + done;
        if constexpr (kGather) {
          V numbers = load<V>(stored + at);
          if constexpr (kMove == Move::kGatherWithExcess) numbers *= excess;
          store(numbers *= most, in_tile + at);
          squares.add(done / sizeof(V), numbers);
        } else {
          store(load<V>(in_tile + at), stored + at);
        }
      }
    };
    move(0);
    if (kBytes > sizeof(T) && kBytes < sizeof(Row)) move(beyond);
  }
  return kGather ? squares.total() : 0;
}

// One stretch of each lane.
template <class T>
struct Stretches {
  static constexpr std::size_t kLanes = lanes_of(kTypeOf<T>);

  std::byte* stored[kLanes];
  RealOf<T> excess[kLanes], most[kLanes];
};

// By squares, of which the last may overlap the one before. Spare lanes share the place of the last
// true one, which is written after them.
template <class T, Move kMove, std::size_t kSide = kVectorBytes / sizeof(T)>
HWY_INLINE void transpose_stretches(const TileCopy& copy, const Stretches<T>& own,
                                    std::size_t first_row, std::size_t rows, Squares& squares) {
  constexpr bool kGather = kMove != Move::kScatter;
  if constexpr (kSide > 1) {
    if (rows < kSide)
      return transpose_stretches<T, kMove, kSide / 2>(copy, own, first_row, rows, squares);
  }
  using V = Vector<RealOf<T>, kSide * sizeof(T)>;
  for (std::size_t done = 0; done < rows; done += kSide) {
    const std::size_t row = std::min(done, rows - kSide);
#pragma GCC unroll 16
    for (std::size_t square = 1; square <= own.kLanes / kSide; ++square) {
      const std::size_t lane = own.kLanes - square * kSide;
      const auto in_tensor = [&](std::size_t i) { return own.stored[lane + i] + row * sizeof(T); };
      const auto in_tile = [&](std::size_t i) __attribute__((always_inline)) {
        return row_at<kGather>(copy, first_row + row + i) + lane * sizeof(T);
      };
      V lines[kSide];
#pragma GCC unroll 16
      for (std::size_t i = 0; i < kSide; ++i) {
        lines[i] = load<V>(kGather ? in_tensor(i) : in_tile(i));
        if constexpr (kMove == Move::kGatherWithExcess) lines[i] *= own.excess[lane + i];
        if constexpr (kGather) squares.add(lane + i, lines[i] *= own.most[lane + i]);
      }
      if constexpr (kSide > 1) transpose(lines);
#pragma GCC unroll 16
      for (std::size_t i = 1; i <= kSide; ++i)
        store(lines[kSide - i], kGather ? in_tile(kSide - i) : in_tensor(kSide - i));
    }
  }
}

// Scatters stretches of whole cache lines, each line at once.
template <class T>
HWY_INLINE void stream_stretches(const TileCopy& copy, const Stretches<T>& own,
                                 std::size_t first_row, std::size_t rows) {
  using V = Vector<RealOf<T>>;
  constexpr std::size_t kSide = sizeof(V) / sizeof(T);
  for (std::size_t row = 0; row < rows; row += own.kLanes) {
    for (std::size_t lane = 0; lane < own.kLanes; lane += kSide) {
      V squares[kRowVectors][kSide];
#pragma GCC unroll 16
      for (std::size_t i = 0; i < own.kLanes; ++i) {
        squares[i / kSide][i % kSide] =
            load<V>(row_at<false>(copy, first_row + row + i) + lane * sizeof(T));
      }
      if constexpr (kSide > 1) {
#pragma GCC unroll 4
        for (auto& square : squares) transpose(square);
      }
#pragma GCC unroll 16
      for (std::size_t i = 0; i < own.kLanes; ++i) {
        const std::size_t line = i / kRowVectors, part = i % kRowVectors;
        stream(squares[part][line], own.stored[lane + line] + row * sizeof(T) + part * sizeof(V));
      }
    }
  }
}

template <class T, Move kMove>
double move_stretches(const TileCopy copy, const std::uint32_t* rows, std::uint32_t lanes) {
  constexpr bool kGather = kMove != Move::kScatter;
  Stretches<T> own;
  const auto address = [&](Place place) {
    return copy.pieces[place.piece].data + place.offset * sizeof(T);
  };
  const bool streams = !kGather && copy.streams;
  Squares squares;
  for (std::size_t i = 0, first_row = 0; i < copy.count; first_row += rows[i++]) {
    for (std::size_t lane = 0; lane < own.kLanes; ++lane) {
      const Place place = copy.places[std::min<std::size_t>(lane, lanes - 1) * copy.count + i];
      own.stored[lane] = address(place);
      if (!kGather) continue;
      const Scale<>& scale = copy.pieces[place.piece].scale;
      if (kMove == Move::kGatherWithExcess) own.excess[lane] = scale.excess;
      own.most[lane] = lane < lanes ? scale.most : 0;
    }
    if (streams) stream_stretches(copy, own, first_row, rows[i]);
    if (!streams) transpose_stretches<T, kMove>(copy, own, first_row, rows[i], squares);
  }
  if (streams) hwy::FlushStream();
  return kGather ? squares.total() : 0;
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

template <class T, Move kMove>
constexpr TileMoves::OneWay kOneWay{move_run<T, kMove>, move_stretches<T, kMove>};

template <class T>
const TileMoves kMoves{kOneWay<T, Move::kGather>, kOneWay<T, Move::kGatherWithExcess>,
                       kOneWay<T, Move::kScatter>, pick};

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
