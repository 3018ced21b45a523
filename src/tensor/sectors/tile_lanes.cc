#include "tensor/sectors/tile_lanes.h"

#include <utility>

#include "base/hang_detection/tick.h"

namespace harrow::sectors {
namespace {

// Neighbouring lanes share their first digits, so each search begins at the last lane's edge.
void find_digits(const Trellis& trellis, std::size_t levels, std::uint32_t width,
                 TileLanes& lanes) {
  std::uint32_t nodes[kMostLanes];
  for (std::uint32_t i = 0; i < width; ++i) {
    nodes[i] = lanes.sector;
    lanes.digits[0][i].offset = lanes.first + std::min(i, lanes.count - 1);
  }
  for (std::size_t level = 0; level < levels; ++level) {
    const Trellis::Edge* edge = nullptr;
    for (std::uint32_t i = 0, last_node = UINT32_MAX; i < width; ++i) {
      TileLanes::Digit& digit = lanes.digits[level][i];
      const std::span edges = trellis.edges_of(nodes[i]);
      if (std::exchange(last_node, nodes[i]) != nodes[i] || edge->offset > digit.offset)
        edge = edges.data();
      while (edge != &edges.back() && edge[1].offset <= digit.offset) ++edge;
      const std::uint32_t within = digit.offset - edge->offset,
                          states = trellis.nodes[edge->next].states;
      digit.value = edge->value;
      digit.state = within < states ? 0 : within / states;
      lanes.digits[level + 1][i].offset = within - digit.state * states;
      nodes[i] = edge->next;
    }
  }
}

}  // namespace

void for_each_tile(const PassTables& tables, const BlockTrellises& block, ElementType element,
                   Share share, const std::function<void(const TileLanes&)>& visit) {
  const std::uint32_t width = lanes_of(element);
  const std::size_t levels = std::max(tables.input.spectators, tables.output.spectators);
  TileLanes lanes;
  for (; lanes.sector < tables.sectors; ++lanes.sector) {
    const std::uint32_t states = block.lanes.nodes[lanes.sector].states;
    const std::uint64_t tiles = divide_up(states, width);
    const std::uint64_t turn = (share.task + lanes.sector) % share.tasks;
    for (std::uint64_t tile = tiles * turn / share.tasks; tile < tiles * (turn + 1) / share.tasks;
         ++tile) {
      hang_detection::tick();
      lanes.first = tile * width;
      lanes.count = std::min(width, states - lanes.first);
      find_digits(block.lanes, levels, width, lanes);
      visit(lanes);
    }
  }
}

}  // namespace harrow::sectors
