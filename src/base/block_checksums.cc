#include "base/block_checksums.h"

#include <algorithm>

#include "base/error.h"

namespace harrow {

void BlockChecksums::add(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const Bytes count = std::min<Bytes>(bytes.size(), kBlock - added_ % kBlock);
    unfinished_block_.add(bytes.first(count));
    bytes = bytes.subspan(count);
    added_ += count;
    if (added_ % kBlock != 0) continue;
    blocks_.at(added_ / kBlock - 1) = mark().unfinished_block;
    unfinished_block_ = ChecksumStream();
  }
}

BlockChecksums::Mark BlockChecksums::mark() const {
  return {added_, static_cast<std::uint32_t>(unfinished_block_.finish())};
}

void BlockChecksums::read(const File& file, Mark mark, Bytes offset,
                          std::span<std::byte> into) const {
  HARROW_CHECK(into.empty() || offset + into.size() <= mark.end);
  std::vector<std::byte> buffer;
  while (!into.empty()) {
    const Bytes skipped = offset % kBlock;
    const Bytes size = std::min(kBlock, mark.end - (offset - skipped));
    const Bytes count = std::min<Bytes>(into.size(), size - skipped);
    if (count < size) buffer.resize(size);
    const std::span<std::byte> block = count < size ? std::span(buffer) : into.first(count);
    file.read(offset - skipped, block);
    const std::uint32_t due = size == kBlock ? blocks_[offset / kBlock] : mark.unfinished_block;
    if (static_cast<std::uint32_t>(checksum(block)) != due) {
      throw Corrupt("the disk has damaged {}", file.path().string());
    }
    if (count < size) std::ranges::copy(block.subspan(skipped, count), into.begin());
    into = into.subspan(count);
    offset += count;
  }
}

}  // namespace harrow
