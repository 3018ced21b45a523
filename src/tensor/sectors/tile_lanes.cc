#include "tensor/sectors/tile_lanes.h"

#include "base/hang_detection/tick.h"

namespace harrow::sectors {
namespace {

// Fills tiles with a stretch of one sector's states.
class Filler {
 public:
  Filler(const LaneTables& tables, std::uint32_t width,
         const std::function<void(const TileLanes&)>& visit)
      : tables_(tables), width_(width), visit_(visit) {}

  // `roots` has one for each state of the hand, or none.
  void fill(std::uint32_t sector, std::span<const Sector* const> roots, std::uint64_t begin,
            std::uint64_t end) {
    lanes_.sector = sector;
    lanes_.first = to_skip_ = begin;
    left_ = end - begin;
    for (in_hand_ = 0; in_hand_ < roots.size() && left_ > 0; ++in_hand_) {
      if (roots[in_hand_]) add(0, roots[in_hand_] - tables_.roots.data(), 0, 0);
    }
  }

 private:
  void add(std::size_t level, std::uint32_t node, LaneKey input, LaneKey output) {
    if (const std::uint64_t states = tables_.trellis.nodes[node].states; states <= to_skip_) {
      to_skip_ -= states;
      return;
    }
    if (level == tables_.levels.size()) return add_lane(input, output);
    const LaneTables::Level& keys = tables_.levels[level];
    for (const auto [next, value] : tables_.trellis.edges_of(node)) {
      if (left_ == 0) return;
      add(level + 1, next, input + keys.input[value], output + keys.output[value]);
    }
  }

  void add_lane(LaneKey input, LaneKey output) {
    lanes_.in_hand[lanes_.count] = in_hand_;
    lanes_.input[lanes_.count] = input;
    lanes_.output[lanes_.count] = output;
    --left_;
    if (++lanes_.count < width_ && left_ > 0) return;
    hang_detection::tick();
    visit_(lanes_);
    lanes_.first += width_;
    lanes_.count = 0;
  }

  const LaneTables& tables_;
  const std::uint32_t width_;
  const std::function<void(const TileLanes&)>& visit_;
  TileLanes lanes_;
  std::uint32_t in_hand_ = 0;
  std::uint64_t to_skip_ = 0, left_ = 0;
};

}  // namespace

void for_each_tile(const PassTables& tables, const BlockTables& block, ElementType element,
                   Share share, const std::function<void(const TileLanes&)>& visit) {
  const std::uint32_t width = lanes_of(element);
  Filler filler(tables.lanes, width, visit);
  const std::size_t hand = block.hand.size();
  const std::size_t rounds =
      std::clamp<std::size_t>(tables.output_elements * size_of(element) / kBytesPerRound, 1,
                              std::max<std::size_t>(hand, 1));
  std::vector<const Sector*> all_roots(tables.sectors.size() * hand);
  for (auto root = all_roots.begin(); const Charge sector : tables.sectors) {
    for (const Charge own : block.hand)
      *root++ = find_sector(tables.lanes.roots, tables.group.subtract(sector, own));
  }
  for (std::size_t round = 0; round < rounds; ++round) {
    for (std::uint32_t sector = 0; sector < tables.sectors.size(); ++sector) {
      const std::span roots = std::span(all_roots).subspan(sector * hand, hand);
      const auto states_before = [&](std::size_t in_hand) {
        std::uint64_t states = 0;
        for (const Sector* root : roots.first(in_hand)) states += root ? root->states : 0;
        return states;
      };
      const std::uint64_t states = states_before(hand), tiles = divide_up(states, width);
      const std::uint64_t turn = (share.task + sector) % share.tasks;
      const auto start = [&](std::size_t of_round) {
        const std::uint64_t tile = divide_up(states_before(hand * of_round / rounds), width);
        const std::uint64_t own =
            std::clamp(tile, tiles * turn / share.tasks, tiles * (turn + 1) / share.tasks);
        return std::min(states, own * width);
      };
      filler.fill(sector, roots, start(round), start(round + 1));
    }
  }
}

}  // namespace harrow::sectors
