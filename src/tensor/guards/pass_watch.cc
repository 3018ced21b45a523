#include "tensor/guards/pass_watch.h"

#include <utility>

#include "tensor/noise.h"

namespace harrow {
namespace {

constexpr std::uint64_t kMostFastLanes = 128;

TileWeights::Side weights_of(ElementType element, const TileModes::Side& modes) {
  const std::vector<double> rows = weights_of(modes.rows);
  return visit_element(element, [&]<class T>(T) {
    TileWeights::Side side{weights_of(modes.chunks),
                           std::vector<std::byte>(rows.size() * sizeof(RealOf<T>))};
    std::ranges::copy(rows, reinterpret_cast<RealOf<T>*>(side.rows.data()));
    return side;
  });
}

// The pass's underflow flag must speak of its tensors alone.
void without_flagging(auto work) {
  const bool had_underflowed = take_underflow_flag();
  work();
  take_underflow_flag();
  if (had_underflowed) flag_underflow();
}

}  // namespace

TileWeights::TileWeights(ElementType element, const TileModes& modes)
    : input(weights_of(element, modes.input)),
      output(weights_of(element, modes.output)),
      slow_lanes(modes.lanes) {
  Modes fast;
  while (!slow_lanes.empty() && volume(fast) * slow_lanes.back().size <= kMostFastLanes) {
    fast.insert(fast.begin(), slow_lanes.back());
    slow_lanes.pop_back();
  }
  fast_lanes = weights_of(fast);
}

Bytes TileWeights::table_bytes() const {
  return sizeof(*this) + input.rows.size() + output.rows.size() +
         sizeof(double) * (input.chunks.size() + output.chunks.size() + fast_lanes.size());
}

void Sighting::include(const Sighting& other) {
  weighted += other.weighted;
  shadowed += other.shadowed;
  words += other.words;
}

Signature PassWatch::Side::signature(const Magnitude& magnitude, std::uint64_t elements) const {
  const Scale scale = Scale<>::of_log2(exp2 - magnitude.exp2);
  return Signature::of(Complex(seen.weighted) * scale.excess * scale.most, magnitude, elements);
}

ChunkWatcher::ChunkWatcher(const PassWatch& watch, ElementType element, RowForm form)
    : watch_(watch),
      sweeps_(sweeps(element)),
      element_(element),
      form_(form),
      slow_weight_(weight_of(watch.weights->slow_lanes, 0)) {}

WatchedChunk ChunkWatcher::chunk_of(const PassWatch::Side& side, const TileWeights::Side& weights,
                                    const Row* rows, std::size_t chunk) const {
  return {.rows = rows,
          .count = weights.rows.size() / sizeof(double),
          .lines = form_.lines,
          .weights = side.signs ? weights.rows.data() : nullptr,
          .factor = weights.chunks[chunk],
          .seals = side.seals};
}

void ChunkWatcher::read(const Row* rows, std::size_t chunk) {
  if (!watch_.shadow) return;
  WatchedChunk watched = chunk_of(watch_.input, watch_.weights->input, rows, chunk);
  watched.shadow = watch_.shadow + chunk * watched.count * size_of(element_);
  without_flagging([&] { sweeps_.watch(watched, tile_[0]); });
}

void ChunkWatcher::write(const Row* rows, std::size_t chunk) {
  if (!watch_.output.signs) return;
  const WatchedChunk watched = chunk_of(watch_.output, watch_.weights->output, rows, chunk);
  without_flagging([&] { sweeps_.watch(watched, tile_[1]); });
}

void ChunkWatcher::end_tile(std::uint64_t first_spectator, std::size_t lanes,
                            std::array<Sighting, 2>& seen) {
  const TileWeights& tables = *watch_.weights;
  std::array<double, 2 * kMostLanes> weights{};
  std::uint64_t slow = first_spectator / tables.fast_lanes.size(),
                fast = first_spectator % tables.fast_lanes.size();
  for (double& weight : std::span(weights).first(lanes)) {
    if (std::exchange(slow_digits_, slow) != slow)
      slow_weight_ = weight_of(tables.slow_lanes, slow);
    weight = slow_weight_ * tables.fast_lanes[fast];
    if (++fast < tables.fast_lanes.size()) continue;
    fast = 0;
    ++slow;
  }
  without_flagging([&] {
    for (std::size_t side = 0; side < seen.size(); ++side) {
      const auto total = [&](const auto& row) {
        return sweeps_.sum_lanes(row.data(), form_, weights.data());
      };
      const LaneSums& sums = tile_[side];
      seen[side].include({total(sums.weighted),
                          total(sums.shadowed[0]) + Complex(0, 1) * total(sums.shadowed[1]),
                          sums.words});
    }
  });
}

}  // namespace harrow
