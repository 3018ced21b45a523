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

void Lookahead::find_addresses(std::uint64_t part) {
  const std::size_t count = std::min(chunks_.lines.size(), kMostLinesAhead / lanes_.size());
  const std::span rows(chunks_.lines.data(), count);
  const Part* const parts = parts_.data() + part;
  const Bytes size = size_of(type_);
  const std::byte** address = addresses_.data();
  for (const Location lane : lanes_) {
    for (const Location row : rows) {
      *address++ = parts[part_of(lane + row)].data + offset_of(lane + row) * size;
    }
  }
  count_ = count * lanes_.size();
  part_ = part;
}

}  // namespace harrow
