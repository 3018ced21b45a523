#include "tensor/passes/lookahead.h"

namespace harrow {

void Lookahead::move_to(const LaneLocations& tile) {
  lanes_.clear();
  part_.reset();
  if (chunks_.lines.empty() || tile.empty()) return;
  for (const Location lane : tile) {
    if (lanes_.empty() || lane - lanes_.back() >= lanes_of(type_)) lanes_.push_back(lane);
  }
  if (chunks_.ragged && lanes_.back() != tile.back()) lanes_.push_back(tile.back());
}

LinesAhead Lookahead::lines_of(std::size_t chunk) {
  if (lanes_.empty()) return {};
  const Location start = chunks_.starts[chunk];
  if (part_ != part_of(start)) find_addresses(part_of(start));
  return {{addresses_.data(), count_}, offset_of(start) * size_of(type_)};
}

// A lane in the same part as the one before needs only an addition for each row.
void Lookahead::find_addresses(std::uint64_t part) {
  const std::size_t count = std::min(chunks_.lines.size(), kMostLinesAhead / lanes_.size());
  const Location* const rows = chunks_.lines.data();
  const Part* const parts = parts_.data() + part;
  const Bytes size = size_of(type_);
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    const Location lane = lanes_[i];
    const std::byte** const addresses = addresses_.data() + i * count;
    if (i > 0 && part_of(lane) == part_of(lanes_[i - 1])) {
      const std::ptrdiff_t further = (lane - lanes_[i - 1]) * size;
      const std::byte* const* const before = addresses - count;
#pragma GCC unroll 4
      for (std::size_t row = 0; row < count; ++row) addresses[row] = before[row] + further;
    } else if (part_of(rows[count - 1]) == 0) {
      const std::byte* const start = parts[part_of(lane)].data + offset_of(lane) * size;
#pragma GCC unroll 4
      for (std::size_t row = 0; row < count; ++row) addresses[row] = start + rows[row] * size;
    } else {
      for (std::size_t row = 0; row < count; ++row) {
        addresses[row] = parts[part_of(lane + rows[row])].data + offset_of(lane + rows[row]) * size;
      }
    }
  }
  count_ = count * lanes_.size();
  part_ = part;
}

}  // namespace harrow
