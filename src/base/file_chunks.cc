#include "base/file_chunks.h"

#include <vector>

namespace harrow {

void for_each_chunk(const File& file, const ChunkVisitor& visit) {
  constexpr Bytes kChunk = 64 * KiB;
  const Bytes size = file.size();
  std::vector<std::byte> buffer(std::min(kChunk, size));
  for (Bytes offset = 0; offset < size; offset += kChunk) {
    const auto chunk = std::span(buffer).first(std::min(kChunk, size - offset));
    file.read(offset, chunk);
    visit(offset, chunk);
  }
}

Checksum checksum_of(const File& file, std::string_view prefix) {
  ChecksumStream stream;
  stream.add(bytes_of(prefix));
  for_each_chunk(file, [&stream](Bytes, std::span<const std::byte> chunk) { stream.add(chunk); });
  return stream.finish();
}

Digest digest_of(const File& file, std::string_view prefix) {
  DigestStream stream;
  stream.add(bytes_of(prefix));
  for_each_chunk(file, [&stream](Bytes, std::span<const std::byte> chunk) { stream.add(chunk); });
  return stream.finish();
}

}  // namespace harrow
