// One pass over a file of any size, in little memory.
#pragma once

#include <functional>

#include "base/checksum.h"
#include "base/file.h"

namespace harrow {

using ChunkVisitor = std::function<void(Bytes offset, std::span<const std::byte> chunk)>;

void for_each_chunk(const File& file, const ChunkVisitor& visit);

// Of `prefix` followed by the file's content.
Checksum checksum_of(const File& file, std::string_view prefix = {});
Digest digest_of(const File& file, std::string_view prefix = {});

}  // namespace harrow
