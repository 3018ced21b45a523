// Checks each read of a scratch file against what was written to it. Reading the file through once
// more would not do: that vouches for its own read, and not for the bytes that were sent on.
//
// The file is written from its start. One thread may add while others read up to an earlier mark.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "base/file.h"

namespace harrow {

class BlockChecksums {
 public:
  // Reads of whole blocks need no copy. Each block takes four bytes of memory.
  static constexpr Bytes kBlock = 32 * KiB;

  // How far the file had been written at some moment.
  struct Mark {
    Bytes end = 0;
    std::uint32_t unfinished_block = 0;
  };

  explicit BlockChecksums(Bytes file_size) : blocks_(file_size / kBlock) {}

  // The bytes that were written next.
  void add(std::span<const std::byte> bytes);
  Mark mark() const;

  // Bytes before the mark. Throws Corrupt unless they are those that were written.
  void read(const File& file, Mark mark, Bytes offset, std::span<std::byte> into) const;

 private:
  std::vector<std::uint32_t> blocks_;
  Bytes added_ = 0;
  ChecksumStream unfinished_block_;
};

}  // namespace harrow
