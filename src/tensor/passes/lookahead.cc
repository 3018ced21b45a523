#include "tensor/passes/lookahead.h"

#include <utility>

namespace harrow {
namespace {

constexpr std::size_t kAtOnce = 8;  // So that the compiler uses vectors.

}  // namespace

// Chunks that start in the same part differ by an offset alone.
void Lookahead::add(std::span<const Part> parts, const Chunks& chunks, std::size_t chunk,
                    std::span<const Location> lanes) {
  const std::size_t count = chunks.line_parts.size() * chunks.line_offsets.size();
  for (const Location location : lanes) {
    if (count == 0 || count_ + count > addresses_.size()) return;
    const Lane lane{&chunks, chunks.starts[chunk] + location};
    if (lanes_ < found_.size() && found_[lanes_].chunks != &chunks) found_.resize(lanes_);
    if (lanes_ == found_.size()) found_.emplace_back();
    const Lane before = std::exchange(found_[lanes_++], lane);
    if (before.chunks && part_of(before.start) == part_of(lane.start)) {
      shift(count, static_cast<std::ptrdiff_t>((lane.start - before.start) * element_bytes_));
    } else {
      find(parts, lane);
    }
    count_ += count;
  }
}

void Lookahead::find(std::span<const Part> parts, const Lane& lane) {
  const Part* const first = &parts[part_of(lane.start)];
  const Bytes in_part = offset_of(lane.start) * element_bytes_;
  const std::span offsets = lane.chunks->line_offsets;
  const std::byte** next = addresses_.data() + count_;
  for (const std::uint32_t part : lane.chunks->line_parts) {
    const std::byte* const origin = first[part].data + in_part;
    std::span left = offsets;
    for (; left.size() >= kAtOnce; left = left.subspan(kAtOnce), next += kAtOnce) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < kAtOnce; ++i) next[i] = origin + left[i];
    }
    for (const Bytes offset : left) *next++ = origin + offset;
  }
}

void Lookahead::shift(std::size_t count, std::ptrdiff_t bytes) {
  const std::byte** next = addresses_.data() + count_;
  for (; count >= kAtOnce; count -= kAtOnce, next += kAtOnce) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kAtOnce; ++i) next[i] += bytes;
  }
  for (std::size_t i = 0; i < count; ++i) next[i] += bytes;
}

}  // namespace harrow
