// The records of etcd's write-ahead log, in order, one in memory at a time. The layout is in
// docs/formats/ledger.md.
#pragma once

#include <optional>
#include <vector>

#include "base/file.h"

namespace harrow {

struct WalRecord {
  enum Kind { kIdentity = 1, kEntry = 2, kState = 3, kChain = 4, kSnapshot = 5 };

  std::uint64_t kind = 0;
  std::string_view data;  // Valid until the next is read.
};

// CRC-32C, continued from `before`.
std::uint32_t etcd_checksum(std::string_view bytes, std::uint32_t before = 0);

// Sorted by name, which for etcd's files is by age. Empty if there is no such folder.
// Throws if it cannot be listed.
std::vector<Path> files_in(const Path& folder, std::string_view extension);

class Wal {
 public:
  explicit Wal(const Path& folder);

  // Nothing at the end. A last record torn by a power loss was never acknowledged, so it counts as
  // the end; any other damage throws Corrupt.
  std::optional<WalRecord> next();

  // Once the end has been reached, and only while no etcd runs on this folder. Durable.
  void append(const std::vector<WalRecord>& records);

 private:
  std::optional<WalRecord> next_in_file();
  WalRecord check(std::string_view encoded);
  bool is_torn(Bytes frame_end) const;

  std::vector<Path> paths_;
  std::size_t files_opened_ = 0;
  std::optional<File> file_;
  Bytes file_size_ = 0;
  Bytes offset_ = 0;
  std::uint32_t checksum_ = 0;
  std::string buffer_;
};

}  // namespace harrow
