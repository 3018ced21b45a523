#include "tensor/passes/lookahead.h"

namespace harrow {

void Lookahead::add(std::span<const Part> parts, const Chunks& chunks, std::size_t chunk,
                    std::span<const Location> lanes) {
  const std::span offsets = chunks.line_offsets;
  const std::size_t count = chunks.line_parts.size() * offsets.size();
  for (const Location lane : lanes) {
    if (count_ + count > addresses_.size()) return;
    const Location start = chunks.starts[chunk] + lane;
    const Part* const first = &parts[part_of(start)];
    const Bytes in_part = offset_of(start) * element_bytes_;
    const std::byte** next = addresses_.data() + count_;
    for (const std::uint32_t part : chunks.line_parts) {
      const std::byte* const origin = first[part].data + in_part;
      std::size_t i = 0;
      for (; i + 4 <= offsets.size(); i += 4) {
#pragma GCC unroll 4
        for (std::size_t j = 0; j < 4; ++j) *next++ = origin + offsets[i + j];
      }
      for (; i < offsets.size(); ++i) *next++ = origin + offsets[i];
    }
    count_ += count;
  }
}

}  // namespace harrow
